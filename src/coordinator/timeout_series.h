// Counts the timeouts of a shard's nodes that follow each other, as those of the same work do.
#pragma once

#include <algorithm>

#include "core/time.h"

namespace nimbara::coordinator {

// A stall belongs to the series if it starts within `retention` of the previous timeout. The work
// may move by handoffs and map changes, so the series is not tied to a session or a partition.
class TimeoutSeries {
 public:
  explicit TimeoutSeries(Duration retention) : retention_(retention) {}

  [[nodiscard]] int count_timeouts_before(Instant stall_start_time) const {
    return stall_start_time < expiry_time_ ? timeout_count_ : 0;
  }
  void record_timeout(Instant stall_start_time, Instant now) {
    timeout_count_ = count_timeouts_before(stall_start_time);
    // Stalls that overlap for most of their duration are one failure of several nodes.
    if (timeout_count_ == 0 || now - last_timeout_time_ > (now - stall_start_time) / 2)
      timeout_count_ = std::min(timeout_count_ + 1, max_timeout_count);
    last_timeout_time_ = now;
    expiry_time_ = now + retention_;
  }
  void end_series() { expiry_time_ = Instant::min(); }
  // Restarts the retention of a series that has not expired.
  void extend_series(Instant now) {
    if (now < expiry_time_) expiry_time_ = now + retention_;
  }

 private:
  static constexpr int max_timeout_count = 6;

  Duration retention_;
  int timeout_count_ = 0;
  Instant last_timeout_time_;
  Instant expiry_time_ = Instant::min();
};

}  // namespace nimbara::coordinator
