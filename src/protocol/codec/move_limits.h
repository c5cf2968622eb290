// What the leader of shard 0 and the gateways both derive from MoveLimits.
#pragma once

#include <algorithm>

#include "core/time.h"
#include "protocol/gateway_directory.pb.h"

namespace nimbara {

// Below this delay no client would switch, so none has to ask its standby.
inline constexpr Duration min_slow_gateway_delay = 25ms;
// A gateway that sheds clients tells one group per departure_period to leave. Its delay shows the
// effect about three periods later.
inline constexpr std::uint32_t min_departure_group_count = 16;
inline constexpr Duration departure_period = 500ms;

// Returns the delay above which a gateway's clients may leave it.
[[nodiscard]] inline Duration get_departure_threshold(const proto::MoveLimits& limits) {
  return std::max<Duration>(min_slow_gateway_delay, limits.peer_delay_ms() * 1'500us + 20ms);
}

// Returns the delay above which a gateway accepts no planned move under contention. The gap to
// the departure threshold is the hysteresis.
[[nodiscard]] inline Duration get_arrival_threshold(const proto::MoveLimits& limits) {
  return limits.peer_delay_ms() * 1ms + 10ms;
}

}  // namespace nimbara
