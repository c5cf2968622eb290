// A set of upserts at one log index, which is encoded as fast as its subscriber reads it.
#pragma once

#include <deque>

#include "log/feed/feed_topics.h"
#include "log/peers/message_encoding.h"

namespace nimbara::shard {

// Bounds the time for which one chunk delays the other subscribers' updates.
inline constexpr std::size_t snapshot_chunk_object_count = 1'024;

// Returns the upserts of `update` as a serialized FromReplica with a partial FeedUpdate.
[[nodiscard]] std::string take_partial_envelope(MessageBuilder& update);

class FeedSnapshot {
 public:
  // `topics` decide what the subscriber sees of each object, which may be nothing. `byte_count` is
  // about the size of all encodings.
  FeedSnapshot(std::deque<Object> objects, TopicSet topics, std::size_t byte_count)
      : objects_(std::move(objects)), topics_(std::move(topics)), byte_count_(byte_count) {}
  FeedSnapshot() = default;

  // The copy shares the object's immutable data.
  void add_object(const Object& object, const TopicSet& subscribed_topics);

  [[nodiscard]] std::size_t get_object_count() const { return objects_.size(); }  // Unwritten.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Moves one chunk of upserts to `update`.
  void write_upserts(ObjectEncoder& encoder, MessageBuilder& update);
  // Returns them as take_partial_envelope does.
  [[nodiscard]] std::string take_partial_update();

 private:
  std::deque<Object> objects_;
  TopicSet topics_;
  std::size_t byte_count_ = 0;
};

}  // namespace nimbara::shard
