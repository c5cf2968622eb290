// The recent events that a gateway has from all its feeds, which its sessions share.
#pragma once

#include <deque>
#include <map>

#include "core/containers.h"
#include "protocol/codec/event_window.h"

namespace nimbara::gateway {

// A gateway keeps events for longer than the log does, because the proof of an audience may have to
// wait for a district that is down.
inline constexpr Duration gateway_event_retention = 120s;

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
  // Returns EventWindow::get_dropped_index, or 0 for an unknown stream.
  [[nodiscard]] LogIndex get_dropped_index(EventStream stream) const;
  // Returns the stored change to the character's MembershipVersion with `number`, or null.
  [[nodiscard]] const proto::FeedEvent* find_membership_change(ObjectId character,
                                                               std::uint64_t number) const;

 private:
  using ChangeKey = std::pair<ObjectId, std::uint64_t>;  // A character and a version number.

  // Makes changes_ follow `window`, whose entries above `previous_index` are new.
  void index_changes(EventStream stream, const EventWindow& window, LogIndex previous_index);

  HashMap<ChangeKey, const proto::FeedEvent*> changes_;  // They point into windows_.
  std::map<EventStream, std::deque<std::pair<LogIndex, ChangeKey>>> change_keys_;  // Ascending.
  EventWindows windows_;
  std::map<EventStream, LogIndex> saved_indexes_;
  std::map<ShardId, LogIndex> feed_indexes_;  // A shard's own streams are complete up to it.
  std::map<ShardId, LogIndex> reached_indexes_;
};

}  // namespace nimbara::gateway
