#include "log/feed/feed_entry.h"

#include <algorithm>

#include "log/feed/sealed_roots.h"
#include "log/peers/message_encoding.h"
#include "objects/data_prefetch.h"
#include "protocol/codec/pose_rows.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t typical_pose_row_byte_count = 26;

void add_batch(const proto::Batch& batch, FeedEntry& entry) {
  *entry.header.mutable_batch() = batch.header();
  entry.is_announced = batch.header().type() != proto::BATCH_ACTIONS ||
                       std::ranges::any_of(batch.transactions(), &proto::Transaction::events_size);
}

void add_slices(std::shared_ptr<const SliceList> slices, FeedEntry& entry) {
  entry.slices = slices->get_slices();
  entry.slice_list = std::move(slices);
  for (const SliceList::Slice& slice : entry.slices) {
    entry.byte_count += sizeof slice + slice.body.size();
    // Edits fill the key buffers that the entries share, and a quarter of each is a copy.
    if (slice.has_edits()) entry.byte_count += slice.keys.size_bytes() * 4 / 3;
  }
}

void add_departures(const ShardMetadata& metadata, const ApplyResult& result, FeedEntry& entry) {
  for (const SealedGroupKey& key : result.sealed_groups) {
    for (const SealedRoot& root : decode_sealed_roots(*metadata.transfers.sealed_groups.at(key))) {
      FeedEntry::Departure& departure = entry.departures[root.object.id];
      departure.departure = root.departure.SerializeAsString();
      ObjectEncoder().encode_object(root.object, Access::public_sections, departure.upsert);
      departure.may_be_changed = entry.header.has_batch();
      departure.placement = get_placement(root.object);
      entry.byte_count += sizeof departure + departure.upsert.size();
    }
  }
}

void add_steps(std::span<const ApplyResult::Step> steps, FeedEntry& entry) {
  PoseList& poses = entry.poses;
  poses.rows.reserve(steps.size());
  poses.bytes.reserve(steps.size() * typical_pose_row_byte_count);
  for (const ApplyResult::Step& step : steps)
    poses.add_step(step.row, {step.layers, step.fine_cell});
  entry.byte_count += poses.blocks.capacity() * sizeof(PoseList::Block) +
                      poses.rows.capacity() * sizeof(PoseList::Row) + poses.bytes.capacity();
}

void add_changes(const ObjectStore& store, const ApplyResult& result, FeedEntry& entry) {
  for (const ApplyResult::Change& change : result.changes) {
    if (const Object* object = store.find(change.id)) prefetch_data_copy(*object);
  }
  entry.changes.reserve(result.changes.size());
  for (const ApplyResult::Change& change : result.changes) {
    const Object* object = store.find(change.id);
    if (object == nullptr) {
      entry.changes.push_back({change});
      const auto departure = entry.departures.find(change.id);
      if (departure == entry.departures.end()) continue;
      departure->second.before = change.before;
      departure->second.may_be_changed |= !change.before;
    } else {
      entry.changes.push_back({change, *object});
      // A step keeps the data, which the store or the entry that last changed it accounts for.
      if (!change.is_movement_only) entry.byte_count += estimate_byte_count(*object->data);
    }
  }
  entry.byte_count += entry.changes.capacity() * sizeof(FeedEntry::Change);
}

}  // namespace

proto::FeedUpdate make_update_header(LogIndex index, std::int64_t world_time_us) {
  proto::FeedUpdate header;
  header.set_index(to_number(index));
  header.set_world_time_us(world_time_us);
  return header;
}

proto::ImportedGroups list_imported_groups(const TransferState& transfers) {
  proto::ImportedGroups groups;
  for (const auto& [source, sequences] : transfers.sequences) {
    proto::ImportedGroups::Range* range = groups.add_ranges();
    range->set_source_shard(to_number(source));
    range->set_last_sequence(sequences.last_imported_group());
    for (const std::uint64_t sequence : sequences.later_imported_groups()) {
      if (sequence != range->last_sequence() + 1) {
        range = groups.add_ranges();
        range->set_source_shard(to_number(source));
        range->set_first_sequence(sequence);
      }
      range->set_last_sequence(sequence);
    }
  }
  return groups;
}

FeedEntry make_feed_entry(const Authority& authority, const proto::Record& record,
                          const ApplyResult& result) {
  const ShardMetadata& metadata = authority.get_metadata();
  FeedEntry entry{.header = make_update_header(metadata.index, metadata.world_time_us)};
  if (result.verdict != proto::VERDICT_ACCEPTED) return entry;
  if (record.session_record().has_batch()) add_batch(record.session_record().batch(), entry);
  if (result.has_map_changed) *entry.header.mutable_map() = metadata.map;
  if (result.has_definition_changed) *entry.header.mutable_definition() = *metadata.definition;
  if (!record.import_entries().groups().empty())
    *entry.header.mutable_imported_groups() = list_imported_groups(metadata.transfers);
  entry.byte_count += entry.header.ByteSizeLong();
  add_departures(metadata, result, entry);
  if (result.slices) add_slices(result.slices, entry);
  add_steps(result.steps, entry);
  add_changes(authority.get_store(), result, entry);
  return entry;
}

void PoseList::add_step(const PoseRow& row, const Placement& placement) {
  if (blocks.empty() || blocks.back().placement.fine_cell != placement.fine_cell ||
      blocks.back().placement.layers != placement.layers) {
    blocks.push_back({placement});
  }
  ++blocks.back().row_count;
  append_pose_row(row, bytes);
  rows.push_back({row.id, bytes.size()});
}

}  // namespace nimbara::shard
