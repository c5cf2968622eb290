// Recognizes slowness that follows the leadership, because the role's own load causes it.
#pragma once

#include <algorithm>
#include <map>

#include "core/ids.h"
#include "log/peers/log_timing.h"

namespace nimbara {

// A series is a succession of leaders that were each slow from the start of their term.
class RotationDetector {
 public:
  // Call it regularly while the leader of `term` is slow, and for its transfer.
  void record_slow_leader(Term term, Duration delay, Instant now) {
    if (now >= end_time_) max_delays_.clear();
    end_time_ = now + shard::log_timing.slow_series_gap;
    max_delays_[term] = std::max(max_delays_[term], delay);
    if (max_delays_.size() > series_length) max_delays_.erase(max_delays_.begin());
  }

  // Returns whether two replacements have not helped, and `delay` is not far above theirs.
  [[nodiscard]] bool is_replacement_futile(Duration delay) const {
    if (max_delays_.size() < series_length) return false;
    const auto first = max_delays_.begin();
    return delay < escalation_factor * std::max(first->second, std::next(first)->second);
  }

 private:
  static constexpr std::size_t series_length = 3;
  // A leader is replaced while its tail is still rising.
  static constexpr int escalation_factor = 4;

  std::map<Term, Duration> max_delays_;
  Instant end_time_;
};

}  // namespace nimbara
