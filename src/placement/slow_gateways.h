// Decides which of a shard's gateways are slow, and which of those lose all their clients at once.
#pragma once

#include <algorithm>

#include "placement/gateway_state.h"

namespace nimbara::placement {

class SlowGateways {
 public:
  // Updates each gateway's health. Call it at least every 250 ms.
  void compare_gateways(GatewayStates& gateways, Instant now);

 private:
  Duration evacuation_interval_{};
  Instant evacuation_time_ = Instant::min();  // No evacuation starts earlier.
};

// The delays of loaded gateways vary by several times their median.
[[nodiscard]] constexpr Duration get_evacuation_threshold(Duration peer_delay) {
  return std::max(3 * peer_delay + 20ms, 6 * peer_delay);
}

// Call it when clients leave `gateway` for its slowness. Without them it may look healthy, so it
// then gets no more load for a time that grows with each relapse.
void start_hold(GatewayState& gateway, Instant now);

}  // namespace nimbara::placement
