#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

class PoseReportTest : public NodeFixture {
 protected:
  // Reports positions ahead of the character for 1 s, and returns the distance that it covers.
  double run_east(ObjectId character, Duration interval, double lead_m) {
    const double start_x_m = get_x_m(character);
    for (Duration time{}; time < 1s; time += interval) {
      report_pose(character, make_pose(get_x_m(character) + lead_m, 100));
      cluster_.run_for(interval);
    }
    return get_x_m(character) - start_x_m;
  }
};

TEST_F(PoseReportTest, ReachableReportIsAdoptedExactly) {
  definition_.set_flight_ceiling_m(1);
  const ObjectId player = add_character(100, 100);
  start_cluster();
  for (int step = 1; step <= 10; ++step) {
    const Pose pose = make_pose(100 + 0.31 * step, 100, 0.07 * step);
    report_pose(player, pose);
    ASSERT_TRUE(cluster_.run_until(
        [&] { return get_object(player).last_move_sequence == last_move_sequence_; }, 1s));
    EXPECT_EQ(get_object(player).pose.position, pose.position);
  }
  cluster_.run_for(200ms);
  EXPECT_EQ(get_object(player).pose, make_pose(103.1, 100, 0.7));
}

TEST_F(PoseReportTest, NeitherIdlingNorFasterReportsGainSpeed) {
  const ObjectId player = add_character(100, 100);
  const ObjectId car = add_object(game::make_player_vehicle({}, make_pose(110, 100)));
  start_cluster();
  cluster_.run_for(10s);
  EXPECT_NEAR(run_east(player, 1ms, 15), 7.8, 0.21);
  ASSERT_EQ(run_action(player, make_action(car, "mount {}")), proto::RESULT_OK);
  EXPECT_NEAR(run_east(player, 1ms, 100), 58.5, 1.51);
  EXPECT_EQ(get_object(car).pose, get_object(player).pose);
}

TEST_F(PoseReportTest, NoMoveClimbsAboveTheFlightCeiling) {
  definition_.set_flight_ceiling_m(1.5);
  game::add_building(definition_, make_pose(104, 90), make_pose(105, 110, 2));
  const ObjectId player = add_character(100, 100);
  start_cluster();
  report_pose(player, make_pose(108, 100, 9));
  cluster_.run_for(2s);
  send_move(player, {4000, 0, 4000});
  cluster_.run_for(2s);
  EXPECT_EQ(get_object(player).pose.position,
            make_pose(104, 100, 1.5).position - (Vector3{1, 0, 0}));
}

TEST_F(PoseReportTest, ByDefaultAMoveOnlyDescends) {
  const ObjectId player = add_character(100, 100);
  start_cluster();
  ASSERT_EQ(run_action(player, game::make_teleport_action({}, make_pose(100, 100, 5))),
            proto::RESULT_OK);
  for (const auto& [reported_z_m, expected_z_m] : {std::pair{7, 5}, {0, 0}, {3, 0}}) {
    const double x_m = get_x_m(player) + 1;
    report_pose(player, make_pose(x_m, 100, reported_z_m));
    cluster_.run_for(1s);
    EXPECT_EQ(get_object(player).pose, make_pose(x_m, 100, expected_z_m));
  }
}

TEST_F(PoseReportTest, BuildingsAndBoundsClampAReport) {
  game::add_building(definition_, make_pose(5, 90), make_pose(6, 110, 10));
  const ObjectId player = add_character(3, 100);
  start_cluster();
  for (const auto& [reported_x_m, expected_x_m] : {std::pair{9, 5}, std::pair{-4, 0}}) {
    report_pose(player, make_pose(reported_x_m, 100));
    cluster_.run_for(2s);
    EXPECT_NEAR(get_x_m(player), expected_x_m, 0.001);
  }
}

TEST_F(PoseReportTest, DistantReportAndOneOfAnotherInstanceKeepThePosition) {
  const ObjectId player = add_character(100, 100);
  start_cluster();
  for (const Pose& pose : {make_pose(117, 100), Pose{InstanceId{1}, make_pose(101, 100).position},
                           Pose{.position = {INT32_MIN, INT32_MAX, INT32_MIN}}}) {
    report_pose(player, pose);
    cluster_.run_for(200ms);
    EXPECT_EQ(get_object(player).pose, make_pose(100, 100));
    EXPECT_EQ(get_object(player).last_move_sequence, last_move_sequence_);
  }
}

}  // namespace
}  // namespace nimbara::simulation
