#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

class MovementTest : public NodeFixture {
 protected:
  [[nodiscard]] double get_speed_m_per_s(ObjectId id) const {
    return to_meters(get_distance({}, get_object(id).pose.velocity)) * 20;
  }
};

TEST_F(MovementTest, IdlePartitionSendsOneEmptyStepPerSlot) {
  add_object(game::make_door({}, make_pose(10, 10)));
  add_character(20, 20);
  start_cluster();
  const std::size_t first_index = get_leader().get_saved_records().size();
  cluster_.run_for(1s);
  const auto records = std::span(get_leader().get_saved_records()).subspan(first_index);
  EXPECT_EQ(records.size(), 40U);
  for (const FakeLeader::SavedRecord& saved : records) {
    const proto::Batch& batch = saved.record.batch();
    EXPECT_EQ(batch.header().tick(), batch.header().slot());
    EXPECT_EQ(batch.movement(), "");
    EXPECT_EQ(batch.transactions_size(), 0);
  }
}

TEST_F(MovementTest, SpeedIsClampedForWalkingAndDriving) {
  definition_.set_flight_ceiling_m(100);
  const ObjectId player = add_character(100, 100);
  const ObjectId car = add_object(game::make_player_vehicle({}, make_pose(103, 100)));
  start_cluster();
  send_move(player, {2'000'000'000, 0, 2'000'000'000});
  cluster_.run_for(110ms);
  EXPECT_NEAR(get_speed_m_per_s(player), 7.995, 0.005);
  EXPECT_GT(get_object(player).pose.position.z, 0);

  ASSERT_EQ(run_action(player, make_action(car, "mount {}")), proto::RESULT_OK);
  cluster_.run_for(110ms);
  EXPECT_NEAR(get_speed_m_per_s(car), 59.995, 0.005);
  EXPECT_EQ(get_object(player).pose, get_object(car).pose);
}

TEST_F(MovementTest, CharacterStopsAfterTheMoveTimeout) {
  const ObjectId player = add_character(100, 100);
  start_cluster();
  send_move(player, {5000, 0, 0});
  cluster_.run_for(6s);
  EXPECT_EQ(get_x_m(player), 125);
  EXPECT_EQ(get_object(player).pose.velocity, Vector3{});
}

TEST_F(MovementTest, PostureStaysUntilAMoveHasAnother) {
  const ObjectId player = add_character(100, 100);
  start_cluster();
  const Posture aim(-300, 20, "aim");
  proto::Input input = make_input(player);
  for (const auto& [posture, expected] :
       {std::pair{std::optional(aim), aim}, {std::nullopt, aim}, {Posture{}, Posture{}}}) {
    proto::Input::Move& move = *input.mutable_move();
    move.set_sequence(move.sequence() + 1);
    move.clear_posture();
    if (posture) *move.mutable_posture() = to_proto(*posture);
    send_input(input);
    cluster_.run_for(110ms);
    EXPECT_EQ(get_object(player).last_move_sequence, move.sequence());
    EXPECT_EQ(get_object(player).posture, expected);
  }
}

TEST_F(MovementTest, OlderMoveIsIgnoredAndAZeroMoveSavesItsSequence) {
  const ObjectId player = add_character(100, 100);
  start_cluster();
  proto::Input input = make_input(player);
  input.mutable_move()->set_sequence(9);
  send_input(input);
  input.mutable_move()->set_sequence(8);
  input.mutable_move()->mutable_velocity_mm_per_s()->set_x(5000);
  send_input(input);
  cluster_.run_for(200ms);
  EXPECT_EQ(get_object(player).last_move_sequence, 9U);
  EXPECT_EQ(get_x_m(player), 100);
}

TEST_F(MovementTest, BuildingsAndBoundsStopACharacter) {
  game::add_building(definition_, make_pose(104, 0), make_pose(110, 200, 10));
  const ObjectId player = add_character(100, 3);
  start_cluster();
  send_move(player, {4000, -4000, -1000});
  cluster_.run_for(3s);
  EXPECT_EQ(get_object(player).pose.position, (Vector3{to_quanta(104) - 1, 0, 0}));
}

TEST_F(MovementTest, ClosedDoorOfAnotherOwnerStopsAFastVehicleUntilItOpens) {
  const ObjectId driver = add_character(450, 100);
  const ObjectId doorman = add_character(506, 105);
  const ObjectId car = add_object(game::make_player_vehicle({}, make_pose(450, 100)));
  const ObjectId door = add_object(game::make_door({}, make_pose(506, 100)));
  start_cluster();
  ASSERT_EQ(run_action(driver, make_action(car, "mount {}")), proto::RESULT_OK);
  send_move(driver, {60'000, 0, 0});
  cluster_.run_for(2s);
  EXPECT_EQ(get_object(car).pose.position.x, to_quanta(505.5) - 1);
  EXPECT_NE(get_object(car).partition, get_object(door).partition);

  ASSERT_EQ(run_action(doorman, make_action(door, "toggle_door {}")), proto::RESULT_OK);
  cluster_.run_for(200ms);
  EXPECT_GT(get_x_m(car), 510);
}

TEST_F(MovementTest, VehicleStopsWithoutItsDriverWhoKeepsItsMomentumForTwoSeconds) {
  const ObjectId player = add_character(100, 100);
  const ObjectId car = add_object(game::make_player_vehicle({}, make_pose(100, 100)));
  start_cluster();
  ASSERT_EQ(run_action(player, make_action(car, "mount {}")), proto::RESULT_OK);
  send_move(player, {20'000, 0, 0});
  cluster_.run_for(200ms);
  ASSERT_EQ(run_action(player, make_action({}, "dismount {}")), proto::RESULT_OK);
  EXPECT_EQ(get_speed_m_per_s(car), 0);
  EXPECT_EQ(get_speed_m_per_s(player), 20);

  send_move(player, {50'000, 0, 0});
  cluster_.run_for(1800ms);
  EXPECT_EQ(get_speed_m_per_s(player), 20);
  cluster_.run_for(400ms);
  EXPECT_NEAR(get_speed_m_per_s(player), 8, 0.01);
}

TEST_F(MovementTest, GrappledCharacterFollowsAndItsMovesOnlyAdvanceItsSequence) {
  const ObjectId grappler = add_character(100, 100);
  const ObjectId follower = add_character(101, 100);
  start_cluster();
  ASSERT_EQ(run_action(grappler, make_action(follower, "grapple {}")), proto::RESULT_OK);
  send_move(grappler, {2000, 0, 0});
  send_move(follower, {0, 5000, 0});
  cluster_.run_for(1s);
  EXPECT_GT(get_x_m(grappler), 101);
  EXPECT_EQ(get_object(follower).pose.position - get_object(grappler).pose.position,
            make_pose(1, 0).position);
  EXPECT_EQ(get_object(follower).last_move_sequence, 2U);
}

TEST_F(MovementTest, TeleportedNpcTakesOneStepPerSlotAndADeletedOneNone) {
  const ObjectId admin = add_character(10, 10);
  const ObjectId npc = add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(100, 100),
                                                 game::make_wander_route(10'000)));
  start_cluster();
  ASSERT_EQ(run_action(admin, game::make_teleport_action(npc, make_pose(300, 700))),
            proto::RESULT_OK);
  const Vector3 start = get_object(npc).pose.position;
  cluster_.run_for(1010ms);
  EXPECT_NEAR(to_meters(get_distance(start, get_object(npc).pose.position)), 10, 0.01);

  ASSERT_EQ(run_action(admin, make_action(npc, "delete_object {}")), proto::RESULT_OK);
  cluster_.run_for(100ms);
  EXPECT_EQ(get_store().find(npc), nullptr);
}

TEST_F(MovementTest, NpcStepsEarlyAtTheTickOfItsSlot) {
  add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(100, 100),
                            game::make_wander_route(10'000)));
  start_cluster();
  cluster_.run_for(200ms);
  const std::size_t first_index = get_leader().get_saved_records().size();
  cluster_.run_for(1s);
  std::size_t early_step_count = 0;
  for (const auto& saved : std::span(get_leader().get_saved_records()).subspan(first_index)) {
    const proto::Batch& batch = saved.record.batch();
    const bool is_early = batch.header().type() == proto::BATCH_EARLY_STEP;
    early_step_count += is_early ? 1 : 0;
    EXPECT_EQ(batch.header().tick(), batch.header().slot());
    EXPECT_EQ(batch.movement().empty(), !is_early);
  }
  EXPECT_EQ(early_step_count, 20U);
}

TEST_F(MovementTest, LatePartitionKeepsTheKeysOfItsNpcs) {
  add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(100, 100),
                            game::make_wander_route(1'000)));
  start_cluster();
  cluster_.run_for(200ms);
  const std::size_t first_index = get_leader().get_saved_records().size();
  west_host_.pause();
  cluster_.run_for(150ms);
  west_host_.resume();
  cluster_.run_for(850ms);
  const std::string unchanged_slice{1, 0};
  std::size_t step_count = 0;
  for (const auto& saved : std::span(get_leader().get_saved_records()).subspan(first_index)) {
    step_count += saved.record.batch().movement() == unchanged_slice ? 1 : 0;
  }
  EXPECT_EQ(step_count, 20U);
}

// The actions fall before the early step, between it and the step, and after both. Those of the
// distant character also hand the NPC off and back.
TEST_F(MovementTest, NpcTakesOneStepPerSlotWhileActionsChangeItAtEveryPhase) {
  const std::array admins{add_character(10, 10), add_character(900, 10)};
  proto::Action action = make_action({}, "set_route { speed_mm_per_s: 10000 }");
  *action.mutable_set_route()->add_waypoints() = to_proto(make_pose(100, 900).position);
  const ObjectId npc = add_object(
      game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(100, 100), action.set_route()));
  action.set_target(to_number(npc));
  start_cluster();
  cluster_.run_for(200ms);
  const SessionId session = get_session("west");
  const std::int32_t start_y = get_object(npc).pose.position.y;
  const Instant start_time = leader_host_.get_time();
  for (int index = 0; index < 50; ++index) {
    cluster_.run_for(index * 1ms + (index % 10 == 0 ? 600ms : 0ms));
    ASSERT_EQ(run_action(admins[index / 25], action), proto::RESULT_OK);
  }
  cluster_.run_for(1s);
  EXPECT_NEAR(to_meters(get_object(npc).pose.position.y - start_y),
              10 * to_seconds(leader_host_.get_time() - start_time), 0.51);
  EXPECT_EQ(get_session("west"), session);
}

TEST_F(MovementTest, HandoffLosesNoStepAtALongRoundTrip) {
  const auto add_car = [&](double x_m) {
    proto::Route route;
    route.set_speed_mm_per_s(5'000);
    *route.add_waypoints() = to_proto(make_pose(900, 100).position);
    return add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(x_m, 100), route));
  };
  const ObjectId leader = add_car(600);
  const ObjectId follower = add_car(400);
  start_cluster();
  for (SimulatedHost* host : {&west_host_, &east_host_, &leader_host_})
    host->network_delay = {150ms, 150ms};
  cluster_.run_for(20s);
  ASSERT_EQ(get_object(follower).partition, west_partition);
  const double distance_m = get_x_m(leader) - get_x_m(follower);
  cluster_.run_for(10s);
  ASSERT_EQ(get_object(follower).partition, east_partition);
  EXPECT_NEAR(get_x_m(leader) - get_x_m(follower), distance_m, 0.3);
}

TEST_F(MovementTest, NpcTowsATrailerAlongANewRouteAcrossTheBorderAndStops) {
  const ObjectId admin = add_character(900, 900);
  const ObjectId npc =
      add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(480, 100), {}));
  const ObjectId trailer = add_object(game::make_container({}, make_pose(475, 100)));
  start_cluster();
  ASSERT_EQ(run_action(admin, game::make_attach_action(trailer, npc)), proto::RESULT_OK);
  proto::Action action = make_action(npc, "set_route { speed_mm_per_s: 15000 }");
  *action.mutable_set_route()->add_waypoints() = to_proto(make_pose(550, 100).position);
  ASSERT_EQ(run_action(admin, action), proto::RESULT_OK);
  cluster_.run_for(6s);
  EXPECT_EQ(get_object(npc).pose, make_pose(550, 100));
  EXPECT_EQ(get_object(trailer).pose, make_pose(545, 100));
  EXPECT_EQ(get_object(trailer).partition, east_partition);
}

}  // namespace
}  // namespace nimbara::simulation
