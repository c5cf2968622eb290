// The text with which logs, events, the status and the console name a slow machine.
#pragma once

#include <string>

#include "protocol/peer.pb.h"

namespace nimbara {

// Returns "replica", "node" or "gateway".
[[nodiscard]] const char* get_role_name(const proto::SlowMachine& machine);
[[nodiscard]] std::string describe_slow_machine(const proto::SlowMachine& machine);

}  // namespace nimbara
