#include "tools/remote/rehearsal_scenario.h"

#include <fmt/core.h>

#include <utility>

#include "tools/harness/support.h"
#include "tools/scenario/parser.h"

namespace nimbara::bench {

Scenario load_rehearsal_scenario(const ScenarioSource& source) {
  Scenario scenario = load_scenario(source.file);
  scenario.seed = source.seed.value_or(scenario.seed);
  Scenario without_faults = scenario;  // The operator injects them.
  without_faults.faults.clear();
  check_support(without_faults);
  return scenario;
}

void check_count(std::string_view option, std::size_t count, std::string_view key,
                 int expected_count) {
  if (std::cmp_equal(count, expected_count)) return;
  throw std::runtime_error(fmt::format("{} has {} entries, but the scenario has {} = {}", option,
                                       count, key, expected_count));
}

void check_replica_count(std::string_view option, std::size_t count, const Deployment& counts) {
  check_count(option, count,
              counts.shard_count == 1 ? "log_replica_count" : "shard_count * log_replica_count",
              counts.shard_count * counts.log_replica_count);
}

}  // namespace nimbara::bench
