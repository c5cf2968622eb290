// What a process tells its health and metrics endpoints. docs/operations/monitoring.md lists the
// main metrics.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "core/time.h"

namespace nimbara {

// A counter if its name ends in "_total", a histogram if it has buckets, and otherwise a gauge.
struct Metric {
  struct Bucket {
    double upper_bound = 0;
    std::uint64_t cumulative_count = 0;
  };
  std::string name;  // Without the prefix "nimbara_".
  std::string help;
  double value = 0;  // The sum of a histogram's samples.
  std::vector<std::pair<std::string, std::string>> labels;
  std::vector<Bucket> buckets;  // Ascending; the last bound is infinity.
};

struct HealthReport {
  template <typename Number>
  Metric& add_metric(std::string name, std::string help, Number value) {
    return metrics.emplace_back(
        Metric{std::move(name), std::move(help), static_cast<double>(value)});
  }

  Duration main_thread_silence{};  // Only in a report that another thread makes.
  std::string unready_reason;      // Empty while the process does its job.
  std::vector<Metric> metrics;
};

}  // namespace nimbara
