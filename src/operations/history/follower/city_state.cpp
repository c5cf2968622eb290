#include "operations/history/follower/city_state.h"

#include <algorithm>

#include "authority/state/cut_verification.h"
#include "core/recovery_term.h"
#include "log_store/checkpointer.h"
#include "log_store/replica_storage.h"
#include "protocol/game.pb.h"

namespace nimbara::history {
namespace {

constexpr std::int64_t max_wall_clock_skew_us = to_microseconds(24h);

// A forced recovery may have lost an assignment that another shard had merged at `time_us`.
bool explains_world_field(const ShardMetadata& shard, const proto::WorldField& field,
                          std::int64_t time_us) {
  return !shard.world_fields.is_newer(field) ||
         std::ranges::any_of(shard.lineage.recoveries(), [&](const auto& recovery) {
           return recovery.first_record().wall_time_us() >= time_us - max_wall_clock_skew_us;
         });
}

// Returns whether the type of `record`, unlike its observations, may need a record of `source`.
bool may_depend_on(const proto::Record& record, ShardId source) {
  switch (record.type_case()) {
    case proto::Record::kChangeDefinition:
      return source == ShardId{};
    case proto::Record::kMergeWorldFields:
      return true;
    case proto::Record::kObserveShard:
      return source == ShardId{record.observe_shard().shard()};
    case proto::Record::kFenceShard:
      return source == ShardId{record.fence_shard().shard()};
    case proto::Record::kImportEntries:
      return source == ShardId{record.import_entries().source_shard()};
    case proto::Record::kReleaseEntries:
      return source == ShardId{record.release_entries().destination_shard()};
    default:
      return false;
  }
}

}  // namespace

void CityState::Shard::install_state(LogIndex index, std::string_view bytes) {
  authority = Authority(parse_shard_state(bytes, index), GroupCheck::summary);
}

std::string CityState::Shard::serialize() const {
  return serialize_state(authority.take_snapshot());
}

CityState::Shard& CityState::get_shard(ShardId id) {
  if (to_number(id) >= shards_.size()) shards_.resize(to_number(id) + 1);
  return shards_[to_number(id)];
}

const proto::WorldDefinition* CityState::find_definition() const {
  const proto::WorldDefinition* definition =
      shards_.empty() ? nullptr : shards_[0].authority.get_metadata().definition.get();
  if (definition != nullptr && definition->shard() != 0) {
    throw std::runtime_error(fmt::format(
        "the replica addresses are those of shard {}; expected shard 0's", definition->shard()));
  }
  return definition;
}

std::optional<ShardId> CityState::locate_object(ObjectId id) const {
  std::optional<ShardId> location;
  std::pair<Epoch, std::int64_t> latest_version;
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    const Authority& authority = shards_[shard].authority;
    const Object* object = authority.get_store().find(id);
    if (object == nullptr) continue;
    const std::pair<Epoch, std::int64_t> version{object->is_root() ? object->epoch : Epoch{},
                                                 authority.get_metadata().world_time_us};
    if (location && version <= latest_version) continue;
    location = ShardId{shard};
    latest_version = version;
  }
  return location;
}

std::vector<const proto::SealedGroup*> CityState::list_groups_in_transit() const {
  std::vector<const proto::SealedGroup*> groups;
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    for (const auto& [key, group] :
         shards_[shard].authority.get_metadata().transfers.sealed_groups) {
      if (!is_group_imported(ShardId{shard}, key, group->sequence())) {
        groups.push_back(group.get());
      }
    }
  }
  return groups;
}

void CityState::track_transfers(ShardId shard, const proto::Record& record) {
  for (const proto::Fence& root : record.release_entries().groups()) {
    if (auto group = find_unimported_group(shard, record.release_entries(), root))
      released_groups_.push_back(*std::move(group));
  }
  if (!record.has_import_entries() || has_dependencies_applied(shard, record)) return;
  for (const proto::SealedGroup& group : record.import_entries().groups()) {
    for (const proto::Object& object : group.objects()) {
      if (object.holder() != 0) continue;
      Epoch& epoch = early_import_epochs_[ObjectId{object.id()}];
      epoch = std::max(epoch, Epoch{object.epoch()});
    }
  }
}

std::vector<const proto::SealedGroup*> CityState::list_released_groups() const {
  std::vector<const proto::SealedGroup*> groups;
  for (const auto& [source, key, group] : released_groups_) {
    if (!is_group_imported(source, key, group->sequence())) groups.push_back(group.get());
  }
  return groups;
}

bool CityState::has_later_import(const proto::Object& sealed_root) const {
  const auto entry = early_import_epochs_.find(ObjectId{sealed_root.id()});
  return entry != early_import_epochs_.end() && entry->second > Epoch{sealed_root.epoch()};
}

void CityState::visit_messages(const std::function<void(const proto::Message&)>& visit) const {
  ShardId source{};
  for (const Shard& shard : shards_) {
    for (const auto& [id, message] : shard.authority.get_store().get_messages()) visit(*message);
    for (const auto& [key, forwarded] :
         shard.authority.get_metadata().transfers.forwarded_messages) {
      if (key.sequence > get_sequences(to_number(key.destination), source).last_imported()) {
        visit(forwarded->message());
      }
    }
    source = get_successor(source);
  }
}

std::set<CommandId> CityState::list_running_commands() const {
  std::set<CommandId> commands;
  proto::MessagePayload payload;
  visit_messages([&](const proto::Message& message) {
    if (!payload.ParseFromString(message.payload()) || !payload.has_staff()) return;
    commands.emplace(ObjectId{payload.staff().actor()}, payload.staff().action_sequence());
  });
  return commands;
}

std::uint64_t CityState::get_last_action_sequence(ObjectId character) const {
  for (const Shard& shard : shards_) {
    if (const Object* object = shard.authority.get_store().find(character)) {
      return object->data->input().last_action_sequence();
    }
  }
  for (const proto::SealedGroup* group : list_groups_in_transit()) {
    const auto object =
        std::ranges::find(group->objects(), to_number(character), &proto::Object::id);
    if (object != group->objects().end()) return object->data().input().last_action_sequence();
  }
  return 0;
}

bool CityState::has_dependencies_applied(ShardId shard, const proto::Record& record,
                                         const std::set<ShardId>& ignored_shards) const {
  const auto is_applied = [&](const proto::ObserveShard& observation) {
    if (ignored_shards.contains(ShardId{observation.shard()})) return true;
    return observation.shard() < shards_.size() &&
           has_observed_record(shards_[observation.shard()].authority.get_metadata(), observation);
  };
  if (!std::ranges::all_of(record.observations(), is_applied) ||
      !std::ranges::all_of(record.session_record().observations(), is_applied)) {
    return false;
  }
  if (std::ranges::any_of(ignored_shards, std::bind_front(may_depend_on, std::cref(record))))
    return true;
  if (record.has_change_definition() && shard != ShardId{}) {
    const proto::WorldDefinition* original = find_definition();
    return original != nullptr &&
           original->version() >= record.change_definition().definition().version();
  }
  if (record.has_merge_world_fields()) {
    return std::ranges::all_of(record.merge_world_fields().fields(), [&](const auto& field) {
      return std::ranges::any_of(shards_, [&](const Shard& source) {
        return explains_world_field(source.authority.get_metadata(), field, record.wall_time_us());
      });
    });
  }
  if (record.has_observe_shard()) {
    const proto::ObserveShard& observation = record.observe_shard();
    return observation.shard() < shards_.size() &&
           get_last_served_index(shards_[observation.shard()].authority.get_metadata()) >=
               LogIndex{observation.index()};
  }
  if (record.has_fence_shard()) {
    const proto::FenceShard& fence = record.fence_shard();
    if (fence.shard() >= shards_.size()) return false;
    const auto& applied_ids =
        shards_[fence.shard()].authority.get_metadata().transfers.recovery_ids;
    return std::ranges::all_of(fence.recovery_ids(), [&](std::uint64_t id) {
      return std::ranges::count(applied_ids, id) > 0;
    });
  }
  if (record.has_import_entries()) {
    const proto::Import& import = record.import_entries();
    const auto is_sealed = [&](const proto::SealedGroup& group) {
      if (group.sequence() != 0) {
        return get_sequences(import.source_shard(), shard).last_sealed_group() >= group.sequence();
      }
      return group.objects().empty() ||
             get_recorded_epoch(import.source_shard(), group.objects(0).id()) >=
                 Epoch{group.objects(0).epoch()};
    };
    const auto is_forwarded = [&](const proto::ForwardedMessage& message) {
      return get_sequences(import.source_shard(), shard).last_forwarded() >= message.sequence();
    };
    return std::ranges::all_of(import.groups(), is_sealed) &&
           std::ranges::all_of(import.messages(), is_forwarded);
  }
  if (!record.has_release_entries()) return true;
  const proto::Release& release = record.release_entries();
  // A forced recovery of release 0.4.0, which has no id, resumed its shard without lost imports.
  if (release.destination_term() != 0 && release.destination_shard() < shards_.size()) {
    const ShardMetadata& destination =
        shards_[release.destination_shard()].authority.get_metadata();
    if (destination.transfers.recovery_ids.empty() &&
        has_recovery_between(release.destination_term(), destination.lineage.leader_term())) {
      return true;
    }
  }
  const auto is_imported = [&](const proto::Fence& group) {
    return to_number(shard) < shards_.size() && !find_unimported_group(shard, release, group);
  };
  return std::ranges::all_of(release.groups(), is_imported) &&
         get_sequences(release.destination_shard(), shard).last_imported() >=
             release.message_sequence();
}

std::vector<ShardId> CityState::list_shards_ahead_of(ShardId source) const {
  std::vector<ShardId> shards;
  for (ShardId shard{}; to_number(shard) < shards_.size(); shard = get_successor(shard)) {
    const proto::ShardSequences sent = get_sequences(to_number(source), shard);
    const proto::ShardSequences received = get_sequences(to_number(shard), source);
    std::uint64_t last_group = received.last_imported_group();
    for (const std::uint64_t group : received.later_imported_groups())
      last_group = std::max(last_group, group);
    if (received.last_imported() > sent.last_forwarded() || last_group > sent.last_sealed_group())
      shards.push_back(shard);
  }
  return shards;
}

std::optional<CityState::ReleasedGroup> CityState::find_unimported_group(
    ShardId source, const proto::Release& release, const proto::Fence& root) const {
  const auto& outbox = shards_[to_number(source)].authority.get_metadata().transfers.sealed_groups;
  const auto entry = outbox.find(
      {ShardId{release.destination_shard()}, ObjectId{root.object()}, Epoch{root.epoch()}});
  // A repeated release changes nothing.
  if (entry == outbox.end() || is_group_imported(source, entry->first, entry->second->sequence()))
    return std::nullopt;
  return ReleasedGroup{source, entry->first, entry->second};
}

bool CityState::is_group_imported(ShardId source, const SealedGroupKey& key,
                                  std::uint64_t sequence) const {
  const std::uint32_t destination = to_number(key.destination);
  if (sequence == 0)
    return get_recorded_epoch(destination, to_number(key.first_object)) >= key.epoch;
  return destination < shards_.size() &&
         shards_[destination].authority.get_metadata().transfers.has_imported_group(source,
                                                                                    sequence);
}

// It never decreases in the two shards of a group without a sequence, whose tombstones are
// permanent.
Epoch CityState::get_recorded_epoch(std::uint32_t shard, std::uint64_t root) const {
  if (shard >= shards_.size()) return {};
  const Authority& authority = shards_[shard].authority;
  const Object* object = authority.get_store().find(ObjectId{root});
  const Tombstone* tombstone = authority.get_metadata().transfers.tombstones.find(ObjectId{root});
  return std::max(object == nullptr ? Epoch{} : object->epoch,
                  tombstone == nullptr ? Epoch{} : tombstone->epoch);
}

proto::ShardSequences CityState::get_sequences(std::uint32_t shard, ShardId other) const {
  if (shard >= shards_.size()) return {};
  return shards_[shard].authority.get_metadata().transfers.get_sequences(other);
}

}  // namespace nimbara::history
