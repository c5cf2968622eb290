// The step of the term that marks a forced recovery.
#pragma once

#include <cstdint>

namespace nimbara {

// The lost disks of a forced recovery may have had later terms. Running nodes and gateways remember
// those, and ignore a leader of an earlier one.
inline constexpr std::uint64_t forced_recovery_term_increment = 1'000'000;

}  // namespace nimbara
