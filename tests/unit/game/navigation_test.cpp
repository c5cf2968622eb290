#include <gtest/gtest.h>

#include <random>
#include <set>

#include "game/space/route.h"
#include "game/space/speed.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::game {
namespace {

bool is_inside(const Box& box, double x, double y, double z) {
  return box.min.x < x && x < box.max.x && box.min.y < y && y < box.max.y && box.min.z < z &&
         z < box.max.z;
}

TEST(CollisionTest, SlidesAlongAFace) {
  const Box wall{{10, -1000, -1}, {20, 1000, 100}};
  EXPECT_EQ(clip_displacement({500, 30, 0}, {&wall, 1}), (Vector3{10, 30, 0}));
  EXPECT_EQ(clip_displacement({-500, 30, 0}, {&wall, 1}), (Vector3{-500, 30, 0}));
}

TEST(CollisionTest, IgnoresABoxThatContainsTheStart) {
  const Box room{{-10, -10, -1}, {10, 10, 100}};
  EXPECT_EQ(clip_displacement({50, 0, 0}, {&room, 1}), (Vector3{50, 0, 0}));
}

TEST(CollisionTest, ClippedPathNeverEntersABox) {
  std::mt19937 random(1);
  const auto draw_vector = [&](int min, int max) {
    std::uniform_int_distribution<std::int32_t> distribution(min, max);
    return Vector3{distribution(random), distribution(random), distribution(random)};
  };
  int clipped_count = 0;
  for (int trial = 0; trial < 5'000; ++trial) {
    std::vector<Box> boxes(6);
    for (Box& box : boxes) {
      box.min = draw_vector(-40, 20);
      box.max = box.min + draw_vector(1, 40);
    }
    std::erase_if(boxes, [](const Box& box) { return is_inside(box, 0, 0, 0); });
    const Vector3 requested = draw_vector(-50, 50);
    const Vector3 path = clip_displacement(requested, boxes);
    clipped_count += path != requested ? 1 : 0;
    for (int sample = 0; sample <= 64; ++sample) {
      const double part = sample / 64.0;
      for (const Box& box : boxes) {
        ASSERT_FALSE(is_inside(box, path.x * part, path.y * part, path.z * part)) << trial;
      }
    }
  }
  EXPECT_GT(clipped_count, 500);
}

TEST(SpeedTest, LimitIsNeverExceededByRounding) {
  constexpr std::int32_t max = std::numeric_limits<std::int32_t>::max();
  for (const Vector3 vector : {Vector3{1159, 1159, 0}, Vector3{max, -max - 1, max}}) {
    const double length = get_distance({}, limit_length(vector, 1638.4));
    EXPECT_LE(length, 1638.4);
    EXPECT_GT(length, 1636);
  }
}

// Returns the position after each step, until the route ends or after `step_count` steps.
std::vector<Vector3> follow_route(const proto::WorldDefinition& definition, const Pose& start,
                                  proto::Route route, std::size_t step_count) {
  const Terrain terrain(definition);
  Object npc = from_proto(make_npc(proto::KIND_NPC_VEHICLE, ObjectId{7}, start, route));
  std::vector<Vector3> positions;
  while (positions.size() < step_count) {
    const Leg leg = plan_leg(terrain, definition.tick_hz(), npc, route);
    if (leg.step_count == 0) break;
    npc.pose.heading = leg.heading;
    for (std::uint32_t step = 0; step < leg.step_count; ++step) {
      npc.pose.position = npc.pose.position + leg.velocity;
      positions.push_back(npc.pose.position);
    }
  }
  return positions;
}

TEST(RouteTest, VisitsEachWaypointAndStopsAtTheLast) {
  proto::Route route;
  route.set_speed_mm_per_s(1500);
  const Vector3 first = make_pose(47.3, 21.9).position;
  const Vector3 last = make_pose(3.1, 60.7, 4).position;
  *route.add_waypoints() = to_proto(first);
  *route.add_waypoints() = to_proto(last);
  const std::vector<Vector3> positions =
      follow_route(make_definition(), make_pose(10, 10), route, 10'000);
  EXPECT_EQ(positions.back(), last);
  EXPECT_TRUE(std::ranges::any_of(positions, [&](Vector3 position) {
    return get_distance(position, first) < get_step_length(1500, 20);
  }));
}

TEST(RouteTest, WandersAtItsSpeedAroundBuildingsAndWithinTheBounds) {
  proto::WorldDefinition definition = make_definition(100);
  add_building(definition, make_pose(20, 20), make_pose(80, 45, 10));
  const Rectangle footprint = from_proto(definition.buildings(0).footprint());
  for (const auto& [speed, weave_degrees] : {std::pair{800U, 0}, {16'000U, 0}, {16'000U, 6}}) {
    proto::Route route = make_wander_route(speed);
    route.set_weave_degrees(weave_degrees);
    Vector3 previous = make_pose(10, 10).position;
    for (const Vector3 position : follow_route(definition, {.position = previous}, route, 50'000)) {
      ASSERT_NEAR(get_distance(previous, position), get_step_length(speed, 20), 0.71);
      ASSERT_TRUE(from_proto(definition.bounds()).contains(position));
      ASSERT_FALSE(footprint.contains(position));
      previous = position;
    }
  }
}

TEST(RouteTest, WeavesInEveryStepAtItsSpeedAndReachesItsLastWaypoint) {
  for (const std::uint32_t speed : {800U, 16'000U}) {
    proto::Route route;
    route.set_speed_mm_per_s(speed);
    route.set_weave_degrees(6);
    const Vector3 last = make_pose(30, 160).position;
    *route.add_waypoints() = to_proto(make_pose(240, 120).position);
    *route.add_waypoints() = to_proto(last);
    const std::vector<Vector3> positions =
        follow_route(make_definition(), make_pose(100, 100), route, 20'000);
    EXPECT_EQ(positions.back(), last);
    for (std::size_t index = 2; index + 1 < positions.size(); ++index) {
      const Vector3 velocity = positions[index] - positions[index - 1];
      ASSERT_NE(velocity, positions[index - 1] - positions[index - 2]);
      ASSERT_NEAR(get_distance({}, velocity), get_step_length(speed, 20), 0.71);
    }
  }
}

TEST(RouteTest, ReachesItsWanderCircleFromBehindABuilding) {
  proto::WorldDefinition definition = make_definition();
  add_building(definition, make_pose(400, 460), make_pose(440, 540, 10));
  proto::Route route;
  route.set_speed_mm_per_s(5000);
  const Vector3 center = make_pose(500, 500).position;
  *route.mutable_wander_center() = to_proto(center);
  route.set_wander_radius(to_quanta(30));
  const std::vector<Vector3> positions =
      follow_route(definition, make_pose(399, 500), route, 20'000);
  EXPECT_LT(to_meters(get_distance(center, positions.back())), 30.05);
}

TEST(RouteTest, CoversItsWanderCircleWithoutLeavingIt) {
  proto::Route route;
  route.set_speed_mm_per_s(5000);
  const Pose center = make_pose(500, 500);
  *route.mutable_wander_center() = to_proto(center.position);
  route.set_wander_radius(to_quanta(30));
  std::set<std::pair<bool, bool>> quadrants;
  for (const Vector3 position : follow_route(make_definition(), center, route, 20'000)) {
    const double distance_m = to_meters(get_distance(center.position, position));
    ASSERT_LT(distance_m, 30.05);
    if (distance_m < 25) continue;
    quadrants.emplace(position.x > center.position.x, position.y > center.position.y);
  }
  EXPECT_EQ(quadrants.size(), 4U);
}

}  // namespace
}  // namespace nimbara::game
