// The file in which an operator lists the faults that they injected. docs/internals/scenarios.md
// defines its keys.
#pragma once

#include <string_view>

#include "tools/history/history.h"

namespace nimbara::bench {

// Returns the faults in start order, on the clock of `harness`, whose leader samples supply
// includes_log_leader and rebuilt_time. Throws std::runtime_error that names the line and the key.
[[nodiscard]] std::vector<InjectedFault> parse_fault_file(std::string_view text,
                                                          const HarnessRecord& harness);

}  // namespace nimbara::bench
