// A replica's windows of events. Followers fill theirs too, so a new leader can replay them.
#pragma once

#include "authority/apply/authority.h"
#include "log/feed/event_window_set.h"

namespace nimbara::shard {

class RecentEvents {
 public:
  RecentEvents(Environment& environment, const Authority& authority);

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_state_replaced();
  // For the city stream of another shard. Ignores a batch that follows a lost one.
  void merge_batch(proto::EventBatch batch);

  [[nodiscard]] const EventWindowSet& get_window_set() const { return windows_; }
  [[nodiscard]] bool has_new_batches() const { return !new_batches_.empty(); }
  // Returns the changes since the previous call. Call it after each record.
  [[nodiscard]] EventUpdate take_update() {
    return {windows_.get_clock(), std::exchange(new_batches_, {})};
  }

 private:
  [[nodiscard]] proto::FeedEvent make_feed_event(const proto::Record& record,
                                                 std::uint32_t position) const;
  void announce_recovery();
  void advance_clock(Duration elapsed_time);
  [[nodiscard]] Duration measure_elapsed_time(const proto::Record& record);

  const Authority& authority_;
  EventWindowSet windows_;
  std::vector<proto::EventBatch> new_batches_;
  std::int64_t world_time_us_ = 0;  // The time of the previous record, as is wall_time_us_.
  std::int64_t wall_time_us_ = 0;
};

}  // namespace nimbara::shard
