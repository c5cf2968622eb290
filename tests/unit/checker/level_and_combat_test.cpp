#include <gmock/gmock.h>

#include "tests/unit/checker/game_run.h"
#include "tests/unit/game/action_builders.h"
#include "tools/checker/replay/movement_limits.h"
#include "tools/checker/rules/game_rules.h"
#include "tools/world/generated_level.h"

namespace nimbara::bench {
namespace {

using game::make_pose;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<level::Triangle> make_wall() {
  std::vector<level::Triangle> wall;
  level::append_box_triangles({make_pose(90, 101).position, make_pose(110, 101.1, 3).position},
                              wall);
  return wall;
}

// The actor, at [100, 100], takes `step_count` steps of `step`. A wall is 1 m north of it.
std::vector<std::string> check_steps(const Pose& step, int step_count,
                                     bool changes_leader = false) {
  GameRun run(make_wall());
  for (int index = 0; index < step_count; ++index) {
    if (changes_leader) run.change_leader(0);
    run.run_action(distant_id, {}, "dismount {}");
    const MovementRow row{actor_id, Epoch{2}, index == 0 ? step.position : Vector3{}};
    run.get_last_batch().mutable_header()->set_type(proto::BATCH_STEP);
    run.get_last_batch().add_slices()->set_rows(encode_movement({&row, 1}));
  }
  return run.list_safety_violations();
}

TEST(LevelRulesTest, DetectsAStepThroughAWall) {
  EXPECT_THAT(check_steps(make_pose(0, 0.35), 2), IsEmpty());
  EXPECT_THAT(check_steps(make_pose(0, 0.35), 3), Contains(HasSubstr("passes through the level")));
}

TEST(LevelRulesTest, DetectsStepsThatExceedTheSpeedLimitByMoreThanTheJitter) {
  EXPECT_THAT(check_steps(make_pose(0, -0.8), 5), IsEmpty());
  EXPECT_THAT(check_steps(make_pose(0, -0.8), 6), Contains(HasSubstr("ahead of its speed limit")));
}

TEST(LevelRulesTest, LeaderChangeRestoresNoAllowance) {
  EXPECT_THAT(check_steps(make_pose(0, -0.8), 6, /*changes_leader=*/true),
              Contains(HasSubstr("ahead of its speed limit")));
}

TEST(LevelRulesTest, OnlyTheRepeatedSlotsOfItsOwnPartitionRestoreAnAllowance) {
  const auto check_repetition = [](std::uint32_t repeating_partition) {
    GameRun run(make_wall());
    const auto add_empty_step = [&](std::uint64_t slot, std::uint32_t partition = 1) {
      run.run_action(distant_id, {}, "dismount {}");
      proto::BatchHeader& header = *run.get_last_batch().mutable_header();
      header.set_type(proto::BATCH_STEP);
      header.set_slot(slot);
      header.set_partition(partition);
    };
    for (std::uint64_t slot = 1; slot <= 6; ++slot) {
      if (slot == 6) {
        add_empty_step(5, repeating_partition);
        add_empty_step(5, repeating_partition);
      }
      add_empty_step(slot);
      const MovementRow row{actor_id, Epoch{2},
                            slot == 1 ? make_pose(0, -0.8).position : Vector3{}};
      run.get_last_batch().add_slices()->set_rows(encode_movement({&row, 1}));
    }
    return run.list_safety_violations();
  };
  EXPECT_THAT(check_repetition(1), testing::Not(Contains(HasSubstr("ahead of its speed limit"))));
  EXPECT_THAT(check_repetition(2), Contains(HasSubstr("ahead of its speed limit")));
}

TEST(LevelRulesTest, AddedLevelCountsOnceTheNodeMustHaveLoadedIt) {
  proto::CreateWorld world;
  add_level(make_wall(), world);
  MovementLimits limits;
  for (const std::string& chunk : world.asset_chunks()) limits.add_chunk(chunk);
  const auto crosses_wall = [&](BatchNumber loaded_batch, double start_y_m = 100.8) {
    return limits.crosses_level({}, loaded_batch, {}, make_pose(100, start_y_m).position,
                                make_pose(100, 101.2).position);
  };
  limits.add_definition({}, 0, {}, {});
  limits.add_definition({}, 10, world.definition(), {});
  limits.add_definition({}, 20, world.definition(), {});
  EXPECT_FALSE(crosses_wall(10));
  EXPECT_TRUE(crosses_wall(11));
  EXPECT_FALSE(crosses_wall(11, /*start_y_m=*/101.05));
  limits.add_definition({}, 30, {}, {});
  EXPECT_FALSE(crosses_wall(31));
  limits.add_definition({}, 40, world.definition(), {});
  EXPECT_FALSE(crosses_wall(40));
  EXPECT_TRUE(crosses_wall(41));
}

// The actor is beside or in a trailer, which is 5 m from its truck.
Ruling verify_on_trailer(const std::string& action_text, bool has_obstacle) {
  constexpr ObjectId truck_id{20};
  constexpr ObjectId trailer_id{21};
  const bool is_mounted = action_text == "dismount {}";
  std::map<ObjectId, SavedDetails> objects;
  const auto add_object = [&](ObjectId id, proto::Kind kind, ObjectId parent) {
    SavedDetails& details =
        objects[id] = {.is_present = true, .has_pose = true, .layers = proto::LAYER_FINE};
    details.data.set_kind(kind);
    details.public_state.set_parent(to_number(parent));
    details.public_state.set_seat_count(2);
  };
  add_object(truck_id, proto::KIND_PLAYER_VEHICLE, {});
  add_object(trailer_id, proto::KIND_PLAYER_VEHICLE, truck_id);
  add_object(actor_id, proto::KIND_PLAYER_CHARACTER, is_mounted ? trailer_id : ObjectId{});
  proto::CreateWorld world;
  add_level(make_wall(), world);
  const proto::Content content;
  const std::optional<TradeLedger> trades;
  return verify_action(
      actor_id, game::make_action(trailer_id, action_text),
      {.definition = world.definition(),
       .content = content,
       .scripted_trades = trades,
       .find_snapshot =
           [&](ObjectId id) {
             return ObjectSnapshot{&objects[id],
                                   make_pose(id == truck_id ? 105 : 100, 100).position};
           },
       .may_obstruct_body = [&](InstanceId, Vector3, Vector3) { return has_obstacle; }});
}

TEST(LevelRulesTest, OnlyAnObstacleExcusesARefusedMountOrAJumpFromATrailer) {
  for (const bool has_obstacle : {false, true}) {
    EXPECT_EQ(verify_on_trailer("mount {}", has_obstacle).permits_refusal(proto::RESULT_OBSTRUCTED),
              has_obstacle);
    EXPECT_EQ(verify_on_trailer("dismount {}", has_obstacle).optional_destinations.size(),
              has_obstacle ? 1U : 0U);
  }
}

// The walker's moves command twice the speed of its steps.
double measure_clock_rate_beside_wall(double wall_y_m) {
  ExampleRun run = make_example_run();
  std::vector<level::Triangle> triangles;
  level::append_box_triangles(
      {make_pose(0, wall_y_m).position, make_pose(100, wall_y_m + 1, 3).position}, triangles);
  add_level(triangles, run.history.harness.initial_world);
  for (proto::DumpEntry& entry : run.log) {
    if (entry.record().has_create_world())
      add_level(triangles, *entry.mutable_record()->mutable_create_world());
  }
  for (MoveInput& move : run.history.clients.front().moves) move.velocity_mm_per_s.x *= 2;
  return run.check_all().metrics.at("clock_rate_min");
}

TEST(LevelRulesTest, OnlyANearbyObstacleExcusesSlowSteps) {
  EXPECT_NEAR(measure_clock_rate_beside_wall(20.3), 1, 0.01);
  EXPECT_NEAR(measure_clock_rate_beside_wall(22), 0.5, 0.01);
}

TEST(LevelRulesTest, DetectsAClimbAboveAJumpAndAFallAboveTheSpeedLimit) {
  EXPECT_THAT(check_steps(make_pose(0, -0.1, 0.2), 7), IsEmpty());
  EXPECT_THAT(check_steps(make_pose(0, -0.1, 0.2), 15), Contains(HasSubstr("flies at")));
  EXPECT_THAT(check_steps(make_pose(0, 0, 3), 1), Contains(HasSubstr("vertically in one step")));
  EXPECT_THAT(check_steps(make_pose(0, 0, -16), 1), Contains(HasSubstr("vertically in one step")));
}

TEST(LevelRulesTest, DetectsAGlide) {
  EXPECT_THAT(check_steps(make_pose(0, -0.3, 0.02), 60), IsEmpty());
  EXPECT_THAT(check_steps(make_pose(0, -0.3, 0.02), 90), Contains(HasSubstr("flies at")));
}

// The actor's pistol deals 10 within 10 m. The target's owner saves `damage`.
std::vector<std::string> check_hit(ObjectId target, std::uint32_t damage) {
  GameRun run;
  std::uint64_t message_id = 0;
  for (const proto::Operation& operation :
       run.run_action(actor_id, target, "attack { item: 10 }").operations())
    message_id = std::max(message_id, operation.send_message().id());
  run.run_action(target, {}, "dismount {}");
  proto::Transaction& transaction = *run.get_last_batch().add_transactions();
  transaction.set_actor(to_number(target));
  transaction.add_operations()->mutable_consume_message()->set_id(message_id);
  proto::PublicState state;
  state.set_damage(damage);
  proto::Operation::Update& update = *transaction.add_operations()->mutable_update();
  update.set_object(to_number(target));
  update.set_public_state(state.SerializeAsString());
  return run.list_safety_violations();
}

TEST(AttackRulesTest, DetectsOtherDamageAndAHitOutOfRange) {
  EXPECT_THAT(check_hit(neighbor_id, 60), IsEmpty());
  EXPECT_THAT(check_hit(neighbor_id, 70), Contains(HasSubstr("deals other damage")));
  EXPECT_THAT(check_hit(distant_id, 10), Contains(HasSubstr("out of its range")));
}

}  // namespace
}  // namespace nimbara::bench
