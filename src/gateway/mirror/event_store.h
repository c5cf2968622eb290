// The recent events that a gateway has from all its feeds, which its sessions share.
#pragma once

#include <map>

#include "protocol/codec/event_window.h"

namespace nimbara::gateway {

class EventStore {
 public:
  // Call it for every update of the feed of `shard`. The leader sent it after `confirmed_time`.
  void apply_update(ShardId shard, const proto::FeedUpdate& update, Instant now,
                    Instant confirmed_time = Instant::max());
  // Their clock is the time since the epoch of Instant.
  [[nodiscard]] const EventWindows& get_windows() const { return windows_; }
  // Returns the highest event index that the own feed of `shard` has passed. A later event has only
  // come through another shard's feed.
  [[nodiscard]] LogIndex get_reached_index(ShardId shard) const;
  // Returns an event index that the own feed of `stream` has passed, or 0 without that feed.
  [[nodiscard]] LogIndex get_saved_index(EventStream stream) const;

 private:
  EventWindows windows_;
  std::map<EventStream, LogIndex> saved_indexes_;
  std::map<ShardId, LogIndex> feed_indexes_;  // A shard's own streams are complete up to it.
  std::map<ShardId, LogIndex> reached_indexes_;
};

}  // namespace nimbara::gateway
