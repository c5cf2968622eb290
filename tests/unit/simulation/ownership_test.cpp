#include <gtest/gtest-spi.h>

#include "core/planted_bugs.h"
#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

class OwnershipTest : public NodeFixture {
 protected:
  // It moves east by exactly 0.5 m per step.
  ObjectId add_eastbound_npc(double x_m) {
    proto::Route route;
    route.set_speed_mm_per_s(10'000);
    *route.add_waypoints() = to_proto(make_pose(999, 100).position);
    return add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(x_m, 100), route));
  }

  // A driver, a passenger and their vehicle, which drives east from x = 480 m.
  std::vector<ObjectId> start_with_moving_vehicle() {
    std::vector<ObjectId> members{add_character(480, 100), add_character(480, 100),
                                  add_object(game::make_player_vehicle({}, make_pose(480, 100)))};
    start_cluster();
    EXPECT_EQ(run_action(members[0], make_action(members[2], "mount {}")), proto::RESULT_OK);
    EXPECT_EQ(run_action(members[1], make_action(members[2], "mount {}")), proto::RESULT_OK);
    send_move(members[0], {30'000, 0, 0});
    return members;
  }
};

TEST_F(OwnershipTest, GroupCrossesTheMarginWithOneOwnerAndKeepsItsVelocity) {
  const std::vector<ObjectId> members = start_with_moving_vehicle();
  const auto has_crossed = [&] {
    const Object vehicle = get_object(members[2]);
    for (const ObjectId id : members) {
      EXPECT_EQ(get_object(id).partition, vehicle.partition);
      EXPECT_EQ(get_object(id).pose, vehicle.pose);
    }
    return vehicle.partition == east_partition;
  };
  ASSERT_TRUE(cluster_.run_until(has_crossed, 3s));
  EXPECT_EQ(get_x_m(members[2]), 516);
  cluster_.run_for(1010ms);
  EXPECT_EQ(get_x_m(members[2]), 546);
}

TEST_F(OwnershipTest, RefusalIsSavedBeforeTheHandoffOfItsTarget) {
  const ObjectId actor = add_character(496, 100);
  const ObjectId target = add_character(498, 100);
  const ObjectId car = add_object(game::make_player_vehicle({}, make_pose(503, 100)));
  start_cluster();
  cluster_.run_for(55ms - leader_host_.get_time().time_since_epoch() % 50ms);  // Just after a step.
  send_input(make_action_input(actor, 1, make_action(target, "give { item: 99 }")));
  send_input(make_action_input(target, 1, make_action(car, "mount {}")));
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(target).partition == east_partition; }, 1s));
  EXPECT_EQ(get_last_action_sequence(actor), 1U);
}

TEST_F(OwnershipTest, PlantedBugHandsOffHalfAGroup) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const std::vector<ObjectId> members = start_with_moving_vehicle();
  plant_bug("hand_off_half_a_group");
  EXPECT_TRUE(cluster_.run_until(
      [&] { return get_object(members[0]).partition != get_object(members[2]).partition; }, 3s));
  plant_bug("");
}

TEST_F(OwnershipTest, SlowHandoffLosesNoStep) {
  const ObjectId reference = add_eastbound_npc(100);
  const ObjectId crossing = add_eastbound_npc(500 - 0.5);
  start_cluster();
  get_leader().commit_delay = 120ms;
  cluster_.run_for(3025ms);
  EXPECT_EQ(get_object(crossing).partition, east_partition);
  EXPECT_EQ(count_batches(east_partition, proto::BATCH_CATCH_UP), 2U);
  get_leader().commit_delay = 2ms;
  cluster_.run_for(200ms);
  EXPECT_EQ(get_x_m(crossing) - get_x_m(reference), 399.5);
}

// The parameter is the commit delay in ms. From 400 ms on, both partitions skip slots as well.
class LongTransitTest : public OwnershipTest, public testing::WithParamInterface<int> {};

TEST_P(LongTransitTest, GroupTakesTheStepsOfItsDestination) {
  const ObjectId reference = add_eastbound_npc(600);
  const ObjectId crossing = add_eastbound_npc(500 - 0.5);
  start_cluster();
  ASSERT_TRUE(cluster_.run_until([&] { return get_x_m(crossing) == 515.5; }, 3s));
  get_leader().commit_delay = 1ms * GetParam();
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(crossing).partition == east_partition; }, 3s));
  get_leader().commit_delay = 2ms;
  cluster_.run_for(2'025ms - leader_host_.get_time().time_since_epoch() % 50ms);
  EXPECT_EQ(get_x_m(reference) - get_x_m(crossing), 100.5);
}

INSTANTIATE_TEST_SUITE_P(, LongTransitTest, testing::Values(260, 330, 600, 2'000));

// A vehicle at 30 m/s leaves at x = 516 m, and is in transit for 330 ms.
class LateDriverTest : public OwnershipTest {
 protected:
  void SetUp() override {
    add_character(520, 110);  // So that the destination has the doors.
    vehicle_ = start_with_moving_vehicle().back();
    ASSERT_TRUE(cluster_.run_until([&] { return get_x_m(vehicle_) == 514.5; }, 3s));
    get_leader().commit_delay = 330ms;
    ASSERT_TRUE(
        cluster_.run_until([&] { return get_object(vehicle_).partition == east_partition; }, 3s));
    get_leader().commit_delay = 2ms;
    cluster_.run_for(10ms);
  }

  ObjectId vehicle_{};
};

// The driver may have stopped meanwhile. Its moves arrive only after the group.
TEST_F(LateDriverTest, MoveIsNotExtrapolated) { EXPECT_EQ(get_x_m(vehicle_), 516); }

// Expected to fail: a known issue of README.md. This driver has kept its move.
TEST_F(LateDriverTest, KnownDefectLosesTheStepsOfItsTransit) {
  cluster_.run_for(1s);
  const double distance_m = get_x_m(vehicle_) - 516;
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(distance_m, 30 * 1.33, 1.5), "distance_m");
}

TEST_F(OwnershipTest, HandoffToALaggingPartitionGainsNoStep) {
  const ObjectId reference = add_eastbound_npc(100);
  const ObjectId crossing = add_eastbound_npc(500 - 0.5);
  start_cluster();
  ASSERT_TRUE(cluster_.run_until([&] { return get_x_m(crossing) == 515; }, 3s));
  cluster_.run_for(10ms);
  east_host_.pause();
  cluster_.run_for(115ms);
  ASSERT_EQ(get_object(crossing).partition, east_partition);
  east_host_.resume();
  cluster_.run_for(1s);
  EXPECT_EQ(get_x_m(crossing) - get_x_m(reference), 399.5);
}

TEST_F(OwnershipTest, DrainHandsOffPlayersFirstAtALimitedRateAndThenExits) {
  for (int index = 0; index < 1200; ++index) add_eastbound_npc(100);
  const ObjectId player = add_character(100, 100);
  start_cluster();
  const SessionId west_session = get_session("west");
  west_host_.request_shutdown();
  cluster_.run_for(10ms);
  EXPECT_TRUE(get_leader().get_heartbeats().at(west_session).is_draining());

  const std::vector<Area> areas{{east_partition, get_session("east")}};
  install_map(areas);
  cluster_.run_for(300ms);
  std::vector<proto::Handoff> handoffs;
  std::vector<Instant> save_times;
  for (const FakeLeader::SavedRecord& saved : get_leader().get_saved_records()) {
    if (!saved.record.has_handoff()) continue;
    handoffs.push_back(saved.record.handoff());
    save_times.push_back(saved.time);
  }
  ASSERT_EQ(handoffs.size(), 6U);
  for (const std::size_t index : {0U, 2U}) {
    EXPECT_EQ(handoffs[index].groups_size(), 32);
    EXPECT_EQ(handoffs[index + 1].groups_size(), 500 - 32);
    EXPECT_NEAR(to_milliseconds(save_times[index + 1] - save_times[index]), 12, 1);
  }
  EXPECT_EQ(ObjectId{handoffs[0].groups(0).members(0).object()}, player);
  EXPECT_TRUE(get_leader().get_heartbeats().at(west_session).loads().empty());
  EXPECT_TRUE(west_host_.is_running());

  install_map(areas, west_session, proto::Takeover::REASON_DRAINED);
  cluster_.run_for(10ms);
  EXPECT_FALSE(west_host_.is_running());
}

TEST_F(OwnershipTest, DrainWithoutSuccessorEndsAtItsTimeoutOrASecondSignal) {
  start_cluster();
  west_host_.request_shutdown();
  east_host_.request_shutdown();
  cluster_.run_for(1s);
  east_host_.request_shutdown();
  cluster_.run_for(98s);
  EXPECT_FALSE(east_host_.is_running());
  EXPECT_TRUE(west_host_.is_running());
  cluster_.run_for(2s);
  EXPECT_FALSE(west_host_.is_running());
}

TEST_F(OwnershipTest, RequestedDrainWithoutSuccessorHasNoTimeout) {
  start_cluster();
  proto::FromReplica request;
  request.mutable_drain_node();
  get_leader().send_to_session(get_session("west"), request);
  cluster_.run_for(101s);
  EXPECT_TRUE(get_leader().get_heartbeats().at(get_session("west")).is_draining());
  EXPECT_TRUE(west_host_.is_running());
}

TEST_F(OwnershipTest, DrainingNodeWithoutALeaderExitsAtTheDrainTimeout) {
  start_cluster();
  leader_host_.kill();
  west_host_.request_shutdown();
  cluster_.run_for(99s);
  EXPECT_TRUE(west_host_.is_running());
  cluster_.run_for(2s);
  EXPECT_FALSE(west_host_.is_running());
}

TEST_F(OwnershipTest, NodeOpensANewSessionAfterATakeover) {
  const ObjectId npc = add_eastbound_npc(100);
  start_cluster();
  const SessionId closed_session = get_session("west");
  west_host_.pause();
  install_map({{east_partition, get_session("east")}}, closed_session);
  cluster_.run_for(1s);
  west_host_.resume();
  const double x_m = get_x_m(npc);
  cluster_.run_for(1s);
  EXPECT_GT(get_session("west"), closed_session);
  EXPECT_NEAR(get_x_m(npc) - x_m, 10, 0.5);
}

TEST_F(OwnershipTest, NewLeaderGetsTheUnsavedRecordsAndSetsTheClock) {
  const ObjectId npc = add_eastbound_npc(100);
  start_cluster();
  const SessionId session = get_session("west");
  const std::size_t step_count = count_batches(west_partition, proto::BATCH_STEP);
  get_leader().commit_delay = 1h;
  cluster_.run_for(2s);
  run_on_leader([](FakeLeader& leader) {
    leader.commit_delay = 2ms;
    leader.change_term(/*clock_regression=*/10s);
  });
  cluster_.run_for(20ms);
  EXPECT_NEAR(count_batches(west_partition, proto::BATCH_STEP) - step_count, 8, 1);

  const double x_m = get_x_m(npc);
  cluster_.run_for(1s);
  EXPECT_NEAR(get_x_m(npc) - x_m, 10, 0.5);
  EXPECT_EQ(get_object(npc).session, session);
}

// An Attach for term 3 would arrive in term 4, with a last_grant_index from before the NPC's grant.
TEST_F(OwnershipTest, AttachDelayedIntoLaterTermDoesNotRepeatAdoptedGrant) {
  const ObjectId npc = add_eastbound_npc(950);
  start_cluster();
  const SessionId session = get_session("west");
  const DurationRange normal_delay = west_host_.network_delay;
  // The node stays below max_unsaved_step_count, so it steps throughout.
  west_host_.network_delay = {150ms, 150ms};

  // Term 2 grants the NPC to the west node before its Attach arrives.
  get_leader().change_term(/*clock_regression=*/0s);
  install_map({{west_partition, session}}, get_session("east"));
  cluster_.run_for(130ms);

  // Term 3 answers that Attach, and the node adopts and moves the NPC.
  get_leader().change_term(/*clock_regression=*/0s);
  cluster_.run_for(130ms);

  get_leader().change_term(/*clock_regression=*/0s);
  west_host_.network_delay = normal_delay;
  cluster_.run_for(10s);

  // A repeated grant resets the node's pose, so the saved movement would overshoot the waypoint.
  EXPECT_NEAR(get_x_m(npc), 999, 0.1);
}

// `player` has the preferred anchor, so it is TargetRequest.actor for both actions.
TEST_F(OwnershipTest, TargetReplyDoesNotRefuseAnotherActorsActionWithEqualSequence) {
  const ObjectId player = add_character(100, 100);
  const ObjectId admin = add_character(102, 100);
  const ObjectId distant_vehicle = add_object(game::make_player_vehicle({}, make_pose(600, 100)));
  constexpr ObjectId nonexistent_id{999};
  start_cluster();
  proto::Action mount;
  mount.set_target(to_number(distant_vehicle));
  mount.mutable_mount();
  const std::array inputs{
      make_action_input(admin, 1, game::make_attach_action(nonexistent_id, player)),
      make_action_input(player, 1, mount)};
  run_on_leader([&](FakeLeader& leader) {
    for (const proto::Input& input : inputs) leader.route_input(input);
  });
  cluster_.run_for(1s);
  for (const auto& [actor, expected_code] : {std::pair{player, proto::RESULT_OUT_OF_RANGE},
                                             std::pair{admin, proto::RESULT_UNKNOWN_TARGET}}) {
    const Object character = get_object(actor);
    ASSERT_EQ(character.data->input().results_size(), 1);
    EXPECT_EQ(character.data->input().results(0).code(), expected_code);
  }
}

TEST_F(OwnershipTest, AttachBringsThreeOwnersTogether) {
  const ObjectId admin = add_character(100, 100);
  const ObjectId trailer = add_object(game::make_player_vehicle({}, make_pose(400, 100)));
  const ObjectId truck = add_object(game::make_player_vehicle({}, make_pose(600, 100)));
  const ObjectId cargo = add_object(game::make_container({}, make_pose(100, 100)));
  start_cluster();
  install_map({{west_partition, get_session("west"), 200},
               {PartitionId{3}, get_session("west"), 500},
               {east_partition, get_session("east")}});
  cluster_.run_for(200ms);
  EXPECT_EQ(run_action(admin, game::make_attach_action(truck, trailer)), proto::RESULT_OK);
  cluster_.run_for(1s);
  EXPECT_EQ(run_action(admin, game::make_attach_action(trailer, truck)),
            proto::RESULT_ALREADY_COUPLED);
  cluster_.run_for(1s);
  EXPECT_EQ(run_action(admin, game::make_attach_action(cargo, truck)), proto::RESULT_OK);
}

}  // namespace
}  // namespace nimbara::simulation
