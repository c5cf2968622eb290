#include "log/queries/index_filler.h"

#include "index/saved_fields.h"
#include "objects/dormant_group.h"

namespace nimbara::shard {
namespace {

// Among 10 million records, a slice and its record take the leader about 2 ms.
constexpr int max_slice_object_count = 512;
constexpr int max_slice_id_count = 128;
constexpr Duration slice_interval = 5ms;
constexpr int max_unapplied_record_count = 4;
constexpr std::uint64_t max_counted_object_count = 10'000;

}  // namespace

void IndexFiller::handle_applied(const proto::Record& record) {
  if (record.has_fill_indexes()) --unapplied_record_count_;
}

Instant IndexFiller::poll(Instant now) {
  const std::uint64_t version = authority_.get_metadata().definition->version();
  if (std::exchange(definition_version_, version) != version) {
    scan_.reset();
    if (!authority_.get_state().indexes.is_complete()) scan_.emplace(authority_.get_state());
  }
  if (!scan_ || unapplied_record_count_ >= max_unapplied_record_count) return Instant::max();
  if (now < next_slice_time_) return next_slice_time_;
  next_slice_time_ = now + slice_interval;

  proto::Record record;
  const proto::FillIndexes& fill = *record.mutable_fill_indexes() = scan_->examine_slice();
  if (fill.is_last()) scan_.reset();
  if (fill.is_last() || !fill.id_deltas().empty()) {
    ++unapplied_record_count_;
    proposer_.propose(std::move(record));
  }
  return next_slice_time_;
}

void IndexFiller::describe_pending_indexes(proto::Status& status) const {
  for (const auto& [encoding, index] : authority_.get_state().indexes.get_indexes()) {
    if (index.is_ready()) continue;
    proto::Status::PendingIndex& pending = *status.add_pending_indexes();
    pending.set_shard(authority_.get_metadata().definition->shard());
    pending.set_type_name(index.schema.type_name());
    for (const proto::FieldDefinition& field : index.schema.fields())
      pending.add_field_names(field.name());
    if (!index.is_complete) pending.set_filled_percent(scan_ ? scan_->get_examined_percent() : 99);
    index.keys.visit_keys(outdated_key_prefix, make_prefix_end(outdated_key_prefix),
                          /*is_descending=*/false, [&](const std::string& key) {
                            if (pending.outdated_object() == 0)
                              pending.set_outdated_object(to_number(read_key_id(key)));
                            pending.set_outdated_object_count(pending.outdated_object_count() + 1);
                            return pending.outdated_object_count() < max_counted_object_count;
                          });
  }
}

IndexScan::IndexScan(const AuthorityState& state)
    : store_(state.store),
      definition_version_(state.metadata.definition->version()),
      groups_(store_.get_dormant_table().get_packed_groups()),
      records_(store_.get_dormant_table().get_records()) {
  for (const auto& [encoding, index] : state.indexes.get_indexes()) {
    if (!index.is_complete) type_names_.insert(index.schema.type_name());
  }
  for (const Object& object : store_.get_elements()) {
    if (object.id != ObjectId{} && object.is_root()) remaining_live_ids_.push_back(object.id);
  }
  total_count_ = remaining_live_ids_.size() + remaining_groups_.size() +
                 records_.get_pages().get_entry_count();
}

std::uint32_t IndexScan::get_examined_percent() const {
  const std::size_t remaining_count = remaining_live_ids_.size() + remaining_groups_.size() +
                                      records_.get_pages().get_entry_count() -
                                      examined_record_count_;
  return 100 * (total_count_ - remaining_count) / (total_count_ + 1);
}

proto::FillIndexes IndexScan::examine_slice() {
  proto::FillIndexes fill;
  fill.set_definition_version(definition_version_);
  std::uint64_t previous_id = 0;
  int object_count = 0;
  const auto has_capacity = [&] {
    return object_count < max_slice_object_count && fill.id_deltas_size() < max_slice_id_count;
  };
  const auto examine_object = [&](const Object& object) {
    ++object_count;
    if (!object.is_root() || !type_names_.contains(read_type_name(*object.data))) return;
    const std::uint64_t id = to_number(object.id);
    fill.add_id_deltas(static_cast<std::int64_t>(id - std::exchange(previous_id, id)));
  };
  for (; has_capacity() && !remaining_live_ids_.empty(); remaining_live_ids_.pop_back()) {
    if (const Object* root = store_.find(remaining_live_ids_.back())) examine_object(*root);
  }
  for (; has_capacity() && !remaining_groups_.empty(); remaining_groups_.pop_back())
    std::ranges::for_each(unpack_group(remaining_groups_.back()), examine_object);
  if (!has_capacity()) return fill;

  fill.set_is_last(true);
  records_.visit_records(next_record_id_, [&](const Object& record) {
    next_record_id_ = record.id;
    has_capacity() ? examine_object(record) : fill.set_is_last(false);
    if (fill.is_last()) ++examined_record_count_;
    return fill.is_last();
  });
  return fill;
}

}  // namespace nimbara::shard
