#include "tools/harness/progress.h"

#include <fmt/core.h>

namespace nimbara::bench {

void print_progress(std::string_view stage, std::string_view message) {
  fmt::print(stderr, "[{:>7}] {}\n", stage, message);
}

void print_progress(const Workload& workload, std::string_view message) {
  print_progress(fmt::format("{:.1f} s", workload.to_scenario_time(Instant::clock::now())),
                 message);
}

}  // namespace nimbara::bench
