// The interval and the durations of Heartbeat in peer.proto.
#pragma once

#include <algorithm>
#include <limits>

#include "core/time.h"

namespace nimbara {

inline constexpr Duration node_heartbeat_interval = 50ms;

[[nodiscard]] inline std::uint32_t saturate_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(
      std::min<std::int64_t>(to_microseconds(duration), std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace nimbara
