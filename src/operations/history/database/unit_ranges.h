// Sets of unit indexes in a stack or in a transfer.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace nimbara::history {

inline constexpr std::int64_t max_index = std::numeric_limits<std::int64_t>::max();

struct UnitRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;
};
using Ranges = std::vector<UnitRange>;  // Disjoint.

[[nodiscard]] std::int64_t count_units(const Ranges& ranges);
// The result ascends, and may have empty ranges.
[[nodiscard]] Ranges get_complement(Ranges ranges);
[[nodiscard]] Ranges get_first_units(const Ranges& ranges, std::int64_t count);
void append_units(Ranges& ranges, const Ranges& added);

// The `selected` units become consecutive from `offset`. Returns the new indexes of the traced
// ones.
[[nodiscard]] Ranges renumber_units(const Ranges& traced, const Ranges& selected,
                                    std::int64_t offset);

}  // namespace nimbara::history
