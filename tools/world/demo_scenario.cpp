#include "tools/world/demo_scenario.h"

#include "tools/scenario/parser.h"
#include "tools/world/world_generator.h"

namespace nimbara::bench {
namespace {

constexpr double demo_duration_s = 1e9;

constexpr const char* demo_city = R"(
format_version = 1
name = "demo"
seed = 1
run = { duration_s = 1, drain_s = 0 }
deployment = { simulation_node_count = 8, log_replica_count = 3, gateway_count = 2 }
city = { width_m = 2000, height_m = 2000 }
inventory = { shop_fraction = 0.4, player_fraction = 0.5, container_fraction = 0.1 }
zones = [
  { name = "plaza", center_m = [850, 1150], radius_m = 50 },
  { name = "old_town", center_m = [850, 1150], radius_m = 220 },
  { name = "harbor", center_m = [1600, 400], radius_m = 200 },
]
placements = [
  { kind = "npc_pedestrian", zone = "old_town", count = 1500 },
  { kind = "npc_pedestrian", zone = "harbor", count = 700 },
  { kind = "shop", zone = "plaza", count = 20 },
  { kind = "door", zone = "old_town", count = 150 },
  { kind = "container", zone = "harbor", count = 40 },
  { kind = "player_vehicle", zone = "harbor", count = 80 },
]
cohorts = [
  { name = "crowd", player_count = 400, spawn_zone = "plaza" },
  { name = "dockers", player_count = 200, spawn_zone = "harbor" },
  { name = "citizens", player_count = 400, spawn_zone = "city" },
]
movement_phases = [
  { cohorts = ["crowd"], window_s = [0, 1e9], pattern = "wander", zone = "plaza", speed_mps = [1, 4], idle_fraction = 0.2 },
  { cohorts = ["dockers"], window_s = [0, 1e9], pattern = "wander", zone = "harbor", speed_mps = [1, 5], idle_fraction = 0.2 },
  { cohorts = ["citizens"], window_s = [0, 1e9], pattern = "travel_repeatedly", zone = "city", speed_mps = [4, 8], retarget_period_s = 20 },
]
actions = [
  { cohorts = ["crowd"], window_s = [0, 1e9], rate_per_player_hz = 0.2, mix = { buy = 3, sell = 3, trade = 2, give = 1, grapple = 1 } },
  { cohorts = ["dockers", "citizens"], window_s = [0, 1e9], rate_per_player_hz = 0.1, mix = { mount = 3, take = 1, store = 1, toggle_door = 2, remote_pay = 1 } },
]
pass = { promises = "all" }

[objects]
player_character = 1000
npc_pedestrian = 8000
npc_vehicle = 1000
player_vehicle = 150
door = 400
shop = 40
container = 50
item = 4000
)";

}  // namespace

Scenario make_demo_scenario() {
  Scenario scenario = parse_scenario(demo_city);
  scenario.run.duration_s = demo_duration_s;
  return scenario;
}

}  // namespace nimbara::bench
