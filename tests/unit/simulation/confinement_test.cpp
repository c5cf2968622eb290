// Walls, closed doors, frozen objects and incapacitated drivers.
#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

// A wall along x = 501 to 502 m has a door at y = 100 m. The prisoner is west of it, in the west
// partition; the door and everything beyond it are in the east partition.
class ConfinementTest : public NodeFixture {
 protected:
  ConfinementTest() {
    game::add_building(definition_, make_pose(501, 80), make_pose(502, 99.5, 3));
    game::add_building(definition_, make_pose(501, 100.5), make_pose(502, 120, 3));
  }

  // `text` is a PublicState in Protobuf text format.
  ObjectId add_with_state(proto::Object object, const std::string& text) {
    proto::PublicState state = game::get_public_state(object.data());
    EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &state));
    object.mutable_data()->set_public_state(state.SerializeAsString());
    return add_object(object);
  }

  // Returns the target's total damage after the attack.
  std::uint32_t attack_character(ObjectId target) {
    EXPECT_EQ(run_action(prisoner_, make_item_action(target, "attack", rifle_)), proto::RESULT_OK);
    cluster_.run_for(600ms);
    return game::get_public_state(*get_object(target).data).damage();
  }

  ObjectId prisoner_ = add_character(497, 100);
  ObjectId door_ = add_object(game::make_door({}, make_pose(501.5, 100)));
  ObjectId rifle_ = add_with_state(game::make_item({}, prisoner_, 0),
                                   "weapon_damage: 10 weapon_range_mm: 400000");
};

TEST_F(ConfinementTest, NoActionReachesThroughAWallOrAClosedDoor) {
  std::vector<proto::Action> actions;
  for (const double y_m : {104, 100}) {
    const ObjectId chest = add_object(game::make_container({}, make_pose(504, y_m)));
    const ObjectId visitor = add_character(504, y_m);
    actions.push_back(make_item_action(chest, "take", add_object(game::make_item({}, chest, 1))));
    actions.push_back(make_item_action(visitor, "give", rifle_));
    actions.push_back(
        make_action(add_object(game::make_player_vehicle({}, make_pose(504, y_m))), "mount {}"));
  }
  start_cluster();
  for (const proto::Action& action : actions) {
    EXPECT_EQ(run_action(prisoner_, action), proto::RESULT_OBSTRUCTED) << action.ShortDebugString();
  }
  ASSERT_EQ(run_action(prisoner_, make_action(door_, "toggle_door {}")), proto::RESULT_OK);
  for (std::size_t index = 0; index < actions.size(); ++index) {
    EXPECT_EQ(run_action(prisoner_, actions[index]),
              index < actions.size() / 2 ? proto::RESULT_OBSTRUCTED : proto::RESULT_OK);
  }
}

TEST_F(ConfinementTest, DoorIsInReachFromAlongItsWall) {
  const ObjectId guard = add_character(502.2, 104);
  start_cluster();
  EXPECT_EQ(run_action(guard, make_action(door_, "toggle_door {}")), proto::RESULT_OK);
}

TEST_F(ConfinementTest, NothingPassesBetweenADoorAndItsWall) {
  const std::array walkers{add_character(497, 99.5), add_character(497, 100.5)};
  start_cluster();
  for (const ObjectId walker : walkers) send_move(walker, {8000, 0, 0});
  cluster_.run_for(2s);
  for (const ObjectId walker : walkers) EXPECT_LT(get_x_m(walker), 501);
}

TEST_F(ConfinementTest, AttackHitsOnlyInLineOfSight) {
  const ObjectId behind_wall = add_character(504, 104);
  const ObjectId behind_door = add_character(504, 100);
  start_cluster();
  EXPECT_EQ(attack_character(behind_door), 0U);
  ASSERT_EQ(run_action(prisoner_, make_action(door_, "toggle_door {}")), proto::RESULT_OK);
  EXPECT_EQ(attack_character(behind_door), 10U);
  EXPECT_EQ(attack_character(behind_wall), 0U);
}

// The west node has no character, so it has no door of the east node until the first one arrives.
TEST_F(ConfinementTest, FirstActionAtANewOwnerWaitsForTheDoors) {
  const ObjectId chest = add_object(game::make_container({}, make_pose(499, 100)));
  start_cluster();
  ASSERT_EQ(run_action(prisoner_, game::make_teleport_action({}, make_pose(600, 100))),
            proto::RESULT_OK);
  cluster_.run_for(1s);
  ASSERT_EQ(run_action(prisoner_, game::make_teleport_action({}, make_pose(504, 100))),
            proto::RESULT_OK);
  const SessionId killed_session = get_session("west");
  west_host_.kill();
  west_host_.restart();
  cluster_.run_for(200ms);
  install_map({{PartitionId{3}, get_session("west"), 500}, {east_partition, get_session("east")}},
              killed_session);
  EXPECT_EQ(run_action(prisoner_, make_item_action(chest, "store", rifle_)),
            proto::RESULT_OBSTRUCTED);
}

TEST_F(ConfinementTest, DistantTargetLoadsTheDoorsInTheLineOfFire) {
  add_object(game::make_door({}, make_pose(498, 100)));
  const ObjectId target = add_character(800, 100);
  const ObjectId guard = add_character(503, 100);
  start_cluster();
  ASSERT_EQ(run_action(guard, make_action(door_, "toggle_door {}")), proto::RESULT_OK);
  ASSERT_EQ(run_action(guard, game::make_teleport_action({}, make_pose(800, 200))),
            proto::RESULT_OK);
  cluster_.run_for(20s);  // The east node's subscription ends.
  EXPECT_EQ(attack_character(target), 0U);
  EXPECT_TRUE(get_store().get_messages().empty());
}

// The actions fall before the early step, between it and the step, and after both.
TEST_F(ConfinementTest, RefusalMatchesTheSavedPositionOfAMovingNpc) {
  // In each 50 ms step the NPC moves by 0.25 m, into or out of the shadow of a column.
  constexpr int column_count = 30;
  for (int index = 0; index < column_count; ++index) {
    const double y_m = 92.5 + index * 0.5;
    game::add_building(definition_, make_pose(103.98, y_m - 0.1), make_pose(103.99, y_m + 0.1, 3));
  }
  proto::Route route;
  route.set_speed_mm_per_s(5'000);
  *route.add_waypoints() = to_proto(make_pose(104, 900).position);
  const ObjectId npc =
      add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(104, 80), route));
  const ObjectId actor = add_character(100, 100);
  start_cluster();
  const auto get_step_count = [&] { return get_object(npc).pose.position.y / to_quanta(0.25); };
  ASSERT_TRUE(cluster_.run_until([&] { return get_step_count() >= 93 * 4; }, 5s));
  int step_count = get_step_count();
  const std::size_t first_index = get_leader().get_saved_records().size();

  constexpr std::uint64_t action_count = 10;
  for (std::uint64_t sequence = 1; sequence <= action_count; ++sequence) {
    send_input(make_action_input(actor, sequence, make_action(npc, "buy { item: 99 }")));
    cluster_.run_for(105ms);
  }
  ASSERT_EQ(get_last_action_sequence(actor), action_count);
  for (const auto& saved : std::span(get_leader().get_saved_records()).subspan(first_index)) {
    for (const proto::Transaction& transaction : saved.record.batch().transactions()) {
      EXPECT_EQ(transaction.result(),
                step_count % 2 == 0 ? proto::RESULT_OBSTRUCTED : proto::RESULT_WRONG_KIND)
          << "action " << transaction.action_sequence();
    }
    step_count += saved.record.batch().movement().empty() ? 0 : 1;
  }
  EXPECT_EQ(step_count, get_step_count());
}

TEST_F(ConfinementTest, FrozenVehicleAndFrozenNpcStandStill) {
  const ObjectId car =
      add_with_state(game::make_player_vehicle({}, make_pose(495, 100)), "is_frozen: true");
  const ObjectId npc =
      add_with_state(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(100, 100),
                                    game::make_wander_route(9000)),
                     "is_frozen: true");
  start_cluster();
  ASSERT_EQ(run_action(prisoner_, make_action(car, "mount {}")), proto::RESULT_OK);
  send_move(prisoner_, {-20'000, 0, 0});
  cluster_.run_for(1s);
  EXPECT_EQ(get_object(car).pose, make_pose(495, 100));
  EXPECT_EQ(get_object(npc).pose, make_pose(100, 100));
}

TEST_F(ConfinementTest, IncapacitatedDriverIsReplacedAndCanBePulledOut) {
  const ObjectId driver = add_character(495, 100);
  const ObjectId passenger = add_character(495, 100);
  const ObjectId car =
      add_with_state(game::make_player_vehicle({}, make_pose(495, 100)), "lock_name: 'car'");
  add_with_state(game::make_item({}, passenger, 0), "lock_name: 'car'");
  start_cluster();
  for (const ObjectId rider : {driver, passenger}) {
    ASSERT_EQ(run_action(rider, make_action(car, "mount {}")), proto::RESULT_OK);
  }
  const proto::Action grapple = make_action(driver, "grapple {}");
  EXPECT_EQ(run_action(prisoner_, grapple), proto::RESULT_ALREADY_COUPLED);
  for (std::uint32_t damage = 10; damage <= 100; damage += 10)
    ASSERT_EQ(attack_character(driver), damage);

  report_pose(passenger, make_pose(492, 100));
  cluster_.run_for(200ms);
  EXPECT_EQ(get_x_m(car), 492);

  ASSERT_EQ(run_action(passenger, make_action(car, "lock {}")), proto::RESULT_OK);
  EXPECT_EQ(run_action(prisoner_, grapple), proto::RESULT_LOCKED);
  ASSERT_EQ(run_action(passenger, make_action(car, "unlock {}")), proto::RESULT_OK);
  EXPECT_EQ(run_action(prisoner_, grapple), proto::RESULT_OK);
  EXPECT_EQ(game::get_public_state(*get_object(car).data).riders_size(), 1);
  EXPECT_EQ(ObjectId{game::get_public_state(*get_object(driver).data).parent()}, prisoner_);
}

}  // namespace
}  // namespace nimbara::simulation
