#include "log/feed/feed_entry.h"

#include <algorithm>

#include "log/feed/message_encoding.h"
#include "protocol/pose_rows.h"

namespace nimbara::shard {
namespace {

void add_batch(const proto::Batch& batch, FeedEntry& entry) {
  *entry.header.mutable_batch() = batch.header();
  entry.is_announced = batch.header().type() != proto::BATCH_ACTIONS ||
                       std::ranges::any_of(batch.transactions(), &proto::Transaction::events_size);
}

void add_slices(std::shared_ptr<const SliceList> slices, FeedEntry& entry) {
  entry.slices = slices->get_slices();
  entry.slice_list = std::move(slices);
  for (const SliceList::Slice& slice : entry.slices) {
    entry.byte_count += sizeof slice + slice.rows.size();
  }
}

void add_departures(const ShardMetadata& metadata, const ApplyResult& result, FeedEntry& entry) {
  for (const proto::Tombstone& tombstone : result.departures) {
    entry.departures[ObjectId{tombstone.object()}].tombstone = tombstone.SerializeAsString();
  }
  if (!entry.header.has_batch()) return;
  // A batch has moved what it seals. The new position tells a subscriber whether the destination's
  // feed will report the root.
  for (const SealedGroupKey& key : result.sealed_groups) {
    for (const proto::Object& object : metadata.transfers.sealed_groups.at(key)->objects()) {
      if (object.holder() != 0) continue;
      Object root = from_proto(object);
      root.epoch = Epoch{object.epoch() - 1};  // The sealed epoch belongs to the destination.
      std::string& upsert = entry.departures[root.id].upsert;
      ObjectEncoder().encode_object(root, Access::public_sections, upsert);
      entry.byte_count += upsert.size();
    }
  }
}

void add_changes(const ObjectStore& store, const ApplyResult& result, FeedEntry& entry) {
  entry.poses.rows.reserve(result.changes.size());
  for (const ApplyResult::Change& change : result.changes) {
    const Object* object = store.find(change.id);
    if (object == nullptr) {
      entry.changes.push_back({change});
    } else if (change.is_movement_only && change.before &&
               change.before->fine_cell == get_cell(object->pose, fine_cell_shift)) {
      entry.poses.add_step(*object, *change.before);
    } else {
      entry.changes.push_back({change, *object});
      entry.byte_count += estimate_byte_count(*object->data);
    }
  }
  entry.byte_count += entry.changes.capacity() * sizeof(FeedEntry::Change) +
                      entry.poses.blocks.capacity() * sizeof(PoseList::Block) +
                      entry.poses.rows.capacity() * sizeof(PoseList::Row) +
                      entry.poses.bytes.capacity();
}

}  // namespace

proto::FeedUpdate make_update_header(const ShardMetadata& metadata) {
  proto::FeedUpdate header;
  header.set_index(to_number(metadata.index));
  header.set_world_time_us(metadata.world_time_us);
  return header;
}

FeedEntry make_feed_entry(const Authority& authority, const proto::Record& record,
                          const ApplyResult& result) {
  const ShardMetadata& metadata = authority.get_metadata();
  FeedEntry entry{.header = make_update_header(metadata)};
  if (result.verdict != proto::VERDICT_ACCEPTED) return entry;
  if (record.session_record().has_batch()) add_batch(record.session_record().batch(), entry);
  if (result.has_map_changed) *entry.header.mutable_map() = metadata.map;
  if (result.has_definition_changed) *entry.header.mutable_definition() = *metadata.definition;
  entry.byte_count += entry.header.ByteSizeLong();
  add_departures(metadata, result, entry);
  if (result.slices) add_slices(result.slices, entry);
  add_changes(authority.get_store(), result, entry);
  return entry;
}

void PoseList::add_step(const Object& object, const Placement& placement) {
  if (blocks.empty() || blocks.back().placement.fine_cell != placement.fine_cell ||
      blocks.back().placement.layers != placement.layers) {
    blocks.push_back({placement});
  }
  ++blocks.back().row_count;
  const Pose& pose = object.pose;
  append_pose_row(
      {object.id, pose.position, pose.velocity, pose.heading, object.last_move_sequence}, bytes);
  rows.push_back({object.id, bytes.size()});
}

}  // namespace nimbara::shard
