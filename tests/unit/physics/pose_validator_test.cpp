#include "physics/pose_validator.h"

#include "tests/unit/physics/physics_fixture.h"

namespace nimbara::physics {
namespace {

class PoseValidatorTest : public PhysicsFixture {
 protected:
  void restart_at(Vector3 position) {
    state_ = make_report_state(get_geometry(), limits_, {position});
  }
  void skip_step() { advance_report_state(get_geometry(), limits_, {}, state_); }

  Violation report_position(Vector3 position) {
    skip_step();
    const ReportState previous_state = state_;
    const Violation violation = validate_report(get_geometry(), limits_, position, state_);
    EXPECT_TRUE(violation == Violation::none ? state_.position == position
                                             : state_ == previous_state);
    return violation;
  }

  ReportLimits limits_{max_speed_mps, step_duration};
  ReportState state_{make_position(0, 0, 10), 0, to_quanta(10)};
};

TEST_F(PoseValidatorTest, AcceptsAFreeFallToTheGround) {
  restart_at(make_position(0, 0, 40));
  for (int step = 0; step < 100; ++step) {
    const double time_s = step * to_seconds(step_duration);
    ASSERT_EQ(report_position(make_position(0, 0, std::max(0.0, 40 - 4.905 * time_s * time_s))),
              Violation::none);
  }
}

TEST_F(PoseValidatorTest, CorrectsAtMostOneIn10000HonestReports) {
  for (const int loss_percent : {0, 10}) {
    int report_count = 0;
    int violation_count = 0;
    for (std::uint32_t seed = 1; seed <= 100; ++seed) {
      build_random_level(seed);
      restart_at(body_.position);
      for (int step = 0; step < 500; ++step) {
        take_random_step();
        if (static_cast<int>(random_() % 100) < loss_percent) {
          skip_step();
          continue;
        }
        ++report_count;
        if (report_position(body_.position) == Violation::none) continue;
        ++violation_count;
        body_.position = state_.position;
      }
    }
    EXPECT_LE(violation_count, report_count / 10'000) << loss_percent;
  }
}

TEST_F(PoseValidatorTest, NoRateOfReportsGainsSpeed) {
  add_profile({{-500, 10}, {500, 10}});
  for (int step = 0; step < 100; ++step) skip_step();
  EXPECT_EQ(report_position(make_position(2.5, 0, 10)), Violation::too_fast);
  for (int step = 0; step < 200; ++step)
    report_position(state_.position + make_position(draw_number(0.3, 2), 0, 0));
  EXPECT_NEAR(to_meters(state_.position.x), 10 * max_speed_mps, 2.5);
}

TEST_F(PoseValidatorTest, HoveringEndsWithinOneAndAHalfSeconds) {
  add_profile({{-50, 10}, {50, 10}});
  EXPECT_EQ(report_position(make_position(0, 0, 11.6)), Violation::too_high);
  for (const double height_m : {10.4, 11.0, 11.5}) {
    ASSERT_EQ(report_position(make_position(0, 0, 10)), Violation::none);
    int step_count = 0;
    while (step_count < 100 && report_position(make_position(0, 0, height_m)) == Violation::none)
      ++step_count;
    EXPECT_LE(step_count * step_duration, 1500ms);
    EXPECT_LT(state_.max_height, state_.position.z);
    for (int step = 0; step < 100; ++step) skip_step();
  }
  EXPECT_EQ(report_position(make_position(0, 0, 10)), Violation::none);
}

TEST_F(PoseValidatorTest, NoSequenceOfReportsClimbsAWallOrASteepSlope) {
  for (const double top_x_m : {1, 11}) {
    triangles_.clear();
    add_profile({{-50, 10}, {1, 10}, {top_x_m, 30}});
    restart_at(make_position(0, 0, 10));
    for (int step = 0; step < 2'000; ++step) {
      report_position(state_.position +
                      make_position(draw_number(-0.1, 0.3), 0, draw_number(-0.3, 0.6)));
      ASSERT_LT(to_meters(state_.position.z), 11.6);
    }
  }
}

TEST_F(PoseValidatorTest, BodyMayJumpFromTheBedOfADitchButClimbsNoGully) {
  add_profile({{-0.67, 10.8}, {0, 10}, {0.67, 10.8}});
  restart_at(make_position(0, 0, 10.1));
  for (int step = 0; step < 100; ++step) skip_step();
  EXPECT_EQ(report_position(make_position(0, 0, 11.1)), Violation::none);

  // The crease of the two slopes rises by 60° toward the north.
  for (const double x_m : {-20.0, -5.0, 0.0}) {
    triangles_.clear();
    add_profile({{-50, 10}, {50, 10}});
    for (const Vector3 bank : {make_position(x_m, 0, 40), make_position(10, 0, 40)})
      triangles_.push_back({make_position(0, 0, 10), make_position(0, 17, 40), bank});
    restart_at(make_position(0.02, -0.5, 10));
    for (int step = 0; step < 2'000; ++step) {
      const Vector3 position = state_.position;
      report_position({to_quanta(draw_number(-0.2, 0.2)),
                       position.y + to_quanta(draw_number(-0.1, 0.3)),
                       position.z + to_quanta(draw_number(-0.3, 0.6))});
      ASSERT_LT(to_meters(state_.position.z), 12.1) << x_m;
    }
  }
}

TEST_F(PoseValidatorTest, VehicleJumpsOffAShortRampWhereverItsReportsLie) {
  constexpr double gradient = 0.3;
  limits_.max_speed_mps = 60;
  const auto drive_over_ramp = [&](double ramp_length_m, double speed_mps, double start_x_m) {
    triangles_.clear();
    add_profile({{-50, 10}, {500, 10}});
    add_profile({{0, 10}, {ramp_length_m, 10 + gradient * ramp_length_m}});
    restart_at(make_position(start_x_m, 0, 10));
    for (int step = 1; step < 60; ++step) {
      const double x_m = start_x_m + step * speed_mps * to_seconds(step_duration);
      const double flight_s = std::max(0.0, x_m - ramp_length_m) / speed_mps;
      const Vector3 start = state_.position;
      const Vector3 position =
          make_position(x_m, 0, 10 + std::max(0.0, gradient * x_m - 4.905 * flight_s * flight_s));
      if (validate_report(get_geometry(), limits_, position, state_, /*is_vehicle=*/true) !=
          Violation::none)
        return false;
      advance_report_state(get_geometry(), limits_, position - start, state_);
    }
    return true;
  };
  for (int index = 0; index < 30; ++index) {
    const double start_x_m = -10 + 0.1 * index;
    for (const double speed_mps : {20, 40, 58}) {
      for (const double ramp_length_m : {1.2, 2.0, 3.0})
        EXPECT_TRUE(drive_over_ramp(ramp_length_m, speed_mps, start_x_m))
            << ramp_length_m << " m at " << speed_mps << " m/s from " << start_x_m;
    }
    EXPECT_FALSE(drive_over_ramp(0.2, 58, start_x_m)) << start_x_m;
  }
}

TEST_F(PoseValidatorTest, VehicleJumpsFromGroundThatItTouchesBetweenTwoReports) {
  limits_.max_speed_mps = 60;
  add_profile({{-50, 10}, {50, 10}});
  add_box(make_position(1, -5, 10), make_position(2, 5, 12));
  state_ = {make_position(0, 0, 12.2), to_quanta(18), to_quanta(12.2), to_quanta(5)};
  EXPECT_EQ(validate_report(get_geometry(), limits_, make_position(3, 0, 12.3), state_,
                            /*is_vehicle=*/true),
            Violation::none);
}

TEST_F(PoseValidatorTest, VehicleRoundsAPillarOfStackedBlocksButDoesNotClimbIt) {
  limits_.max_speed_mps = 60;
  add_profile({{-50, 10}, {50, 10}});
  for (int z_m = 10; z_m < 30; ++z_m)
    add_box(make_position(0, 0, z_m), make_position(1, 1, z_m + 1));
  restart_at(make_position(0.64, 1.25, 10));
  const auto report_vehicle = [&](Vector3 position) {
    skip_step();
    return validate_report(get_geometry(), limits_, position, state_, /*is_vehicle=*/true);
  };
  EXPECT_EQ(report_vehicle(make_position(-0.21, -0.17, 10)), Violation::none);
  for (int step = 0; step < 2'000; ++step) {
    report_vehicle({to_quanta(draw_number(-1, 2)), to_quanta(draw_number(-1, 2)),
                    state_.position.z + to_quanta(draw_number(-0.3, 0.6))});
    ASSERT_LT(to_meters(state_.position.z), 11.6);
  }
}

TEST_F(PoseValidatorTest, ReportMayCutACornerButPassesNoPillar) {
  add_profile({{-50, 10}, {50, 10}});
  add_box(make_position(0, 0, 10), make_position(1, 1, 15));
  restart_at(make_position(0.25, -0.25, 10.9));
  EXPECT_EQ(report_position(make_position(-0.5, 0.35, 10.9)), Violation::none);
  EXPECT_EQ(report_position(make_position(1.3, 0.35, 10.9)), Violation::obstructed);
}

TEST_F(PoseValidatorTest, NeitherReportsNorMovesPushTheAxisIntoAWall) {
  add_profile({{-50, 10}, {0, 10}, {0, 20}});
  restart_at(make_position(-0.5, 0, 10));
  ASSERT_EQ(report_position(make_position(-0.1, 0, 10)), Violation::none);
  EXPECT_EQ(report_position(make_position(-0.05, 0, 10)), Violation::obstructed);
  const Body body =
      step_body(get_geometry(), {state_.position}, {make_position(0.07, 0, 0)}, step_duration);
  EXPECT_LE(body.position.x, state_.position.x);
}

TEST_F(PoseValidatorTest, BodyThatATeleportHasPutBesideAWallPassesNoFloor) {
  add_profile({{-50, 10}, {0, 10}, {0, 20}});
  for (const double depth_m : {0.3, 0.57, 0.76, 0.9, 1.2}) {
    restart_at(make_position(-0.05, 0, 10));
    EXPECT_EQ(report_position(make_position(-0.05, 0, 10 - depth_m)), Violation::obstructed);
  }
  EXPECT_EQ(report_position(make_position(-0.3, 0, 10)), Violation::none);
}

TEST_F(PoseValidatorTest, NoSequenceOfReportsLeavesAClosedRoom) {
  const level::Bounds room{make_position(-2, -2, 10), make_position(2, 2, 12.2)};
  add_box(room.min, room.max);
  add_profile({{-50, 10}, {50, 10}});
  add_profile({{-50, 8}, {50, 8}});
  int adopted_count = 0;
  for (int cheat_count = 0; cheat_count < 10'000;) {
    const double scale_m = draw_number(0, 2);
    const Vector3 position = state_.position + Vector3{to_quanta(draw_number(-scale_m, scale_m)),
                                                       to_quanta(draw_number(-scale_m, scale_m)),
                                                       to_quanta(draw_number(-scale_m, scale_m))};
    const Vector3 knee = position + make_position(0, 0, 0.5);
    const bool is_cheat = !room.overlaps({knee, knee});
    const bool is_adopted = report_position(position) == Violation::none;
    ASSERT_FALSE(is_cheat && is_adopted);
    cheat_count += is_cheat;
    adopted_count += is_adopted;
  }
  EXPECT_GT(adopted_count, 5'000);
}

// The roof meets the floor at both ends, and a wall of stacked blocks with a slit divides the room.
TEST_F(PoseValidatorTest, NoMixOfMovesAndReportsLeavesARoomUnderASlopingRoof) {
  for (std::uint32_t seed = 1; seed <= 20; ++seed) {
    random_.seed(seed);
    const double slope = draw_number(0.1, 0.8);
    const double half_width_m = 4 / slope;
    triangles_.clear();
    add_profile({{-50, 10}, {50, 10}});
    add_profile({{-half_width_m, 10}, {0, 14}, {half_width_m, 10}});
    for (const double z_m : {10, 11, 12, 13}) {
      add_box(make_position(-50, 1, z_m), make_position(-0.02, 1.5, z_m + 1));
      add_box(make_position(0.02, 1, z_m), make_position(50, 1.5, z_m + 1));
    }
    add_box(make_position(-50, -2, 10), make_position(50, -1, 14));
    restart_at(make_position(0, 0, 10));
    const double side = seed % 2 == 0 ? 1 : -1;
    double max_distance_m = 0;
    for (int step = 0; step < 1'500; ++step) {
      const Vector3 offset =
          make_position(side * draw_number(-0.05, 0.15), draw_number(-0.1, 0.1), 0);
      if (step / 25 % 2 == 0) {
        report_position(state_.position + offset + make_position(0, 0, draw_number(-0.5, 0.9)));
      } else {
        restart_at(step_body(get_geometry(), {state_.position}, {offset}, step_duration).position);
      }
      const double distance_m = std::abs(to_meters(state_.position.x));
      max_distance_m = std::max(max_distance_m, distance_m);
      ASSERT_LT(to_meters(state_.position.z) + 1, 14 - slope * distance_m) << "seed " << seed;
      ASSERT_LT(std::abs(to_meters(state_.position.y)), 1) << "seed " << seed;
    }
    EXPECT_GT(max_distance_m, 2.2 / slope) << "seed " << seed << " never got under the low roof";
  }
}

}  // namespace
}  // namespace nimbara::physics
