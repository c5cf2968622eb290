// The recent events of every stream. The apply thread and the feed stage each have a copy.
#pragma once

#include <functional>
#include <vector>

#include "core/process.h"
#include "protocol/codec/event_window.h"

namespace nimbara::shard {

// What the log says about the events of its own shard.
struct EventClock {
  ShardId shard{};
  std::size_t recovery_count = 0;
  Duration log_time{};
};

// Makes one copy follow another.
struct EventUpdate {
  EventClock clock;
  std::vector<proto::EventBatch> batches;
};

class EventWindowSet {
 public:
  explicit EventWindowSet(Environment& environment, EventClock clock = {},
                          EventWindows windows = {})
      : environment_(environment), clock_(clock), windows_(std::move(windows)) {}

  // Also expires old events.
  void set_clock(const EventClock& clock);
  // Ignores a batch that follows a lost one.
  void merge_batch(const proto::EventBatch& batch);
  // Notes that this shard's events up to `log_index` may be missing.
  void record_gap(LogIndex log_index);

  [[nodiscard]] const EventClock& get_clock() const { return clock_; }
  [[nodiscard]] const EventWindows& get_windows() const { return windows_; }
  // Rises whenever a window may have gained an event or a gap.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  [[nodiscard]] bool follows_lost_batch(const proto::EventBatch& batch) const;
  [[nodiscard]] LogIndex get_last_index(EventStream stream) const;
  [[nodiscard]] LogIndex get_event_index(LogIndex log_index) const;
  [[nodiscard]] bool is_own_stream(EventStream stream) const;
  // The clock of the window of `stream`.
  [[nodiscard]] Duration get_time(EventStream stream) const;

 private:
  Environment& environment_;
  EventClock clock_;
  EventWindows windows_;
  std::uint64_t revision_ = 1;
};

// What one receiver has been sent of each stream.
class EventCursors {
 public:
  // Returns the events and gaps that the receiver lacks, and counts them as sent. An empty
  // `is_needed` selects every stream.
  [[nodiscard]] std::vector<proto::EventBatch> take_batches(
      const EventWindowSet& events, const std::function<bool(EventStream)>& is_needed = {});
  // Likewise for a receiver that is behind: only this shard's streams, up to `last_index`.
  [[nodiscard]] std::vector<proto::EventBatch> take_own_batches(const EventWindowSet& events,
                                                                LogIndex last_index);

 private:
  std::map<EventStream, LogIndex> sent_indexes_;
  std::uint64_t sent_revision_ = 0;
};

}  // namespace nimbara::shard
