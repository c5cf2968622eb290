// The parts of the scenario format that the harness does not execute as written.
#pragma once

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Throws std::runtime_error that names the first key or value which the harness can't execute.
void check_support(const Scenario& scenario);

// Returns one message per movement phase whose speed exceeds the game's limit for its players.
[[nodiscard]] std::vector<std::string> list_speed_warnings(const Scenario& scenario);

}  // namespace nimbara::bench
