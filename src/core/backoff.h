// Spaces out an action that keeps recurring, like route flap damping.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/time.h"

namespace nimbara {

// Each hold is three times as long as the previous one, halved for each `half_life` between the
// two.
class Backoff {
 public:
  Backoff(Duration min_hold, Duration max_hold, Duration half_life)
      : min_hold_(min_hold), max_hold_(max_hold), half_life_(half_life) {}

  [[nodiscard]] bool is_holding(Instant now) const { return now < end_time_; }

  [[nodiscard]] Duration get_next_hold(Instant now) const {
    const Duration idle_duration = std::max(now - end_time_, Duration{});
    const double factor = 3 * std::exp2(-to_seconds(idle_duration) / to_seconds(half_life_));
    return std::clamp(from_seconds(factor * to_seconds(hold_)), min_hold_, max_hold_);
  }

  void start_hold(Instant now, Duration hold) {
    hold_ = std::clamp(hold, min_hold_, max_hold_);
    end_time_ = now + hold_;
  }

 private:
  Duration min_hold_;
  Duration max_hold_;
  Duration half_life_;
  Duration hold_{};
  Instant end_time_;
};

}  // namespace nimbara
