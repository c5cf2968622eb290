// A small valid scenario that tests extend.
#pragma once

#include <string>

#include "tools/scenario/parser.h"

namespace nimbara::bench {

// Has 12 lines, so the text that a test appends starts at line 13.
inline constexpr const char* base_scenario_text = R"(format_version = 1
name = "test"
seed = 3
run = { duration_s = 30, drain_s = 2 }
deployment = { simulation_node_count = 2, log_replica_count = 1, gateway_count = 1 }
city = { width_m = 1000, height_m = 600 }
objects = { player_character = 20, npc_pedestrian = 50, player_vehicle = 8, door = 6, shop = 3, container = 3, item = 300 }
zones = [{ name = "square", center_m = [500, 300], radius_m = 8 }, { name = "park", center_m = [600, 300], radius_m = 40 }]
paths = [{ name = "street", points_m = [[500, 300], [540, 300], [540, 340]] }]
pass = { promises = "all" }


)";

inline constexpr const char* one_cohort_text =
    "cohorts = [{ name = \"players\", player_count = 12, spawn_zone = \"square\" }]\n";

// `text` starts at line 14, after the cohort "players".
inline Scenario make_scenario(const std::string& text) {
  return parse_scenario(std::string(base_scenario_text).append(one_cohort_text).append(text));
}

}  // namespace nimbara::bench
