// The city of `nimbara init --demo`, whose cohorts are the bots of `nimbara up`.
#pragma once

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

inline constexpr std::size_t max_demo_bot_count = 1'000;

[[nodiscard]] Scenario make_demo_scenario();

}  // namespace nimbara::bench
