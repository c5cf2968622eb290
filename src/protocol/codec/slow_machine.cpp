#include "protocol/codec/slow_machine.h"

#include <fmt/core.h>

namespace nimbara {

const char* get_role_name(const proto::SlowMachine& machine) {
  if (machine.role() == proto::SlowMachine::ROLE_NODE) return "node";
  return machine.role() == proto::SlowMachine::ROLE_GATEWAY ? "gateway" : "replica";
}

std::string describe_slow_machine(const proto::SlowMachine& machine) {
  const std::string lateness =
      machine.lateness_us() < 1'000
          ? ""
          : fmt::format(", wait for a CPU {:.1f} ms", machine.lateness_us() / 1e3);
  return fmt::format("{} {} is slow (delay {:.1f} ms, its peers {:.1f} ms{}): {}",
                     get_role_name(machine), machine.name(), machine.delay_us() / 1e3,
                     machine.peer_delay_us() / 1e3, lateness,
                     machine.action().empty() ? "nothing moved" : machine.action());
}

}  // namespace nimbara
