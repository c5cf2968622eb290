// The ways in which a simulated machine turns slow, as in scenarios/slow_machines.toml.
#pragma once

#include <array>
#include <ostream>

#include "simulator/simulated_cluster.h"

namespace nimbara {

// The default is a healthy machine.
struct SlowFault {
  void apply_to(SimulatedHost& host) const {
    host.network_delay = network_delay;
    host.loss_fraction = loss_fraction;
    host.retransmission_timeout = retransmission_timeout;
    host.cpu_share = cpu_share;
  }
  friend std::ostream& operator<<(std::ostream& stream, const SlowFault& fault) {
    return stream << fault.name;
  }

  const char* name = "none";
  DurationRange network_delay{50us, 500us};
  double loss_fraction = 0;
  Duration retransmission_timeout = 200ms;
  double cpu_share = 1;
};

inline constexpr std::array slow_faults{
    SlowFault{.name = "delay", .network_delay = {45ms, 55ms}},
    SlowFault{.name = "loss", .loss_fraction = 0.05},
    SlowFault{
        .name = "loss_with_fast_retransmit", .loss_fraction = 0.05, .retransmission_timeout = 50ms},
    SlowFault{.name = "steal", .cpu_share = 0.25},
};

}  // namespace nimbara
