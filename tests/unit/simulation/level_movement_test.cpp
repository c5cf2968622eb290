// Moves and pose reports through a node, on a level and under the limits of types.
#include <gtest/gtest-spi.h>

#include "tests/unit/simulation/script_fixture.h"
#include "tools/world/generated_level.h"

namespace nimbara::simulation {
namespace {

constexpr Duration step_duration = 50ms;

class LevelMovementTest : public ScriptFixture {
 protected:
  // Eastwards from alice_ at x = 485 m: a street, a ramp from 490 m across the partitions' border,
  // a deck at z = 4 m from 510 m, and a wall at 530 m. West of 480 m is a pit that is 30 m deep.
  void start_on_level(const std::string& content_text = "") {
    std::vector<level::Triangle> triangles;
    const auto add_box = [&](const Pose& min, const Pose& max) {
      level::append_box_triangles({min.position, max.position}, triangles);
    };
    add_box(make_pose(480, 0, -30), make_pose(1'000, 200, 0));
    add_box(make_pose(510, 90, 3.8), make_pose(560, 110, 4));
    add_box(make_pose(530, 90, 4), make_pose(530.1, 110, 12));
    triangles.push_back({make_pose(490, 100).position, make_pose(510, 90, 4).position,
                         make_pose(510, 110, 4).position});
    add_level(triangles);
    start_with_content(content_text);
  }

  void start_with_content(const std::string& text) {
    definition_.set_content(script::parse_text<proto::Content>(text).SerializeAsString());
    start_cluster();
    cluster_.run_for(500ms);
  }

  [[nodiscard]] double get_z_m(ObjectId id) const {
    return to_meters(get_object(id).pose.position.z);
  }

  void move_for(Duration duration, Vector3 velocity_mm_per_s) {
    send_move(alice_, velocity_mm_per_s);
    cluster_.run_for(duration);
    send_move(alice_, {});
    cluster_.run_for(2 * step_duration);
  }

  // Returns whether the step that takes the report adopts it.
  bool try_report(double x_m, double z_m) {
    report_pose(alice_, make_pose(x_m, 100, z_m));
    EXPECT_TRUE(cluster_.run_until(
        [&] { return get_object(alice_).last_move_sequence == last_move_sequence_; }, 1s));
    return get_object(alice_).pose.position == make_pose(x_m, 100, z_m).position;
  }

  // Returns once the nodes have the definition. Without triangles, it removes the level.
  void replace_level(const std::vector<level::Triangle>& triangles) {
    proto::CreateWorld world;
    if (!triangles.empty()) bench::add_level(triangles, world);
    for (const std::string& chunk : world.asset_chunks()) {
      proto::Record record;
      record.mutable_store_chunk()->set_data(chunk);
      run_on_leader([record](FakeLeader& leader) { leader.propose(record); });
    }
    proto::WorldDefinition definition = definition_;
    definition.set_version(definition.version() + 1);
    *definition.mutable_levels() = world.definition().levels();
    install_definition(definition);
  }

  static std::vector<level::Triangle> make_boxes(const std::vector<std::pair<Pose, Pose>>& boxes) {
    std::vector<level::Triangle> triangles;
    for (const auto& [min, max] : boxes)
      level::append_box_triangles({min.position, max.position}, triangles);
    return triangles;
  }

  void teleport_alice(double x_m, double z_m) {
    ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(x_m, 100, z_m))),
              proto::RESULT_OK);
  }

  ObjectId add_car(double z_m = 0) {
    proto::Object car = game::make_player_vehicle({}, make_pose(485, 100, z_m));
    car.mutable_data()->set_public_state(
        script::parse_text<proto::PublicState>("type_name: 'car' seat_count: 2")
            .SerializeAsString());
    return add_object(car);
  }
};

TEST_F(LevelMovementTest, VehicleFallsToTheStreetClimbsTheRampAndStopsAtTheWall) {
  const ObjectId car = add_car(/*z_m=*/5);
  start_on_level();
  cluster_.run_for(1s);
  EXPECT_EQ(get_object(car).pose, make_pose(485, 100));
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  move_for(2s, {60'000, 0, 60'000});
  EXPECT_NEAR(get_x_m(car), 529.75, 0.01);
  EXPECT_EQ(get_z_m(car), 4);
  EXPECT_EQ(get_object(alice_).pose.position, get_object(car).pose.position);
}

TEST_F(LevelMovementTest, RepeatedMoveJumpsOnce) {
  start_on_level();
  double max_z_m = 0;
  for (int step = 0; step < 30; ++step) {
    last_move_sequence_ = 0;
    send_move(alice_, {}, /*is_jump=*/true);
    cluster_.run_for(step_duration);
    max_z_m = std::max(max_z_m, get_z_m(alice_));
  }
  EXPECT_NEAR(max_z_m, 1.03, 0.02);
  EXPECT_EQ(get_z_m(alice_), 0);
}

TEST_F(LevelMovementTest, WalkerFallsBelowZeroAndCanBeTeleportedThere) {
  start_on_level();
  move_for(4s, {-5'000, 0, 0});
  EXPECT_EQ(get_z_m(alice_), -30);
  EXPECT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(100, 100, -30))),
            proto::RESULT_OK);
  EXPECT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(100, 100, -31))),
            proto::RESULT_OUT_OF_RANGE);
}

TEST_F(LevelMovementTest, ReportedFallIsAdoptedAndCompletesWhenTheReportsStop) {
  start_on_level();
  for (int step = 0; step < 50; ++step) {
    const double fall_s = std::max(0, step - 20) / 20.0;
    ASSERT_TRUE(try_report(485 - step / 4.0, -4.905 * fall_s * fall_s)) << step;
  }
  cluster_.run_for(3s);
  EXPECT_EQ(get_z_m(alice_), -30);
}

TEST_F(LevelMovementTest, HoveringReportsFallAndReachTheScriptOncePerSecond) {
  start_on_level(R"(scripts { name: 'main.lua' source:
      'nimbara.on_movement_violation(function(player, violation) '
      '  nimbara.emit_event(violation.reason .. "_" .. math.floor(violation.position.z)) end)' })");
  for (int step = 0; step < 20; ++step) ASSERT_TRUE(try_report(485 - step / 4.0, 0));
  for (int step = 0; step < 80; ++step) try_report(479, 1);
  EXPECT_NEAR(get_z_m(alice_), -30, 0.31);
  EXPECT_THAT(
      collect_event_names(),
      testing::Contains("too_high_1").Times(testing::AllOf(testing::Ge(3), testing::Le(5))));
}

TEST_F(LevelMovementTest, BodyJustAboveTheGroundSettlesAndThenWritesNothing) {
  start_on_level();
  ASSERT_TRUE(try_report(485, 0.25));
  cluster_.run_for(2500ms);
  EXPECT_EQ(get_object(alice_).pose, make_pose(485, 100));
  EXPECT_EQ(get_object(alice_).motion_state.counters >> 14U, 0U);
}

TEST_F(LevelMovementTest, ReportsFromBeforeATeleportAreNoViolation) {
  start_on_level();
  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(520, 100, 4))),
            proto::RESULT_OK);
  for (int step = 0; step < 10; ++step) EXPECT_FALSE(try_report(485, 0));
  EXPECT_THAT(collect_event_names(), testing::IsEmpty());
}

TEST_F(LevelMovementTest, AlternatingMovesAndReportsGainsNoSpeed) {
  start_on_level();
  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(600, 100))),
            proto::RESULT_OK);
  const Instant start_time = leader_host_.get_time();
  for (int index = 0; index < 50; ++index) {
    try_report(get_x_m(alice_) + 2, 0);
    send_move(alice_, {8'000, 0, 0});
    cluster_.run_for(step_duration);
  }
  EXPECT_NEAR(get_x_m(alice_) - 600, 8 * to_seconds(leader_host_.get_time() - start_time), 2.5);
}

TEST_F(LevelMovementTest, ReportedVehicleJumpsOffTheRampWithItsClimbRate) {
  const ObjectId car = add_car();
  start_on_level();
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  for (int step = 0; step < 18; ++step) {
    const double x_m = 485 + 2.5 * step;
    const double flight_s = std::max(0.0, x_m - 510) / 50;
    ASSERT_TRUE(try_report(x_m, std::max(0.0, x_m - 490) / 5 - 4.905 * flight_s * flight_s)) << x_m;
  }
  EXPECT_GT(get_z_m(car), 6.8);
}

TEST_F(LevelMovementTest, GrappledCharacterDoesNotPassAWallAheadOfItsCarrier) {
  const ObjectId carol = add_character(488, 100);
  start_on_level();
  ASSERT_EQ(run_action(alice_, make_action(carol, "grapple {}")), proto::RESULT_OK);
  for (int count = 0; count < 2; ++count) move_for(4s, {8'000, 0, 0});
  EXPECT_NEAR(get_x_m(carol), 529.75, 0.01);
}

TEST_F(LevelMovementTest, TrailerThatIsDetachedInsideTheRampMovesToItsVehicle) {
  const ObjectId car = add_car();
  const ObjectId trailer = add_object(game::make_container({}, make_pose(494, 100)));
  start_on_level();
  ASSERT_EQ(run_action(alice_, game::make_attach_action(trailer, car)), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_action(trailer, "detach_object {}")), proto::RESULT_OK);
  EXPECT_EQ(get_object(trailer).pose, get_object(car).pose);
}

TEST_F(LevelMovementTest, NeitherLoginsNorGrapplesSlowAFall) {
  const ObjectId carol = add_character(486, 100);
  start_on_level();
  for (const auto& [id, y_m] : {std::pair{alice_, 100}, {carol, 101}, {bob_, 150}})
    ASSERT_EQ(run_action(id, game::make_teleport_action({}, make_pose(485, y_m, 10))),
              proto::RESULT_OK);
  for (int count = 0; count < 20; ++count) {
    const auto [carrier, target] =
        count % 2 == 0 ? std::pair{alice_, carol} : std::pair{carol, alice_};
    ASSERT_EQ(run_action(carrier, make_action(target, "grapple {}")), proto::RESULT_OK);
    ASSERT_EQ(run_action(carrier, make_action({}, "release {}")), proto::RESULT_OK);
    log_in(bob_);
    for (const ObjectId id : {target, bob_})
      report_pose(id, {.position = get_object(id).pose.position + make_pose(0, 0.25).position});
    cluster_.run_for(2 * step_duration);
  }
  for (const ObjectId id : {alice_, carol, bob_}) EXPECT_LE(get_z_m(id), 0.3) << to_number(id);
}

TEST_F(LevelMovementTest, BodyOnADoorFallsWhenThatOpens) {
  const ObjectId door = add_object(game::make_door({}, make_pose(485, 100)));
  const ObjectId car = add_car(/*z_m=*/4);
  start_on_level();
  cluster_.run_for(2s);
  EXPECT_EQ(get_z_m(car), 3);
  ASSERT_EQ(run_action(alice_, make_action(door, "toggle_door {}")), proto::RESULT_OK);
  cluster_.run_for(2s);
  EXPECT_EQ(get_z_m(car), 0);
}

TEST_F(LevelMovementTest, FallOfAVehicleContinuesAfterALongWaitForDoors) {
  const ObjectId car = add_object(game::make_player_vehicle({}, make_pose(900, 900)));
  start_on_level();
  west_host_.network_delay = {300ms, 300ms};
  take_over_east();
  cluster_.run_for(5s);
  EXPECT_EQ(get_z_m(car), -30);
}

TEST_F(LevelMovementTest, WideDoorAndBuildingBlockMovesAndReportsOnALevel) {
  proto::Object door = game::make_door({}, make_pose(488, 103));
  door.mutable_data()->set_public_state(
      script::parse_text<proto::PublicState>("door_width_mm: 8000").SerializeAsString());
  const ObjectId gate = add_object(door);
  game::add_building(definition_, make_pose(482.5, 90), make_pose(483, 110, 5));
  start_on_level("max_door_width_mm: 8000");
  move_for(1s, {-8'000, 0, 0});
  EXPECT_NEAR(get_x_m(alice_), 483.25, 0.01);
  EXPECT_FALSE(try_report(482, 0));
  move_for(1s, {8'000, 0, 0});
  EXPECT_NEAR(get_x_m(alice_), 487.25, 0.01);
  EXPECT_FALSE(try_report(489, 0));
  ASSERT_EQ(run_action(alice_, make_action(gate, "toggle_door {}")), proto::RESULT_OK);
  EXPECT_TRUE(try_report(489, 0));
}

TEST_F(LevelMovementTest, FlyingVehicleHoversUntilItsDriverLeaves) {
  const ObjectId car = add_car();
  start_on_level(
      "types { name: 'car' kind: KIND_PLAYER_VEHICLE can_fly: true max_speed_mm_per_s: 10000 }");
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  move_for(1s, {0, 0, 60'000});
  cluster_.run_for(3s);
  EXPECT_EQ(get_z_m(car), 10);
  EXPECT_TRUE(try_report(485, 12));
  EXPECT_FALSE(try_report(485, 20));
  ASSERT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_NEAR(get_z_m(car), 0, 0.3);
  EXPECT_EQ(get_z_m(alice_), 0);
}

TEST_F(LevelMovementTest, BodiesStayOnTheFormerFloorWhileADeeperLevelLoads) {
  const ObjectId car = add_car();
  add_level(make_boxes({{make_pose(100, 100), make_pose(110, 110, 5)}}));
  start_with_content("");
  west_host_.background_delay = {2s, 2s};
  replace_level(make_boxes({{make_pose(0, 0, -20), make_pose(1'000, 200, 0)}}));
  move_for(1s, {-2'000, 0, 0});
  EXPECT_NEAR(get_x_m(alice_), 483, 0.2);
  cluster_.run_for(5s);
  EXPECT_EQ(get_z_m(alice_), 0);
  EXPECT_EQ(get_z_m(car), 0);
}

TEST_F(LevelMovementTest, NpcThatRisesToTheFloorStepsOncePerSlot) {
  proto::Route route;
  route.set_speed_mm_per_s(2'000);
  *route.add_waypoints() = to_proto(make_pose(100, 190, -30).position);
  const ObjectId npc =
      add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(100, 100, -30), route));
  start_on_level();
  ASSERT_EQ(get_z_m(npc), -30);

  replace_level({});
  cluster_.run_for(2s);

  EXPECT_EQ(get_z_m(npc), 0);
  EXPECT_THAT(get_leader().get_rejections(), testing::IsEmpty());
}

// Each teleport names a position on the new level. The first one is also a handoff.
TEST_F(LevelMovementTest, BodyThatArrivesDuringALoadWaitsForTheLevel) {
  start_on_level();
  east_host_.background_delay = {2s, 2s};
  replace_level(make_boxes({{make_pose(0, 0, 7), make_pose(1'000, 200, 8)}}));
  teleport_alice(700, 8);
  cluster_.run_for(5s);
  EXPECT_EQ(get_z_m(alice_), 8);

  east_host_.background_delay = {2s, 2s};
  replace_level(make_boxes({{make_pose(0, 0, 17), make_pose(1'000, 200, 18)}}));
  teleport_alice(710, 19);
  cluster_.run_for(5s);
  EXPECT_EQ(get_z_m(alice_), 18);
}

TEST_F(LevelMovementTest, RaisedFloorLiftsTheBodiesBelowIt) {
  const ObjectId car = add_car(/*z_m=*/-30);
  start_on_level();
  teleport_alice(470, -30);
  replace_level(make_boxes({{make_pose(0, 0, -0.4), make_pose(1'000, 200, -0.3)}}));
  move_for(1s, {-2'000, 0, 0});
  EXPECT_NEAR(get_x_m(alice_), 468, 0.2);
  EXPECT_NEAR(get_z_m(alice_), -0.3, 0.01);
  EXPECT_NEAR(get_z_m(car), -0.3, 0.01);

  replace_level({});
  cluster_.run_for(500ms);
  EXPECT_EQ(get_z_m(alice_), 0);
  EXPECT_EQ(get_z_m(car), 0);
}

TEST_F(LevelMovementTest, PlayerWhoArrivesBelowARaisedFloorRisesToIt) {
  start_on_level();
  teleport_alice(470, -30);
  west_host_.background_delay = {1'000s, 1'000s};
  replace_level(make_boxes({{make_pose(0, 0, -1), make_pose(1'000, 200, 0)}}));
  cluster_.run_for(1s);
  install_map({{east_partition, get_session("east")}}, get_session("west"));
  cluster_.run_for(1s);
  EXPECT_NEAR(get_z_m(alice_), -1, 0.01);
}

TEST_F(LevelMovementTest, ReportFromBeforeATeleportOrAMountMovesNothing) {
  const ObjectId car = add_car();
  start_on_level();
  const auto report_with_count = [&](double x_m, std::uint32_t reposition_count) {
    proto::Input input = make_input(alice_);
    input.mutable_move()->set_sequence(++last_move_sequence_);
    *input.mutable_move()->mutable_position() = to_proto(make_pose(x_m, 100).position);
    input.mutable_move()->set_reposition_count(reposition_count);
    send_input(input);
    cluster_.run_for(500ms);
    EXPECT_EQ(get_object(alice_).last_move_sequence, last_move_sequence_);
    return get_x_m(alice_);
  };
  teleport_alice(483, 0);
  EXPECT_EQ(report_with_count(485, 0), 483);
  EXPECT_EQ(report_with_count(482, 1), 482);
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  EXPECT_EQ(report_with_count(482, 1), 485);
  teleport_alice(700, 0);
  EXPECT_EQ(report_with_count(690, 2), 700);
  EXPECT_EQ(report_with_count(690, 3), 690);
}

TEST_F(LevelMovementTest, PlayersAtOnePositionWhoCarryEachOtherFallAsFastAsOneAlone) {
  start_on_level();
  // Every step has a report of the member that steers.
  const auto report_own_poses = [&] {
    for (const ObjectId id : {bob_, alice_}) report_pose(id, get_object(id).pose);
  };
  for (const ObjectId id : {alice_, bob_})
    ASSERT_EQ(run_action(id, game::make_teleport_action({}, make_pose(480.5, 100))),
              proto::RESULT_OK);
  cluster_.run_for(500ms);
  for (const ObjectId id : {alice_, bob_}) report_pose(id, make_pose(478.5, 100));
  cluster_.run_for(2 * step_duration);
  const Instant start_time = leader_host_.get_time();
  for (int count = 0; leader_host_.get_time() < start_time + 2500ms; ++count) {
    const auto [carrier, target] =
        count % 2 == 0 ? std::pair{alice_, bob_} : std::pair{bob_, alice_};
    report_own_poses();
    ASSERT_EQ(run_action(carrier, make_action(target, "grapple {}")), proto::RESULT_OK);
    report_own_poses();
    cluster_.run_for(step_duration);
    report_own_poses();
    ASSERT_EQ(run_action(carrier, make_action({}, "release {}")), proto::RESULT_OK);
  }
  for (const ObjectId id : {alice_, bob_}) EXPECT_LT(get_z_m(id), -4.9 * 2 * 2);
}

TEST_F(LevelMovementTest, PlayersWhoPullEachOtherGainNoSpeed) {
  start_on_level();
  for (const bool moves_while_carrying : {false, true}) {
    for (const ObjectId id : {alice_, bob_})
      ASSERT_EQ(run_action(id, game::make_teleport_action({}, make_pose(600, 100))),
                proto::RESULT_OK);
    const Instant start_time = leader_host_.get_time();
    for (int count = 0; count < 40; ++count) {
      const auto [leader, follower] =
          count % 2 == 0 ? std::pair{alice_, bob_} : std::pair{bob_, alice_};
      if (!moves_while_carrying) report_pose(leader, make_pose(get_x_m(leader) + 2.3, 100));
      cluster_.run_for(moves_while_carrying ? 0ms : 2 * step_duration);
      ASSERT_EQ(run_action(leader, make_action(follower, "grapple {}")), proto::RESULT_OK);
      if (moves_while_carrying) report_pose(leader, make_pose(get_x_m(leader) + 2.3, 100));
      cluster_.run_for(moves_while_carrying ? 2 * step_duration : 0ms);
      ASSERT_EQ(run_action(leader, make_action({}, "release {}")), proto::RESULT_OK);
    }
    const double max_distance_m = 8 * to_seconds(leader_host_.get_time() - start_time) + 2.5;
    EXPECT_LE(get_x_m(alice_) - 600, max_distance_m);
    EXPECT_GT(get_x_m(alice_) - 600, max_distance_m / 3);
  }
}

TEST_F(LevelMovementTest, MomentumIsWithinTheSpeedLimitOfTheVehicle) {
  const ObjectId car = add_car();
  start_on_level("types { name: 'car' kind: KIND_PLAYER_VEHICLE max_speed_mm_per_s: 10000 }");
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  teleport_alice(600, 0);
  cluster_.run_for(500ms);
  ASSERT_TRUE(try_report(602.9, 0));
  ASSERT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_NEAR(get_x_m(alice_), 602.9 + 2 * 10, 0.6);
}

TEST_F(LevelMovementTest, KnownDefectStepWithoutAReportDropsTheMomentum) {
  const ObjectId car = add_car();
  start_on_level();
  const auto measure_glide_m = [&](Duration pause) {
    teleport_alice(600, 0);
    EXPECT_EQ(run_action(alice_, game::make_teleport_action(car, make_pose(600, 100))),
              proto::RESULT_OK);
    EXPECT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
    cluster_.run_for(500ms);
    for (int step = 1; step <= 10; ++step) EXPECT_TRUE(try_report(600 + 1.5 * step, 0));
    cluster_.run_for(pause);
    EXPECT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);
    cluster_.run_for(3s);
    return get_x_m(alice_) - 615;
  };
  EXPECT_GT(measure_glide_m(0ms), 30);
  const double distance_m = measure_glide_m(120ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(distance_m, 30), "distance_m");
}

TEST_F(LevelMovementTest, KnownDefectRampJumpIsRefused64MetersAboveTheRamp) {
  const ObjectId car = add_car();
  auto triangles = make_boxes({{make_pose(480, 0, -30), make_pose(1'000, 200, 0)}});
  triangles.push_back({make_pose(630, 100).position, make_pose(660, 90, 29).position,
                       make_pose(660, 110, 29).position});
  add_level(triangles);
  start_with_content("");
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  const auto can_reach_apex = [&](double speed_mps) {
    teleport_alice(600, 0);
    cluster_.run_for(1s);
    const double climb_mps = speed_mps * 29 / 30;
    for (int step = 1;; ++step) {
      const double x_m = 600 + speed_mps * to_seconds(step * step_duration);
      const double flight_s = std::max(0.0, (x_m - 660) / speed_mps);
      if (flight_s > climb_mps / 9.81) return true;
      if (!try_report(x_m, std::max(0.0, (x_m - 630) * 29 / 30 - 9.81 / 2 * flight_s * flight_s)))
        return false;
    }
  };
  EXPECT_TRUE(can_reach_apex(25));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(can_reach_apex(45)), "can_reach_apex");
}

TEST_F(LevelMovementTest, SlowCharacterKeepsItsMomentum) {
  const ObjectId car = add_car();
  start_with_content(
      "types { name: 'character' kind: KIND_PLAYER_CHARACTER max_speed_mm_per_s: 3000 }");
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  send_move(alice_, {-7'500, 0, 0});
  cluster_.run_for(500ms);
  ASSERT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_NEAR(get_x_m(car) - get_x_m(alice_), 2 * 7.5, 0.5);
}

TEST_F(LevelMovementTest, GrappleMovesOnlyItsTarget) {
  const ObjectId carol = add_character(486, 100);
  const ObjectId bar = add_object(game::make_container({}, make_pose(483, 100)));
  start_on_level(R"(scripts { name: 'main.lua' source:
      'nimbara.define_action("sit", function(player, _, bar) nimbara.couple(player, bar) end)' })");
  ASSERT_EQ(run_action(alice_, make_action(bar, "script { name: 'sit' }")), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_action(carol, "grapple {}")), proto::RESULT_OK);
  EXPECT_EQ(get_x_m(bar), 483);
  EXPECT_EQ(get_x_m(carol), 485);
}

TEST_F(LevelMovementTest, RiderOfATrailerLeavesItNeitherInsideTheRampNorAtADoor) {
  const ObjectId trailer = add_car();
  const ObjectId truck = add_object(game::make_player_vehicle({}, make_pose(482, 100)));
  add_object(game::make_door({}, make_pose(701.5, 100)));
  start_on_level();
  ASSERT_EQ(run_action(alice_, game::make_attach_action(trailer, truck)), proto::RESULT_OK);
  for (const Pose& pose : {make_pose(497, 100, 1.4), make_pose(700, 100), make_pose(698.5, 100)}) {
    ASSERT_EQ(run_action(alice_, game::make_teleport_action(truck, make_pose(482, 100))),
              proto::RESULT_OK);
    teleport_alice(485, 0);
    ASSERT_EQ(run_action(alice_, make_action(trailer, "mount {}")), proto::RESULT_OK);
    ASSERT_EQ(run_action(alice_, game::make_teleport_action(truck, pose)), proto::RESULT_OK);
    cluster_.run_for(1s);
    ASSERT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);
    EXPECT_EQ(get_object(alice_).pose.position, get_object(truck).pose.position);
  }
}

TEST_F(LevelMovementTest, NobodyMountsATrailerWhoseVehicleIsBehindAClosedDoor) {
  const ObjectId trailer = add_car();
  const ObjectId truck = add_object(game::make_player_vehicle({}, make_pose(481, 100)));
  add_object(game::make_door({}, make_pose(483, 100)));
  start_on_level();
  ASSERT_EQ(run_action(alice_, game::make_attach_action(trailer, truck)), proto::RESULT_OK);
  EXPECT_EQ(run_action(alice_, make_action(trailer, "mount {}")), proto::RESULT_OBSTRUCTED);
}

TEST_F(LevelMovementTest, PlayerMountsAVehicleOnWhichADoorHasClosed) {
  const ObjectId car = add_car();
  add_object(game::make_door({}, make_pose(485, 100)));
  start_on_level();
  teleport_alice(481, 0);
  EXPECT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
}

TEST_F(LevelMovementTest, PlayerWhoLeavesAFixedObjectPassesNoDoor) {
  const ObjectId bar = add_object(game::make_container({}, make_pose(481, 100)));
  const ObjectId door = add_object(game::make_door({}, make_pose(483, 100)));
  start_on_level(R"(scripts { name: 'main.lua' source:
      'nimbara.define_action("sit", function(player, _, bar) nimbara.couple(player, bar) end)' })");
  for (const auto& [target, text] : {std::pair{door, "toggle_door {}"},
                                     {bar, "script { name: 'sit' }"},
                                     {door, "toggle_door {}"},
                                     {alice_, "detach_object {}"}})
    ASSERT_EQ(run_action(alice_, make_action(target, text)), proto::RESULT_OK) << text;
  EXPECT_EQ(get_x_m(alice_), 485);
}

TEST_F(LevelMovementTest, PlayerCarriesAnNpcWithoutHealth) {
  const ObjectId npc =
      add_object(game::make_npc(proto::KIND_NPC_PEDESTRIAN, {}, make_pose(484, 100), {}));
  start_with_script(R"(nimbara.define_action("pick_up", function(player, _, npc)
    nimbara.change_health(npc, -100)
    nimbara.couple(npc, player)
  end))");
  ASSERT_EQ(run_action(alice_, make_action(npc, "script { name: 'pick_up' }")), proto::RESULT_OK);
  move_for(1s, {-5'000, 0, 0});
  EXPECT_NEAR(get_x_m(npc), 479, 0.3);
}

TEST_F(LevelMovementTest, HoveringVehicleFallsWhenItsDriverIsIncapacitated) {
  const ObjectId car = add_car();
  start_on_level(R"(types { name: 'car' kind: KIND_PLAYER_VEHICLE can_fly: true }
      scripts { name: 'main.lua' source:
      'nimbara.define_action("faint", function(player) nimbara.change_health(player, -100) end)' })");
  ASSERT_EQ(run_action(alice_, make_action(car, "mount {}")), proto::RESULT_OK);
  move_for(1s, {0, 0, 10'000});
  cluster_.run_for(3s);
  ASSERT_EQ(get_z_m(car), 10);
  ASSERT_EQ(run_action(alice_, make_action({}, "script { name: 'faint' }")), proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_EQ(get_z_m(car), 0);
}

TEST_F(LevelMovementTest, RefusalsWithinOneSecondAreOneViolation) {
  start_on_level();
  for (std::size_t round = 1; round <= 20; ++round) {
    for (int step = 0; step < 19; ++step) ASSERT_FALSE(try_report(400, 0));
    cluster_.run_for(2'100ms);
    ASSERT_EQ(collect_event_names().size(), round);
  }
}

TEST_F(LevelMovementTest, DilationExcusesNoViolation) {
  start_on_level();
  ASSERT_EQ(run_action(alice_, make_action({}, "set_script_cost { cost_us: 1000000 }")),
            proto::RESULT_OK);
  for (int step = 0; step < 40; ++step) EXPECT_FALSE(try_report(400, 0));
  EXPECT_THAT(collect_event_names(), testing::Contains("movement_violation"));
}

TEST_F(LevelMovementTest, ReportThatHasRunAheadDuringATakeoverIsNoViolation) {
  start_on_level();
  teleport_alice(600, 0);
  cluster_.run_for(3s);
  ASSERT_TRUE(try_report(601, 0));
  take_over_east();
  cluster_.run_for(5s);
  for (int step = 0; step < 10; ++step) EXPECT_FALSE(try_report(640, 0));
  EXPECT_THAT(collect_event_names(), testing::IsEmpty());
  for (int step = 0; step < 40; ++step) EXPECT_FALSE(try_report(640, 0));
  EXPECT_THAT(collect_event_names(), testing::Contains("movement_violation"));
}

TEST_F(LevelMovementTest, TypeSetsSpeedAndFlightWithoutALevel) {
  start_with_content(
      "types { name: 'character' kind: KIND_PLAYER_CHARACTER can_fly: true max_speed_mm_per_s: "
      "20000 }");
  move_for(1s, {0, 0, 60'000});
  EXPECT_EQ(get_z_m(alice_), 20);
}

TEST_F(LevelMovementTest, ReportedFallExceedsTheSpeedLimitWithoutALevel) {
  start_cluster();
  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(485, 100, 40))),
            proto::RESULT_OK);
  for (int step = 0; step < 60; ++step)
    ASSERT_TRUE(try_report(485, std::max(0.0, 40 - 4.905 * step * step / 400))) << step;
}

TEST_F(LevelMovementTest, RiderOfADistantTrailerOnFreeGroundStaysThere) {
  const ObjectId trailer = add_car();
  const ObjectId truck = add_object(game::make_player_vehicle({}, make_pose(482, 100)));
  add_level(make_boxes({{make_pose(0, 0, -1), make_pose(1'000, 1'000, 0)},
                        {make_pose(470, 0), make_pose(471, 1'000, 5)},
                        {make_pose(495, 0), make_pose(496, 1'000, 5)}}));
  start_with_content("");
  ASSERT_EQ(run_action(alice_, game::make_teleport_action(truck, make_pose(485, 290))),
            proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_action(trailer, "mount {}")), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, game::make_attach_action(trailer, truck)), proto::RESULT_OK);

  ASSERT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);

  EXPECT_EQ(get_object(alice_).pose.position, make_pose(485, 100).position);
}

TEST_F(LevelMovementTest, RiderOfATrailerStaysThereWhileTheFirstLevelLoads) {
  const ObjectId trailer = add_car();
  const ObjectId truck = add_object(game::make_player_vehicle({}, make_pose(482, 100)));
  start_with_content("");
  ASSERT_EQ(run_action(alice_, game::make_attach_action(trailer, truck)), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_action(trailer, "mount {}")), proto::RESULT_OK);
  west_host_.background_delay = {2s, 2s};
  replace_level(make_boxes({{make_pose(0, 0, -1), make_pose(1'000, 200, 0)}}));

  ASSERT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_OK);

  EXPECT_EQ(get_object(alice_).pose.position, make_pose(485, 100).position);
}

TEST_F(LevelMovementTest, RiderWhoLogsOutInATrailerInsideTheRampStaysAboveIt) {
  const ObjectId trailer = add_car();
  const ObjectId truck = add_object(game::make_player_vehicle({}, make_pose(482, 100)));
  start_on_level();
  ASSERT_EQ(run_action(alice_, game::make_attach_action(trailer, truck)), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_action(trailer, "mount {}")), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, game::make_teleport_action(truck, make_pose(497, 100, 1.4))),
            proto::RESULT_OK);
  cluster_.run_for(1s);
  ASSERT_NE(get_object(alice_).pose.position, get_object(truck).pose.position);
  log_out(alice_);
  EXPECT_EQ(get_object(alice_).pose.position, get_object(truck).pose.position);
}

TEST_F(LevelMovementTest, DriverTowsAnNpcVehicleWithoutHealth) {
  const ObjectId truck = add_car();
  const ObjectId wreck =
      add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(484, 100), {}));
  start_with_script(R"(nimbara.define_action("tow", function(player, _, wreck)
    nimbara.change_health(wreck, -100)
    nimbara.couple(wreck, player.parent)
  end))");
  ASSERT_EQ(run_action(alice_, make_action(truck, "mount {}")), proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, make_action(wreck, "script { name: 'tow' }")), proto::RESULT_OK);
  ASSERT_EQ(game::get_public_state(*get_object(wreck).data).damage(), 100U);
  move_for(1s, {-5'000, 0, 0});
  EXPECT_NEAR(get_x_m(wreck), 479, 0.3);
}

class ParkedVehicleTest : public LevelMovementTest {
 protected:
  // The open door is between alice_ and the truck, to which she is coupled. Bob may drive it.
  void SetUp() override {
    proto::Object truck = game::make_player_vehicle({}, make_pose(481, 100));
    truck.mutable_data()->set_public_state(
        script::parse_text<proto::PublicState>("seat_count: 2").SerializeAsString());
    truck_ = add_object(truck);
    door_ = add_object(game::make_door({}, make_pose(483, 100)));
    driver_ = add_character(481, 101);
    start_on_level(R"(scripts { name: 'main.lua' source:
        'nimbara.define_action("tie", function(player, _, truck) nimbara.couple(player, truck) end)' })");
    toggle_door();
    ASSERT_EQ(run_action(alice_, make_action(truck_, "script { name: 'tie' }")), proto::RESULT_OK);
    ASSERT_EQ(run_action(driver_, make_action(truck_, "mount {}")), proto::RESULT_OK);
  }

  void toggle_door() {
    ASSERT_EQ(run_action(driver_, make_action(door_, "toggle_door {}")), proto::RESULT_OK);
  }

  void drive_north_and_back() {
    for (const std::int32_t speed_mm_per_s : {1'000, -1'000, 0}) {
      send_move(driver_, {0, speed_mm_per_s, 0});
      cluster_.run_for(200ms);
    }
  }

  double detach_alice() {
    EXPECT_EQ(run_action(alice_, make_action(alice_, "detach_object {}")), proto::RESULT_OK);
    return get_x_m(alice_);
  }

  ObjectId truck_{};
  ObjectId door_{};
  ObjectId driver_{};
};

TEST_F(ParkedVehicleTest, UncoupledPlayerPassesNoDoorThatHasClosedSinceTheCoupling) {
  toggle_door();
  EXPECT_EQ(detach_alice(), 485);
}

TEST_F(ParkedVehicleTest, UncoupledPlayerPassesNoDoorThatHasClosedSinceTheLastStop) {
  drive_north_and_back();
  toggle_door();
  EXPECT_EQ(detach_alice(), 485);
}

TEST_F(ParkedVehicleTest, UncoupledPlayerPassesNoDoorAfterAHandoff) {
  toggle_door();
  install_map({{east_partition, get_session("east")}});
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(alice_).partition == east_partition; }, 1s));
  cluster_.run_for(500ms);
  EXPECT_EQ(detach_alice(), 485);
}

TEST_F(ParkedVehicleTest, PlayerWhoWasMovedBehindTheClosedDoorReturnsToTheVehicle) {
  toggle_door();
  drive_north_and_back();
  EXPECT_EQ(detach_alice(), 481);
}

TEST_F(ParkedVehicleTest, PlayerWhoWasTeleportedBehindTheClosedDoorReturnsToTheVehicle) {
  toggle_door();
  ASSERT_EQ(run_action(driver_, game::make_teleport_action(truck_, make_pose(481.5, 100))),
            proto::RESULT_OK);
  EXPECT_EQ(detach_alice(), 481.5);
}

}  // namespace
}  // namespace nimbara::simulation
