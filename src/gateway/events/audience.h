// The evidence from which a gateway decides whether a character was in an event's audience.
#pragma once

#include <optional>

#include "objects/object.h"
#include "protocol/codec/event_window.h"

namespace nimbara::gateway {

inline constexpr std::int64_t max_clock_offset_us = 250'000;  // Between two nodes' world clocks.

// The relation of a character to the audience of an event, at the time of that event's save.
enum class AudienceRelation : std::uint8_t {
  inside,
  outside,
  pending,  // A later copy or a trail can still prove it.
  unknown,  // Nothing will prove it.
};

// A moment in the history of a root. It includes the events of `shard` up to `index`, and the
// events that had arrived by `time`, when the gateway sent a probe that the feed has answered.
struct FeedPoint {
  // Returns whether `entry` was provably saved at or before this point.
  [[nodiscard]] bool includes_event(const EventWindow::Entry& entry) const {
    return Instant{entry.time} <= time ||
           (is_in_shard_of(entry) && LogIndex{entry.event.index()} <= index);
  }
  [[nodiscard]] bool is_in_shard_of(const EventWindow::Entry& entry) const {
    return shard == ShardId{entry.event.shard()};
  }

  Instant time = Instant::min();
  std::optional<ShardId> shard;  // Absent while the root is between two shards.
  LogIndex index{};              // An event index of `shard`.
};

// The mirror's copy of a root in one round.
struct RootCopy {
  const Object& object;
  FeedPoint confirmed_point;  // The copy has every change up to this point.
  std::uint32_t loan_count = 0;
  std::uint32_t teleport_count = 0;
  std::uint64_t continuity_id = 0;
};

}  // namespace nimbara::gateway
