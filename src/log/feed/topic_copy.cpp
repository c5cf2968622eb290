#include "log/feed/topic_copy.h"

#include <algorithm>

#include "objects/data_prefetch.h"
#include "protocol/codec/change_columns.h"
#include "protocol/codec/pose_rows.h"

namespace nimbara::shard {

bool TopicCopy::await_topic(const Topic& topic) {
  return !topics_.contains(topic) && awaited_topics_.insert(topic).second;
}

void TopicCopy::remove_topic(const Topic& topic) {
  topics_.erase(topic);
  awaited_topics_.erase(topic);
}

void TopicCopy::add_contents(TopicContents contents) {
  bool has_other_topic = false;
  for (const Topic& topic : contents.topics) {
    if (awaited_topics_.erase(topic) != 0) {
      topics_.insert(topic);
    } else {
      has_other_topic = true;
    }
  }
  // estimate_byte_count and the encoder read the state sections, which are separate allocations.
  for (const Object& object : contents.objects) prefetch_data(object);
  for (const Object& object : contents.objects) {
    __builtin_prefetch(&object.data->public_state());
    __builtin_prefetch(&object.data->server_state());
  }
  if (indexes_.empty()) indexes_.reserve(contents.objects.size());
  for (Object& object : contents.objects) {
    if (!has_other_topic || is_member(object)) put_object(std::move(object));
  }
  members_.reset();
  if (contents.context) context_ = std::move(contents.context);
}

void TopicCopy::apply_entry(const FeedEntry& entry, const PoseList& holder_steps) {
  members_.reset();
  context_.reset();
  if (is_empty()) return;
  const Tick tick{entry.header.batch().tick()};
  apply_slices(entry, tick);
  apply_poses(entry.poses, tick);
  apply_poses(holder_steps, tick);
  for (const FeedEntry::Change& change : entry.changes) {
    if (change.object && is_member(*change.object)) {
      put_object(*change.object);
    } else if (Object* object = find_object(change.id)) {
      *object = {};
      indexes_.erase(change.id);
    }
  }
}

void TopicCopy::append_members(const Topic& topic, std::vector<ObjectId>& ids) {
  NIMBARA_CHECK(topics_.contains(topic), "a snapshot needs a topic that was not copied");
  if (!members_) {
    members_.emplace();
    for (const Topic& copied_topic : topics_) members_->try_emplace(copied_topic);
    for (const Object& object : objects_) {
      if (object.id == ObjectId{}) continue;
      for (const Topic& own_topic : collect_topics(object.id, get_placement(object))) {
        const auto entry = members_->find(own_topic);
        if (entry != members_->end()) entry->second.push_back(object.id);
      }
    }
  }
  std::ranges::copy((*members_)[topic], std::back_inserter(ids));
}

Object* TopicCopy::find_object(ObjectId id) {
  const auto entry = indexes_.find(id);
  return entry == indexes_.end() ? nullptr : &objects_[entry->second];
}

bool TopicCopy::is_member(const Object& object) const {
  return std::ranges::any_of(collect_topics(object.id, get_placement(object)),
                             [&](const Topic& topic) { return topics_.contains(topic); });
}

void TopicCopy::put_object(Object object) {
  const auto [entry, is_new] = indexes_.try_emplace(object.id, objects_.size());
  if (is_new) {
    byte_count_ += estimate_byte_count(*object.data);
    objects_.emplace_back();
  }
  objects_[entry->second] = std::move(object);
}

void TopicCopy::apply_slices(const FeedEntry& entry, Tick tick) {
  for (const SliceList::Slice& slice : entry.slices) {
    if (!topics_.contains({proto::LAYER_FINE, slice.cell})) continue;
    for (const MovementRow& row : expand_rows(slice.keys, slice.get_columns())) {
      Object* object = find_object(row.id);
      if (object == nullptr) continue;
      apply_movement(row, tick, *object);
      object->epoch = row.epoch;
    }
  }
}

void TopicCopy::apply_poses(const PoseList& poses, Tick tick) {
  std::vector<PoseRow> rows;
  std::size_t offset = 0;
  for (const auto& [id, end_offset] : poses.rows) {
    const std::string_view bytes =
        std::string_view(poses.bytes).substr(offset, end_offset - offset);
    offset = end_offset;
    Object* object = find_object(id);
    if (object == nullptr) continue;
    rows.clear();
    const bool is_valid = decode_pose_rows(bytes, rows) && rows.size() == 1;
    NIMBARA_CHECK(is_valid, "the pose row of object {} is malformed", to_number(id));
    object->pose = {object->pose.instance, rows[0].position, rows[0].velocity, rows[0].heading};
    object->last_move_sequence = rows[0].last_move_sequence;
    object->posture = rows[0].posture;
    object->tick = tick;
  }
}

}  // namespace nimbara::shard
