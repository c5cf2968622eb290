// A replica's windows of events. Followers fill theirs too, so a new leader can replay them.
#pragma once

#include <functional>
#include <vector>

#include "authority/apply/authority.h"
#include "core/process.h"
#include "protocol/codec/event_window.h"

namespace nimbara::shard {

class RecentEvents {
 public:
  RecentEvents(Environment& environment, const Authority& authority);

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_state_replaced();
  // For the city stream of another shard. Ignores a batch that follows a lost one.
  void merge_batch(const proto::EventBatch& batch);

  [[nodiscard]] const EventWindows& get_windows() const { return windows_; }
  // Rises whenever a window may have gained an event or a gap.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  [[nodiscard]] LogIndex get_event_index(LogIndex log_index) const;
  [[nodiscard]] bool is_own_stream(EventStream stream) const;
  // The clock of the window of `stream`.
  [[nodiscard]] Duration get_time(EventStream stream) const;

 private:
  void advance_log_time(const proto::Record& record);

  Environment& environment_;
  const Authority& authority_;
  EventWindows windows_;
  std::uint64_t revision_ = 0;
  Duration log_time_{};
  std::int64_t world_time_us_ = 0;  // Of the previous record, as is wall_time_us_.
  std::int64_t wall_time_us_ = 0;
};

// What one receiver has been sent of each stream.
class EventCursors {
 public:
  // Returns the events and gaps that the receiver lacks, and counts them as sent. An empty
  // `is_needed` selects every stream.
  [[nodiscard]] std::vector<proto::EventBatch> take_batches(
      const RecentEvents& events, const std::function<bool(EventStream)>& is_needed = {});
  // Likewise for a receiver that is behind: only this shard's streams, up to `last_index`.
  [[nodiscard]] std::vector<proto::EventBatch> take_own_batches(const RecentEvents& events,
                                                                LogIndex last_index);

 private:
  std::map<EventStream, LogIndex> sent_indexes_;
  std::uint64_t sent_revision_ = 0;
};

}  // namespace nimbara::shard
