// The median of the nodes' figures.
#pragma once

#include <algorithm>
#include <span>

#include "core/time.h"

namespace nimbara::coordinator {

// Reorders `values`. Returns 0 if it is empty.
[[nodiscard]] inline Duration find_lower_median(std::span<Duration> values) {
  if (values.empty()) return {};
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace nimbara::coordinator
