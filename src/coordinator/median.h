// The median and other percentiles of the nodes' figures.
#pragma once

#include <algorithm>
#include <span>

#include "core/time.h"

namespace nimbara::coordinator {

// Reorders `values`. Rounds the rank down, and returns 0 if `values` is empty.
[[nodiscard]] inline Duration find_percentile(std::span<Duration> values, int percent) {
  if (values.empty()) return {};
  const auto value = values.begin() + (std::ssize(values) - 1) * percent / 100;
  std::ranges::nth_element(values, value);
  return *value;
}

[[nodiscard]] inline Duration find_lower_median(std::span<Duration> values) {
  return find_percentile(values, 50);
}

}  // namespace nimbara::coordinator
