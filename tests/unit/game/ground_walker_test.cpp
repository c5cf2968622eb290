// Wandering NPCs on a level.
#include <gtest/gtest.h>

#include "game/space/route.h"
#include "game/space/speed.h"
#include "level/collision_mesh.h"
#include "level/demo_level.h"
#include "level/importer.h"
#include "tests/support/world_definition.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::game {
namespace {

constexpr std::uint32_t tick_hz = 20;

// The demo level, with a pyramid of stairs at [110, 60] and a single-sided platform at [110, 30].
std::vector<level::Triangle> make_triangles() {
  auto triangles = level::import_level({level::generate_demo_level()}).geometry.collision_triangles;
  for (int index = 1; index <= 20; ++index) {
    const double radius_m = 7 - 0.3 * index;
    level::append_box_triangles({make_pose(110 - radius_m, 60 - radius_m).position,
                                 make_pose(110 + radius_m, 60 + radius_m, 0.18 * index).position},
                                triangles);
  }
  triangles.push_back({make_pose(105, 25, 5).position, make_pose(115, 25, 5).position,
                       make_pose(110, 35, 5).position});
  return triangles;
}

struct Walk {
  std::vector<Vector3> positions;
  std::size_t turn_count = 0;  // Of the steps that change the velocity.
  bool operator==(const Walk&) const = default;
};

class GroundWalkerTest : public testing::Test {
 protected:
  // With `plans_every_step`, the NPC has a new owner in each step.
  Walk wander(const Pose& start, double radius_m, std::uint32_t speed_mm_per_s, std::uint64_t seed,
              bool plans_every_step = false) {
    proto::Route route;
    route.set_speed_mm_per_s(speed_mm_per_s);
    route.set_wander_seed(seed);
    route.set_wander_radius(to_quanta(radius_m));
    *route.mutable_wander_center() = to_proto(Vector3{start.position.x, start.position.y, 0});
    Object npc = from_proto(make_npc(proto::KIND_NPC_VEHICLE, ObjectId{7}, start, route));
    Walk walk;
    while (walk.positions.size() < step_count) {
      const Leg leg = plan_leg(terrain_, tick_hz, npc, route);
      walk.turn_count += std::exchange(npc.pose.velocity, leg.velocity) != leg.velocity;
      for (auto count = plans_every_step ? 1 : std::max(leg.step_count, 1U);
           count > 0 && walk.positions.size() < step_count; --count)
        walk.positions.push_back(npc.pose.position = npc.pose.position + leg.velocity);
    }
    return walk;
  }

  // Returns the height of `position` above the highest surface that is at most 0.7 m above it.
  [[nodiscard]] double get_clearance_m(Vector3 position) const {
    const auto hit = mesh_->cast_ray(position + make_pose(0, 0, 0.7).position,
                                     position - make_pose(0, 0, 50).position);
    return to_meters(position.z - (hit ? hit->position.z : 0));
  }

  static constexpr std::size_t step_count = 3'000;
  const std::shared_ptr<const level::CollisionMesh> mesh_ =
      std::make_shared<level::CollisionMesh>(make_triangles());
  const Terrain terrain_{make_world_definition(256), {{InstanceId{}, {mesh_}}}};
};

TEST_F(GroundWalkerTest, FollowsSlopesStairsAndDecksOnTheSameStepsUnderAnyOwner) {
  // The hill, the bridge's ramp, the stairs and a deck of the car park.
  for (const Pose& start : {make_pose(60, 196, 12), make_pose(128, 78), make_pose(110, 60, 3.6),
                            make_pose(190, 60, 3.5)}) {
    double height_range_m = 0;
    for (std::uint64_t seed = 1; seed <= 8; ++seed) {
      SCOPED_TRACE(testing::Message() << "x " << to_meters(start.position.x) << ", seed " << seed);
      const std::uint32_t speed_mm_per_s = seed % 2 == 0 ? 1'400 : 9'000;
      const Walk walk = wander(start, 30, speed_mm_per_s, seed * 1'000);
      ASSERT_TRUE(walk == wander(start, 30, speed_mm_per_s, seed * 1'000, true));
      Vector3 previous = start.position;
      std::size_t full_step_count = 0;
      for (const Vector3 position : walk.positions) {
        ASSERT_LE(std::abs(get_clearance_m(position)), 0.7);
        const Vector3 knee = make_pose(0, 0, 0.501).position;
        ASSERT_FALSE(mesh_->cast_ray(previous + knee, position + knee));
        full_step_count += std::abs(get_distance(std::exchange(previous, position), position) -
                                    get_step_length(speed_mm_per_s, tick_hz)) < 1;
        height_range_m =
            std::max(height_range_m, to_meters(std::abs(position.z - start.position.z)));
      }
      EXPECT_GT(full_step_count, 0.99 * step_count);
    }
    EXPECT_GT(height_range_m, 2);
  }
}

TEST_F(GroundWalkerTest, KeepsItsVelocityForMostStepsOnAHill) {
  const Walk walk = wander(make_pose(60, 196, 12), 40, 1'400, 1);
  EXPECT_LT(walk.turn_count, step_count / 30);
  for (const Vector3 position : walk.positions)
    ASSERT_LE(std::abs(get_clearance_m(position)), 0.16);
}

TEST_F(GroundWalkerTest, DescendsOntoAPlatformAndStaysOnIt) {
  const Walk walk = wander(make_pose(110, 28, 8), 20, 1'400, 1);
  for (const Vector3 position : std::span(walk.positions).subspan(60)) {
    ASSERT_NEAR(to_meters(position.z), 5, 0.16);
    ASSERT_LE(get_clearance_m(position), 0.16);
  }
  EXPECT_NE(walk.positions.back(), walk.positions[step_count - 2]);
}

}  // namespace
}  // namespace nimbara::game
