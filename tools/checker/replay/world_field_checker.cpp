#include "tools/checker/replay/world_field_checker.h"

#include <algorithm>
#include <climits>

namespace nimbara::bench {
namespace {

constexpr std::uint32_t first_observing_rules_version = 6;
constexpr std::uint32_t instance_page_size = 4'096;

auto to_assignment(const proto::WorldField& field) {
  return std::tuple(field.name(), field.version(), field.writer(), field.value());
}

}  // namespace

bool is_deleted_instance(const ReplayedShard& shard, InstanceId instance) {
  const auto value = shard.world_field_values.find(
      fmt::format("instances:{}", to_number(instance) / instance_page_size));
  proto::InstancePage page;
  if (value == shard.world_field_values.end() || !page.ParseFromString(value->second)) return false;
  const std::uint32_t offset = to_number(instance) % instance_page_size;
  const std::string& bitmap = page.existing_bitmap();
  const bool is_in_bitmap =
      offset / CHAR_BIT < bitmap.size() &&
      (static_cast<std::uint8_t>(bitmap[offset / CHAR_BIT]) & 1U << (offset % CHAR_BIT)) != 0;
  return offset < page.created_count() && !is_in_bitmap &&
         !std::ranges::binary_search(page.existing_offsets(), offset);
}

void WorldFieldChecker::apply_record(const proto::Record& record) {
  for (const proto::Transaction& transaction : record.session_record().batch().transactions())
    apply_transaction(transaction);
  for (const proto::WorldField& field : record.merge_world_fields().fields()) {
    check_source(field);
    save_field(field);
  }
}

void WorldFieldChecker::check_checkpoint(const proto::ShardState& checkpoint) {
  std::map<std::string, Assignment> saved_fields;
  for (const proto::WorldField& field : checkpoint.world_fields().fields())
    saved_fields[field.name()] = to_assignment(field);
  if (saved_fields != shards_[state_.shard->id].fields)
    state_.report({Promise::exact_replay}, "replay and checkpoint differ in the world fields");
}

// Unless its assignments have one position in the order, another transaction can split them.
void WorldFieldChecker::apply_transaction(const proto::Transaction& transaction) {
  for (const proto::WorldField& field : transaction.world_fields()) {
    const proto::WorldField& first = transaction.world_fields(0);
    if (state_.shard->rules_version >= first_observing_rules_version &&
        (field.version() != first.version() || field.writer() != first.writer())) {
      state_.report({Promise::exact_replay},
                    "one transaction gives '{}' and '{}' different versions", first.name(),
                    field.name());
    }
    save_field(field);
  }
}

// The verification of a cut finds the loss of an assignment only through such an observation.
void WorldFieldChecker::check_source(const proto::WorldField& field) {
  if (state_.shard->rules_version < first_observing_rules_version) return;
  const Assignment assignment = to_assignment(field);
  const bool is_observed = std::ranges::any_of(shards_, [&](const auto& entry) {
    const auto& [id, source] = entry;
    const auto index = source.first_indexes.find(assignment);
    return index != source.first_indexes.end() &&
           (id == state_.shard->id || index->second <= state_.shard->observed_indexes[id]);
  });
  if (!is_observed) {
    state_.report({Promise::crash_survival},
                  "version {} of world field '{}' is merged without an observation of its source",
                  field.version(), field.name());
  }
}

void WorldFieldChecker::save_field(const proto::WorldField& field) {
  Shard& shard = shards_[state_.shard->id];
  const Assignment assignment = to_assignment(field);
  shard.first_indexes.emplace(assignment, state_.index);
  shard.fields[field.name()] = std::max(shard.fields[field.name()], assignment);
  state_.shard->world_field_values[field.name()] = std::get<3>(shard.fields[field.name()]);
}

}  // namespace nimbara::bench
