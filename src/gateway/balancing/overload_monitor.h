// Tells whether the gateway has been late for most of the last seconds.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/time.h"

namespace nimbara::gateway {

class OverloadMonitor {
 public:
  // Call it from a timer with an interval well below max_timely_gap. `is_lagging` means that the
  // gateway is behind its feeds.
  void record_timer(Instant now, bool is_lagging) {
    const Duration gap = std::min(now - std::exchange(timer_time_, now), max_counted_gap);
    const double sample = is_lagging || gap > max_timely_gap ? 1 : 0;
    late_fraction_ =
        std::lerp(sample, late_fraction_, std::exp(-to_seconds(gap) / to_seconds(memory)));
  }
  [[nodiscard]] bool is_overloaded() const { return late_fraction_ > 0.5; }

 private:
  static constexpr Duration max_timely_gap = 70ms;
  static constexpr Duration max_counted_gap = 500ms;  // One pause is no overload.
  static constexpr Duration memory = 2s;

  Instant timer_time_;
  double late_fraction_ = 0;
};

}  // namespace nimbara::gateway
