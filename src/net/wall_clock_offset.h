// Conversion between this machine's monotonic clock and its wall clock.
#pragma once

#include <algorithm>

#include "core/time.h"

namespace nimbara::net {

// Returns the wall time minus the monotonic time. An interrupt between the two readings of a sample
// lowers it by more than a loopback message takes, so the result is the highest of several samples.
[[nodiscard]] inline Duration measure_wall_clock_offset() {
  constexpr int sample_count = 16;
  Duration offset = Duration::min();
  for (int index = 0; index < sample_count; ++index) {
    const Duration wall_time = WallTime::clock::now().time_since_epoch();
    offset = std::max(offset, wall_time - Instant::clock::now().time_since_epoch());
  }
  return offset;
}

}  // namespace nimbara::net
