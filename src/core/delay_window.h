// The tail of the recent samples of a delay, in constant space.
#pragma once

#include <array>
#include <optional>

#include "core/time.h"

namespace nimbara {

// Keeps the highest sample of each of the last 16 intervals of 100 ms.
class DelayWindow {
 public:
  // A negative `delay` counts as 0.
  void add_sample(Instant now, Duration delay);
  // Returns the mean of those maxima without the two highest, or nullopt if none remains. Recurring
  // stalls from packet loss or CPU steal raise it, and a single pause does not.
  [[nodiscard]] std::optional<Duration> get_tail(Instant now) const;

 private:
  static constexpr std::size_t interval_count = 16;

  struct Interval {
    std::int64_t number = 0;  // Since the clock's origin.
    std::optional<Duration> maximum;
  };

  std::array<Interval, interval_count> intervals_{};
};

}  // namespace nimbara
