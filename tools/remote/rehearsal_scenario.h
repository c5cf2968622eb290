// The scenario of a rehearsal, and the checks of a step's options against it. The functions throw
// std::runtime_error.
#pragma once

#include <filesystem>

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Every step of one rehearsal needs the same scenario and seed.
struct ScenarioSource {
  std::filesystem::path file;
  std::optional<std::uint64_t> seed;  // Replaces the scenario's seed.
};

[[nodiscard]] Scenario load_rehearsal_scenario(const ScenarioSource& source);

void check_count(std::string_view option, std::size_t count, std::string_view key,
                 int expected_count);
// Expects one entry per replica of every shard.
void check_replica_count(std::string_view option, std::size_t count, const Deployment& counts);

}  // namespace nimbara::bench
