#pragma once

#include <cstdint>

namespace nimbara::bench {

// History files store these values.
enum class FaultAction : std::uint8_t {
  kill,
  pause,
  partition,
  reclaim,
  add_simulation_nodes,
  wipe_disk,
  power_loss,
  delay_disk,
  fail_disk_writes,
  limit_cpu,
  step_wall_clock,
  degrade_network,
  steal_cpu,
};

}  // namespace nimbara::bench
