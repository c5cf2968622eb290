#include "tools/bots/movement_planner.h"

#include <gmock/gmock.h>

#include <span>

#include "tests/system/bench/test_scenario.h"

namespace nimbara::bench {
namespace {

constexpr double step_s = 0.05;
constexpr double max_speed_mps = 8;

Scenario make_phase_scenario(const std::string& keys, const std::string& other_tables = "") {
  return make_scenario(other_tables + "\nmovement_phases = [{ cohorts = [\"players\"], " +
                       "window_s = [0, 1000], " + keys + " }]");
}

// Returns the first player's position after each step. Each move applies one step late.
std::vector<Point> trace_player(const Workload& workload, double duration_s) {
  MovementPlanner planner(workload, workload.get_world().players.front());
  std::vector<Point> positions{workload.get_position(0)};
  Point velocity_mps;
  for (int step = 0; step * step_s < duration_s; ++step) {
    const MovementCommand command =
        planner.plan_move(step * step_s, positions.back(), step_s, max_speed_mps);
    positions.push_back(
        command.teleport_destination.value_or(positions.back() + velocity_mps * step_s));
    velocity_mps = command.velocity_mps;
  }
  return positions;
}

double get_path_length(const std::vector<Point>& positions) {
  double length_m = 0;
  for (std::size_t index = 1; index < positions.size(); ++index) {
    length_m += get_length(positions[index] - positions[index - 1]);
  }
  return length_m;
}

TEST(MovementPlannerTest, TravelsToZoneAtCommandedSpeedAroundDoors) {
  const Workload workload(
      make_phase_scenario(R"(pattern = "travel", zone = "park", speed_mps = [6, 6])",
                          R"(placements = [{ kind = "door", zone = "park", count = 6 }])"));
  const std::vector<Point> positions = trace_player(workload, 900);
  EXPECT_TRUE(workload.get_zones().contains("park", positions.back()));
  EXPECT_NEAR(get_path_length(positions), 6 * 900, 1);
  for (const ObjectId door : workload.get_objects(proto::KIND_DOOR)) {
    const auto get_distance_m = [&](Point position) {
      return get_length(position - workload.get_initial_position(door));
    };
    EXPECT_GT(get_distance_m(std::ranges::min(positions, {}, get_distance_m)), std::sqrt(0.5));
  }
}

TEST(MovementPlannerTest, RestsForIdleFraction) {
  const Workload workload(
      make_phase_scenario(R"(pattern = "wander", speed_mps = [2, 2], idle_fraction = 0.25)"));
  EXPECT_NEAR(get_path_length(trace_player(workload, 1'000)) / (2 * 1'000), 0.75, 0.04);
}

TEST(MovementPlannerTest, StrollsInZoneWithGradualTurnsStopsAndStarts) {
  const Workload workload(make_phase_scenario(
      R"(pattern = "stroll", zone = "square", speed_mps = [0.6, 2], idle_fraction = 0.3)"));
  const std::vector<Point> positions = trace_player(workload, 1'000);
  const Zone& zone = *find_by_name(workload.get_scenario().zones, "square");
  double idle_count = 0;
  double steering_count = 0;
  int stop_count = 0;
  Point previous_velocity_mps;
  for (std::size_t index = 1; index < positions.size(); ++index) {
    const Point velocity_mps = (positions[index] - positions[index - 1]) * (1 / step_s);
    ASSERT_LT(get_length(positions[index] - zone.center_m), zone.radius_m + 2);
    ASSERT_NEAR(get_length(velocity_mps), get_length(previous_velocity_mps), 0.101);
    const bool is_steering = get_length(velocity_mps - previous_velocity_mps) > 0.01;
    const bool is_idle = get_length(velocity_mps) == 0;
    steering_count += is_steering ? 1 : 0;
    idle_count += is_idle ? 1 : 0;
    stop_count += is_idle && is_steering ? 1 : 0;
    previous_velocity_mps = velocity_mps;
  }
  EXPECT_NEAR(idle_count / positions.size(), 0.3, 0.1);
  EXPECT_GT(steering_count / positions.size(), 0.2);
  EXPECT_GT(stop_count, 30);
}

TEST(MovementPlannerTest, WeavesInEveryMoveAtCommandedSpeed) {
  const Workload workload(make_phase_scenario(
      R"(pattern = "travel", zone = "park", speed_mps = [6, 6])", "weave_degrees = 6"));
  const std::vector<Point> positions = trace_player(workload, 200);
  EXPECT_TRUE(workload.get_zones().contains("park", positions.back()));
  EXPECT_NEAR(get_path_length(positions), 6 * 200, 1);
  int straight_count = 0;
  for (std::size_t index = 2; index < positions.size(); ++index) {
    const Point change = positions[index] - positions[index - 1] * 2 + positions[index - 2];
    straight_count += to_quanta(get_length(change)) == 0 ? 1 : 0;
  }
  EXPECT_EQ(straight_count, 0);
}

TEST(MovementPlannerTest, StopsAtEndOfPath) {
  const Workload workload(
      make_phase_scenario(R"(pattern = "follow_path", path = "street", speed_mps = [5, 5])"));
  EXPECT_LT(get_length(trace_player(workload, 60).back() - Point{540, 340}), 1);
}

TEST(MovementPlannerTest, DispersesRadiallyToCityEdge) {
  const Workload workload(make_phase_scenario(R"(pattern = "disperse", speed_mps = [7, 7])"));
  const std::vector<Point> positions = trace_player(workload, 120);
  const Point centroid = workload.get_centroid("players");
  const Point end = positions.back();
  EXPECT_LT(get_length(get_direction(end - centroid) - get_direction(positions[0] - centroid)),
            0.01);
  EXPECT_NEAR(std::min({end.x, end.y, 1'000 - end.x, 600 - end.y}), 1, 0.9);
}

TEST(MovementPlannerTest, OscillatesAcrossOwnershipBoundary) {
  Workload workload(make_phase_scenario(
      R"(pattern = "oscillate_at_boundary", zone = "park", amplitude_m = 6, period_s = 4)"));
  proto::PartitionMap map;
  for (const int side : {0, 1}) {
    proto::PartitionMap::Partition& partition = *map.add_partitions();
    partition.set_session(side + 2);
    partition.mutable_area()->set_min_x(to_quanta(side * 610));
    partition.mutable_area()->set_max_x(to_quanta((side + 1) * 610));
    partition.mutable_area()->set_max_y(to_quanta(600));
  }
  workload.publish_partitions(map);
  const std::vector<Point> positions = trace_player(workload, 60);
  const auto [west, east] = std::ranges::minmax(std::span(positions).subspan(1), {}, &Point::x);
  EXPECT_NEAR(west.x, 604, 1);
  EXPECT_NEAR(east.x, 616, 1);
}

TEST(DoorMapTest, FindsOnlyADoorBetweenTwoPoints) {
  DoorMap doors;
  doors.add_door({10, 10});
  EXPECT_TRUE(doors.has_door_between({7, 10}, {13, 10.5}));
  EXPECT_FALSE(doors.has_door_between({7, 10}, {10, 10}));
  EXPECT_FALSE(doors.has_door_between({7, 10}, {13, 14}));
  EXPECT_FALSE(doors.has_door_between({7, 10}, {2, 10}));
}

}  // namespace
}  // namespace nimbara::bench
