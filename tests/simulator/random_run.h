// One seeded run: a random deployment and workload, random faults, healing, and every check.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace nimbara {

class SimulatedCity;

struct RandomRunResult {
  std::vector<std::string> violations;
  std::string fault_description;
  std::size_t log_hash = 0;
  // How often the run saved each kind of record and successful action.
  std::map<std::string, std::size_t> event_counts;
};

// Returns 1, 2 and 4 for consecutive seeds.
[[nodiscard]] std::size_t get_seed_shard_count(std::uint64_t seed);

// With `has_users`, the operations of RacingUsers run amid the crowd. `configure_city` runs once
// the city has its players.
[[nodiscard]] RandomRunResult simulate_random_run(
    std::uint64_t seed, bool has_users = false,
    const std::function<void(SimulatedCity&)>& configure_city = {});

}  // namespace nimbara
