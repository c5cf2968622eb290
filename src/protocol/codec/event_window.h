// The recent events that have an audience. docs/guides/events.md describes their path.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <ranges>
#include <string_view>

#include "core/ids.h"
#include "core/time.h"
#include "protocol/peer.pb.h"

namespace nimbara {

// Every player receives the events of this channel.
inline constexpr std::string_view broadcast_channel = "*";
inline constexpr Duration event_retention = 15s;
inline constexpr std::size_t max_event_window_byte_count = std::size_t{4} << 20U;

// A shard has two streams: the area events near its district, which only the gateways linked to it
// receive, and its other events, which every gateway receives.
enum class EventStream : std::uint32_t {};

[[nodiscard]] constexpr EventStream get_area_stream(ShardId shard) {
  return EventStream{2U * to_number(shard)};
}
[[nodiscard]] constexpr EventStream get_city_stream(ShardId shard) {
  return EventStream{2U * to_number(shard) + 1};
}

[[nodiscard]] constexpr bool is_city_stream(EventStream stream) {
  return to_number(stream) % 2 == 1;
}

// Returns whether `event` was provably saved after the record at the event index `index` of
// `shard`.
[[nodiscard]] bool follows_position(const proto::FeedEvent& event, ShardId shard, LogIndex index);

// The events of one stream, within a retention and max_event_window_byte_count. Times are on any
// one clock that never decreases.
class EventWindow {
 public:
  struct Entry {
    proto::FeedEvent event;
    Duration time{};  // When it was saved, if it spent no time in transit.
    std::size_t byte_count = 0;
    Duration earliest_time{};  // With the longest possible transit.
  };
  using Entries = std::ranges::subrange<std::deque<Entry>::const_iterator>;

  EventWindow() = default;
  explicit EventWindow(Duration retention) : retention_(retention) {}

  // Appends the events above get_last_index, so a repeated batch changes nothing. The stream is
  // known to have no further event up to `complete_index`, so the sender's gaps below it are none.
  void merge_batch(const proto::EventBatch& batch, Duration time, LogIndex complete_index = {},
                   const std::function<Duration(const proto::FeedEvent&)>& get_max_transit = {});
  // Returns the events above `index`, up to `last_index`.
  [[nodiscard]] proto::EventBatch make_batch(EventStream stream, LogIndex index, Duration time,
                                             LogIndex last_index = LogIndex{UINT64_MAX}) const;
  void expire_events(Duration time);
  // Notes that events up to `index`, saved at `time` or earlier, may be missing.
  void record_gap(LogIndex index, Duration time);

  [[nodiscard]] Entries get_events_after(LogIndex index) const;
  // The window has every event above this index, up to get_last_index.
  [[nodiscard]] LogIndex get_dropped_index() const { return dropped_index_; }
  // Returns the index of the latest entry that the window has removed.
  [[nodiscard]] LogIndex get_expired_index() const { return expired_index_; }
  // No missing event was saved after it.
  [[nodiscard]] Duration get_dropped_time() const { return dropped_time_; }
  // Returns the index of the latest event or gap, or a later one that a batch has completed.
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }

 private:
  Duration retention_ = event_retention;
  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
  LogIndex expired_index_{};
  LogIndex dropped_index_{};
  Duration dropped_time_ = -event_retention;
  LogIndex last_index_{};
};

using EventWindows = std::map<EventStream, EventWindow>;

}  // namespace nimbara
