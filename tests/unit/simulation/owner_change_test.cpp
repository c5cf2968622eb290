// A handoff or a takeover may delay a step, but changes no step.
#include <random>

#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

constexpr Duration step_duration = 50ms;

enum class OwnerChange : std::uint8_t { none, handoff, takeover };

// One partition has everything west of x = 500 m. The other one keeps the doors beyond it.
class OwnerChangeFixture : public NodeFixture {
 protected:
  using NodeFixture::NodeFixture;

  // Gives the west area to a new partition of the other node.
  void change_owner(OwnerChange change) {
    if (change == OwnerChange::none) return;
    SimulatedHost& source = is_west_owner_ ? west_host_ : third_host_;
    SimulatedHost& destination = is_west_owner_ ? third_host_ : west_host_;
    is_west_owner_ = !is_west_owner_;
    const SessionId source_session = get_session(source.get_address());
    if (change == OwnerChange::takeover) source.kill();
    partition_ =
        PartitionId{get_leader().get_authority().get_metadata().map.last_partition_id() + 1};
    install_map({{partition_, get_session(destination.get_address()), 500},
                 {east_partition, get_session("east")}},
                change == OwnerChange::takeover ? source_session : SessionId{});
    if (change == OwnerChange::takeover) source.restart();
  }

  void start_three_nodes() {
    start_cluster();
    start_node(third_host_);
    // Ends 10 ms into a slot.
    cluster_.run_for(2s - (leader_host_.get_time().time_since_epoch() % 1s) + 10ms);
  }

  // Returns the driver and its vehicle.
  std::pair<ObjectId, ObjectId> start_with_driver(double x_m) {
    const ObjectId driver = add_character(x_m, 100);
    const ObjectId vehicle = add_object(game::make_player_vehicle({}, make_pose(x_m, 100)));
    start_three_nodes();
    EXPECT_EQ(run_action(driver, make_action(vehicle, "mount {}")), proto::RESULT_OK);
    return {driver, vehicle};
  }

  SimulatedHost& third_host_ = cluster_.add_host("third", Role::simulation);
  bool is_west_owner_ = true;
  PartitionId partition_ = west_partition;
};

class OwnerChangeTest : public OwnerChangeFixture,
                        public testing::WithParamInterface<OwnerChange> {};

TEST_P(OwnerChangeTest, ReportEndsAtTheReportedPosition) {
  const ObjectId player = add_character(300, 100);
  start_three_nodes();
  report_pose(player, make_pose(312, 100));
  cluster_.run_for(1s);
  change_owner(GetParam());
  cluster_.run_for(7s);
  EXPECT_EQ(get_object(player).pose, make_pose(312, 100));
}

TEST_P(OwnerChangeTest, VehicleOfASilentDriverRollsForTheMoveTimeout) {
  const auto [player, car] = start_with_driver(100);
  send_move(player, {20'000, 0, 0});
  cluster_.run_for(4500ms);
  change_owner(GetParam());
  cluster_.run_for(7s);
  EXPECT_EQ(get_x_m(car), 200);
}

TEST_P(OwnerChangeTest, MomentumLastsFortyStepsAcrossAStall) {
  const auto [player, car] = start_with_driver(100);
  send_move(player, {20'000, 0, 0});
  cluster_.run_for(200ms);
  ASSERT_EQ(run_action(player, make_action({}, "dismount {}")), proto::RESULT_OK);
  cluster_.run_for(500ms);
  west_host_.pause();
  cluster_.run_for(3s);
  west_host_.resume();
  change_owner(GetParam());
  cluster_.run_for(7s);
  EXPECT_EQ(get_x_m(player) - get_x_m(car), 40);
}

TEST_P(OwnerChangeTest, SilentCharacterIsLoggedOutAtTheInputTimeout) {
  const ObjectId player = add_character(100, 100);
  start_three_nodes();
  send_move(player, {});
  for (int index = 0; index < 3; ++index) {
    cluster_.run_for(game::input_timeout / 3 - 100ms);
    change_owner(GetParam());
  }
  EXPECT_NE(get_object(player).layers, 0);
  cluster_.run_for(1500ms);
  EXPECT_EQ(get_object(player).layers, 0);
}

TEST_P(OwnerChangeTest, DoorOfAnotherPartitionBlocksTheFirstStepOfANewOwner) {
  add_object(game::make_door({}, make_pose(500.25, 100)));
  const auto [player, car] = start_with_driver(499);
  send_move(player, {60'000, 0, 0});
  third_host_.network_delay = {70ms, 70ms};
  cluster_.run_for(500ms);
  change_owner(GetParam());
  cluster_.run_for(1s);
  EXPECT_NEAR(get_x_m(car), 499.75, 0.001);
}

INSTANTIATE_TEST_SUITE_P(Changes, OwnerChangeTest,
                         testing::Values(OwnerChange::none, OwnerChange::handoff,
                                         OwnerChange::takeover));

// Seeded moves, reports and actions among obstacles. Every input is sent in the middle of its slot.
class SeededRun final : public OwnerChangeFixture {
 public:
  SeededRun(std::uint64_t seed, bool has_level) : OwnerChangeFixture(seed), random_(seed) {
    if (has_level) add_level(draw_level());
    *definition_.mutable_bounds() =
        to_proto(Rectangle{to_quanta(440), to_quanta(70), to_quanta(500), to_quanta(130)});
    *definition_.mutable_spawn_points(0) = to_proto(make_pose(450, 80));
    definition_.set_flight_ceiling_m(2);
    game::add_building(definition_, make_pose(480, 90), make_pose(484, 110, 10));
    for (int index = 0; index < 5; ++index) {
      characters_.push_back(add_character(490 + index, 100));
      add_object(game::make_door({}, make_pose(500.25, 96 + 2 * index)));
      npcs_.push_back(add_object(
          game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(470, 100), draw_route())));
    }
    vehicles_ = {add_object(game::make_player_vehicle({}, make_pose(491, 101))),
                 add_object(game::make_player_vehicle({}, make_pose(493, 99)))};
    // All its waypoints are inside the building, so it stands at the wall.
    proto::Route obstructed_route = draw_route();
    *obstructed_route.mutable_wander_center() = to_proto(make_pose(482, 100).position);
    obstructed_route.set_wander_radius(to_quanta(1));
    add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(479, 100), obstructed_route));
    start_three_nodes();
  }
  ~SeededRun() override { NodeFixture::TearDown(); }
  void TestBody() override {}

  // Runs one slot, and returns the saved state of every object after its step.
  std::vector<std::string> run_slot(OwnerChange change, bool has_inputs) {
    const Instant end_time = leader_host_.get_time() + step_duration;
    change_owner(change);
    cluster_.run_for(end_time - 35ms - leader_host_.get_time());
    if (has_inputs) send_inputs();
    cluster_.run_for(end_time - leader_host_.get_time());
    return describe_objects();
  }

  [[nodiscard]] Epoch get_epoch() const { return get_object(characters_.front()).epoch; }

 private:
  int draw_integer(int min, int max) { return min + static_cast<int>(random_() % (max - min + 1)); }
  Vector3 draw_vector(int max) {
    return {draw_integer(-max, max), draw_integer(-max, max), draw_integer(-max, max) / 8};
  }
  ObjectId draw_id(const std::vector<ObjectId>& ids) { return ids[random_() % ids.size()]; }

  // Platforms and slopes above a pit.
  std::vector<level::Triangle> draw_level() {
    std::vector<level::Triangle> triangles;
    level::append_box_triangles({make_pose(488, 97, -6).position, make_pose(502, 103, 0).position},
                                triangles);
    for (int index = 0; index < 12; ++index) {
      const Vector3 corner = make_pose(490, 100, -1).position + draw_vector(to_quanta(10));
      level::append_box_triangles({corner, corner + make_pose(3, 3, 0.5).position}, triangles);
      triangles.push_back(
          {corner, corner + draw_vector(to_quanta(12)), corner + draw_vector(to_quanta(12))});
    }
    return triangles;
  }

  proto::Route draw_route() {
    proto::Route route;
    route.set_speed_mm_per_s(draw_integer(500, 9000));
    *route.mutable_wander_center() = to_proto(make_pose(470, 100).position);
    route.set_wander_radius(to_quanta(25));
    route.set_wander_seed(random_());
    route.set_weave_degrees(draw_integer(0, 3) == 0 ? 10 : 0);
    return route;
  }

  proto::Action draw_action() {
    const ObjectId vehicle = draw_id(vehicles_);
    proto::Action set_route = make_action(draw_id(npcs_), "");
    *set_route.mutable_set_route() = draw_route();
    const std::vector<proto::Action> actions{
        make_action(vehicle, "mount {}"),
        make_action({}, "dismount {}"),
        make_action(draw_id(characters_), "grapple {}"),
        make_action({}, "release {}"),
        game::make_attach_action(vehicle, draw_id(npcs_)),
        make_action(vehicle, "detach_object {}"),
        game::make_teleport_action({}, get_object(vehicle).pose),
        set_route};
    return actions[random_() % actions.size()];
  }

  void send_inputs() {
    const ObjectId actor = draw_id(characters_);
    const int choice = draw_integer(0, 15);
    if (choice == 0) {
      send_move(actor, draw_vector(30'000));
    } else if (choice == 1) {
      const Vector3 position = get_object(actor).pose.position + draw_vector(to_quanta(14));
      report_pose(actor, {.position = position, .heading = static_cast<std::uint16_t>(random_())});
    } else if (choice < 7) {
      send_input(make_action_input(actor, get_last_action_sequence(actor) + 1, draw_action()));
    } else if (definition_.levels().empty()) {
      return;
    } else if (choice < 9) {
      send_move(actor, draw_vector(4'000), /*is_jump=*/true);
    } else {
      const Vector3 offset =
          draw_vector(to_quanta(2)) + Vector3{0, 0, draw_integer(0, to_quanta(1))};
      report_pose(actor, {.position = get_object(actor).pose.position + offset});
    }
  }

  [[nodiscard]] std::vector<std::string> describe_objects() const {
    std::vector<std::string> descriptions;
    for (ObjectId id{1}; get_store().find(id) != nullptr; id = get_successor(id)) {
      const Object saved = get_object(id);
      descriptions.push_back(to_proto(Object{.id = id,
                                             .pose = saved.pose,
                                             .has_pose = true,
                                             .layers = saved.layers,
                                             .last_move_sequence = saved.last_move_sequence,
                                             .data = saved.data,
                                             .motion_state = saved.motion_state})
                                 .ShortDebugString());
    }
    return descriptions;
  }

  std::mt19937_64 random_;
  std::vector<ObjectId> characters_;
  std::vector<ObjectId> vehicles_;
  std::vector<ObjectId> npcs_;
};

class OwnerIndependenceTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void compare_runs(bool has_level);
};

// The owner changes in every third slot, at a phase that depends on the seed. The last slots have
// no inputs, so that every move times out.
void OwnerIndependenceTest::compare_runs(bool has_level) {
  constexpr std::uint64_t input_slot_count = 400;
  constexpr std::uint64_t slot_count = input_slot_count + game::move_timeout_step_count + 10;
  SeededRun undisturbed(GetParam(), has_level);
  SeededRun disturbed(GetParam(), has_level);
  std::mt19937_64 random(GetParam());
  for (std::uint64_t slot = 0; slot < slot_count; ++slot) {
    OwnerChange change = random() % 2 == 0 ? OwnerChange::handoff : OwnerChange::takeover;
    if (slot % 3 != GetParam() % 3) change = OwnerChange::none;
    const auto expected = undisturbed.run_slot(OwnerChange::none, slot < input_slot_count);
    const auto actual = disturbed.run_slot(change, slot < input_slot_count);
    for (std::size_t index = 0; index < expected.size(); ++index) {
      ASSERT_EQ(actual.at(index), expected[index]) << "after slot " << slot;
    }
  }
  EXPECT_GE(to_number(disturbed.get_epoch()), slot_count / 3);
}

TEST_P(OwnerIndependenceTest, EveryStepHasTheSameStateWithAndWithoutOwnerChanges) {
  compare_runs(/*has_level=*/false);
}

TEST_P(OwnerIndependenceTest, EveryStepOnALevelHasTheSameStateWithAndWithoutOwnerChanges) {
  compare_runs(/*has_level=*/true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OwnerIndependenceTest, testing::Range<std::uint64_t>(1, 13));

}  // namespace
}  // namespace nimbara::simulation
