#include "tests/unit/physics/physics_fixture.h"

namespace nimbara::physics {
namespace {

class CapsuleControllerTest : public PhysicsFixture {
 protected:
  // Returns the number of steps that have ended in the air.
  int walk_for(Duration duration, double east_mps, double north_mps = 0, bool is_jump = false) {
    const double step_s = to_seconds(step_duration);
    const MoveCommand command{make_position(east_mps * step_s, north_mps * step_s, 0), is_jump};
    int airborne_step_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += step_duration) {
      body_ = step_body(get_geometry(), body_, command, step_duration);
      airborne_step_count += body_.vertical_speed != 0;
      max_height_m_ = std::max(max_height_m_, get_height_m());
    }
    return airborne_step_count;
  }

  void restart_on_profile(const std::vector<std::pair<double, double>>& points) {
    triangles_.clear();
    add_profile(points);
    body_ = {make_position(0, 0, 10)};
    max_height_m_ = 0;
  }

  [[nodiscard]] double get_height_m() const { return to_meters(body_.position.z); }

  double max_height_m_ = 0;
};

TEST_F(CapsuleControllerTest, WalkOnFlatGroundIsExact) {
  restart_on_profile({{-50, 10}, {50, 10}});
  EXPECT_EQ(walk_for(2s, 5, -2.5), 0);
  EXPECT_EQ(body_, Body{make_position(10, -5, 10)});
}

TEST_F(CapsuleControllerTest, FallFollowsGravityAndEndsOnAThinFloorOrAtZero) {
  restart_on_profile({{-5, 10}, {5, 10}});
  body_ = {make_position(0, 0, 900)};
  walk_for(2s, 0);
  EXPECT_NEAR(get_height_m(), 900 - 9.81 * 2, 0.01);
  walk_for(20s, 0);
  EXPECT_EQ(body_, Body{make_position(0, 0, 10)});
  walk_for(4s, 5);
  EXPECT_EQ(body_.position.z, 0);
}

TEST_F(CapsuleControllerTest, SlopeIsWalkableUpTo45DegreesInBothDirections) {
  restart_on_profile({{-50, 10}, {1, 10}, {6, 15}, {50, 15}});
  EXPECT_EQ(walk_for(1s, 8), 0);
  EXPECT_EQ(get_height_m(), 15);
  EXPECT_EQ(walk_for(1s, -8), 0);
  EXPECT_EQ(get_height_m(), 10);
}

TEST_F(CapsuleControllerTest, SteepSlopeResistsWalksAndJumpsAndShedsTheBody) {
  restart_on_profile({{-50, 10}, {1, 10}, {11, 23}, {50, 23}});
  walk_for(5s, 8);
  EXPECT_LT(max_height_m_, 10.2);
  walk_for(10s, 8, 0, /*is_jump=*/true);
  EXPECT_LT(max_height_m_, 11.3);
  body_ = {make_position(9, 0, 21)};
  walk_for(4s, 0);
  EXPECT_NEAR(get_height_m(), 10, 0.2);
}

TEST_F(CapsuleControllerTest, StairsKeepTheBodyOnTheGroundAtAnySpeed) {
  std::vector<std::pair<double, double>> points{{-50, 10}};
  for (int index = 0; index < 20; ++index) {
    points.emplace_back(1 + 0.28 * index, 10 + 0.2 * index);
    points.emplace_back(1 + 0.28 * index, 10.2 + 0.2 * index);
  }
  points.emplace_back(100, 14);
  for (const double speed_mps : {0.8, 3.0, 8.0}) {
    restart_on_profile(points);
    EXPECT_EQ(walk_for(10s, speed_mps), 0);
    EXPECT_EQ(get_height_m(), 14);
    EXPECT_EQ(walk_for(10s, -speed_mps), 0);
    EXPECT_EQ(get_height_m(), 10);
  }
}

TEST_F(CapsuleControllerTest, LedgeNeedsAJumpAboveTheStepHeight) {
  for (const auto& [ledge_m, is_jump, expected_height_m] : {std::tuple{10.5, false, 10.5},
                                                            {10.625, false, 10.0},
                                                            {11.25, true, 11.25},
                                                            {11.75, true, 10.0}}) {
    restart_on_profile({{-50, 10}, {1, 10}, {1, ledge_m}, {50, ledge_m}});
    walk_for(3s, 3, 0, is_jump);
    walk_for(2s, 0);
    EXPECT_EQ(get_height_m(), expected_height_m) << ledge_m;
  }
}

TEST_F(CapsuleControllerTest, SlowWalkCrossesABevelledKerbAndACrack) {
  restart_on_profile({{-50, 10}, {1, 10}, {1.1, 10.25}, {2, 10.25}});
  add_profile({{2.1, 10.25}, {50, 10.25}});
  EXPECT_EQ(walk_for(8s, 0.5), 0);
  EXPECT_NEAR(to_meters(body_.position.x), 4, 0.02);
  EXPECT_EQ(get_height_m(), 10.25);
}

TEST_F(CapsuleControllerTest, JumpReachesItsApexOrTheCeiling) {
  restart_on_profile({{-50, 10}, {50, 10}});
  walk_for(5s, 0, 0, /*is_jump=*/true);
  EXPECT_NEAR(max_height_m_, 11.03, 0.01);
  restart_on_profile({{-50, 10}, {50, 10}, {50, 12.2}, {-50, 12.2}});
  walk_for(5s, 0, 0, /*is_jump=*/true);
  EXPECT_NEAR(max_height_m_, 10.35, 0.06);
}

TEST_F(CapsuleControllerTest, BodySlidesAlongAWallAndStopsAtALowBeam) {
  restart_on_profile({{-50, 10}, {50, 10}});
  add_profile({{2, 11.6}, {2, 20}});
  walk_for(2s, 5, 5);
  EXPECT_NEAR(to_meters(body_.position.x), 1.75, 0.02);
  EXPECT_EQ(body_.position.y, to_quanta(10));
}

TEST_F(CapsuleControllerTest, BodyInsideAWallLeavesItOnlyOnItsOwnSide) {
  restart_on_profile({{-50, 10}, {50, 10}});
  add_profile({{0.01, 10}, {0.01, 20}});
  walk_for(1s, 8);
  EXPECT_LE(body_.position.x, 0);
  walk_for(1s, -2);
  EXPECT_LT(to_meters(body_.position.x), -1.9);
}

TEST_F(CapsuleControllerTest, BodyThatAlmostTouchesAWallSlidesAlongIt) {
  for (const double distance_m : {0.01, 0.04, 0.08}) {
    for (const double east_mps : {0, 3}) {
      restart_on_profile({{-50, 10}, {50, 10}});
      add_profile({{distance_m, 10}, {distance_m, 20}});
      walk_for(1s, east_mps, 4);
      EXPECT_NEAR(to_meters(body_.position.y), 4, 0.2) << distance_m << ", " << east_mps;
      EXPECT_LE(body_.position.x, 0);
    }
  }
}

TEST_F(CapsuleControllerTest, BodyJumpsOutOfADitchWithSteepBanks) {
  for (const double half_width_m : {0.67, 0.45, 0.3}) {
    restart_on_profile(
        {{-50, 10}, {1 - half_width_m, 10}, {1, 9.2}, {1 + half_width_m, 10}, {50, 10}});
    body_ = {make_position(1, 0, 9.5)};
    walk_for(1s, 0);
    walk_for(3s, 3, 0, /*is_jump=*/true);
    EXPECT_GT(to_meters(body_.position.x), 3) << half_width_m;
  }
}

TEST_F(CapsuleControllerTest, PushOutOfAWallAddsNoSpeed) {
  restart_on_profile({{-50, 10}, {50, 10}});
  add_profile({{0.05, 10}, {0.05, 20}});
  walk_for(step_duration, -8);
  EXPECT_LT(body_.position.x, 0);
  EXPECT_GE(body_.position.x, to_quanta(-0.4));
}

TEST_F(CapsuleControllerTest, RandomWalkPassesNoSurfaceAndNeverHovers) {
  double total_distance_m = 0;
  for (std::uint32_t seed = 1; seed <= 40; ++seed) {
    build_random_level(seed);
    for (int step = 0; step < 500; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      const Body previous = body_;
      take_random_step();
      total_distance_m += to_meters(get_distance(previous.position, body_.position));
      const Vector3 chest = make_position(0, 0, 1.15);
      ASSERT_FALSE(get_mesh().cast_ray(previous.position + chest, body_.position + chest));
      ASSERT_GE(get_height_m(), 10);
      if (previous.vertical_speed != 0 && body_.vertical_speed != 0) {
        ASSERT_LT(body_.vertical_speed, previous.vertical_speed);
      }
      if (body_.vertical_speed != 0) continue;
      // At rest, a surface crosses a box that is slightly larger than the body.
      std::vector<level::Triangle> faces;
      level::append_box_triangles({body_.position - make_position(0.3, 0.3, 0.15),
                                   body_.position + make_position(0.3, 0.3, 1.95)},
                                  faces);
      const auto has_crossing_edge = [](const level::Triangle& first,
                                        const level::Triangle& second) {
        return level::intersect_triangle(second, first[0], first[1]) ||
               level::intersect_triangle(second, first[1], first[2]) ||
               level::intersect_triangle(second, first[2], first[0]);
      };
      ASSERT_TRUE(std::ranges::any_of(triangles_, [&](const level::Triangle& triangle) {
        return std::ranges::any_of(faces, [&](const level::Triangle& face) {
          return has_crossing_edge(face, triangle) || has_crossing_edge(triangle, face);
        });
      }));
    }
  }
  EXPECT_GT(total_distance_m, 40 * 100);
}

TEST_F(CapsuleControllerTest, DenseColumnCostsLittleAndStopsTheBody) {
  constexpr int segment_count = 400;
  const auto get_vertex = [](int column, int row) {
    const double angle = 6.283185307 * column / segment_count;
    const double z_m = 2.5 * row / segment_count;
    const double radius_m = 0.5 + 0.02 * std::sin(9 * z_m);
    return make_position(radius_m * std::cos(angle), radius_m * std::sin(angle), z_m);
  };
  for (int column = 0; column < segment_count; ++column) {
    for (int row = 0; row < segment_count; ++row) {
      const Vector3 first = get_vertex(column, row);
      const Vector3 last = get_vertex(column + 1, row + 1);
      triangles_.push_back({first, get_vertex(column + 1, row), last});
      triangles_.push_back({first, last, get_vertex(column, row + 1)});
    }
  }
  body_ = {make_position(-0.8, 0, 0)};
  const LocalGeometry geometry = get_geometry();
  const Body body = step_body(geometry, body_, {make_position(0.4, 0, 0)}, step_duration);
  EXPECT_GT(to_meters(get_distance(body.position, {})), 0.76);
  EXPECT_LT(geometry.get_test_count(), triangles_.size() / 10);

  // The ray passes the column, which is inside the ray's bounding box.
  std::size_t test_count = 0;
  EXPECT_FALSE(
      get_mesh().cast_ray(make_position(-1, -3.5, 1.5), make_position(4, 1, 0.2), &test_count));
  EXPECT_LT(test_count, 10U);

  const LocalGeometry limited_geometry(get_mesh(), 0, {}, /*max_test_count=*/10);
  std::ignore = step_body(limited_geometry, body_, {make_position(0.4, 0, 0)}, step_duration);
  EXPECT_TRUE(limited_geometry.has_exceeded_test_count());
  EXPECT_LT(limited_geometry.get_test_count(), 20U);
}

}  // namespace
}  // namespace nimbara::physics
