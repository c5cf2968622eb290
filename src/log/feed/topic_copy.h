// The feed stage's copy of the topics that one subscriber's snapshot needs. Its parts come from
// different log indexes, so it follows the log until the last one has arrived. Nothing else in the
// stage holds the state of objects.
#pragma once

#include <deque>

#include "log/feed/feed_messages.h"

namespace nimbara::shard {

class TopicCopy {
 public:
  // Returns true, and awaits `topic`, unless the copy has it or awaits it already.
  [[nodiscard]] bool await_topic(const Topic& topic);
  // Its members may then become outdated.
  void remove_topic(const Topic& topic);
  // Takes only the topics that it awaits.
  void add_contents(TopicContents contents);
  // Call it for each FeedProgress with an entry.
  void apply_entry(const FeedEntry& entry, const PoseList& holder_steps);

  // Unless it is empty, apply_entry takes time for each of its objects that moves.
  [[nodiscard]] bool is_empty() const { return topics_.empty() && objects_.empty(); }
  [[nodiscard]] bool has_topic(const Topic& topic) const { return topics_.contains(topic); }
  [[nodiscard]] bool is_awaiting_topics() const { return !awaited_topics_.empty(); }
  // Returns null if an entry has followed the latest context.
  [[nodiscard]] const SnapshotContext* find_context() const {
    return context_ ? &*context_ : nullptr;
  }
  // These two need a topic that the copy has.
  void append_members(const Topic& topic, std::vector<ObjectId>& ids);
  [[nodiscard]] const Object& get_object(ObjectId id) const { return objects_[indexes_.at(id)]; }
  // Returns the sum of estimate_byte_count, as of each object's arrival.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // The result may also have former members, and elements with id 0. Only the context stays valid.
  [[nodiscard]] std::deque<Object> take_objects() { return std::move(objects_); }

 private:
  [[nodiscard]] Object* find_object(ObjectId id);
  [[nodiscard]] bool is_member(const Object& object) const;
  void put_object(Object object);
  void apply_slices(const FeedEntry& entry, Tick tick);
  void apply_poses(const PoseList& poses, Tick tick);

  TopicSet topics_;
  TopicSet awaited_topics_;
  std::deque<Object> objects_;
  HashMap<ObjectId, std::size_t> indexes_;                  // Into objects_.
  std::optional<TopicMap<std::vector<ObjectId>>> members_;  // From its first use until a change.
  std::size_t byte_count_ = 0;
  std::optional<SnapshotContext> context_;
};

}  // namespace nimbara::shard
