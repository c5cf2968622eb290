// The step of the term that marks a forced recovery.
#pragma once

#include <cstdint>

namespace nimbara {

// The lost disks of a forced recovery may have had later terms. Running nodes and gateways remember
// those, and ignore a leader of an earlier one.
inline constexpr std::uint64_t forced_recovery_term_increment = 1'000'000;

// Returns whether a forced recovery lies between two terms of one shard.
[[nodiscard]] constexpr bool has_recovery_between(std::uint64_t earlier_term,
                                                  std::uint64_t later_term) {
  return later_term / forced_recovery_term_increment >
         earlier_term / forced_recovery_term_increment;
}

}  // namespace nimbara
