#include "game/actions/health.h"

#include "game/space/motion.h"
#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::game {
namespace {

class HealthTest : public RoleplayFixture {
 protected:
  proto::ResultCode attack_bob() {
    const proto::ResultCode code = run_with_units(alice, bob, "attack", pistol_, 0);
    deliver_messages();
    return code;
  }
  [[nodiscard]] std::uint32_t get_bob_health() const { return get_health(get_state(bob)); }

  ObjectId pistol_ = create_item(alice, "pistol");
};

TEST_F(HealthTest, AttackNeedsAWeaponAndIsRateLimited) {
  EXPECT_EQ(run_with_units(alice, bob, "attack", alice_item, 0), proto::RESULT_WRONG_KIND);
  EXPECT_EQ(run_with_units(carol, bob, "attack", pistol_, 0), proto::RESULT_ITEM_NOT_HELD);
  EXPECT_EQ(attack_bob(), proto::RESULT_OK);
  EXPECT_EQ(get_bob_health(), 40U);
  EXPECT_EQ(get_event_field("attacker").object(), to_number(alice));
  EXPECT_EQ(attack_bob(), proto::RESULT_OK);
  EXPECT_EQ(get_event_field("amount").integer(), 40);
  EXPECT_EQ(attack_bob(), proto::RESULT_RATE_LIMITED);
  world_time_ += attack_interval;
  EXPECT_EQ(attack_bob(), proto::RESULT_OK);
}

TEST_F(HealthTest, AttackMissesATargetThatIsOutOfRangeInAnotherInstanceOrOffline) {
  const auto expect_miss = [&](const std::function<void(Transaction&)>& escape) {
    run_rule(bob, escape);
    world_time_ += attack_interval;
    EXPECT_EQ(attack_bob(), proto::RESULT_OK);
    EXPECT_EQ(get_bob_health(), 100U);
  };
  const Pose pose = store_.get(bob).pose;
  expect_miss(
      [](Transaction& transaction) { reposition_root(transaction, bob, make_pose(131, 100)); });
  expect_miss([&](Transaction& transaction) {
    reposition_root(transaction, bob, {InstanceId{1}, pose.position});
  });
  run_rule(bob, [&](Transaction& transaction) { reposition_root(transaction, bob, pose); });
  world_time_ += attack_interval;
  EXPECT_EQ(run_with_units(alice, bob, "attack", pistol_, 0), proto::RESULT_OK);
  run_rule(bob, [](Transaction& transaction) { transaction.set_layers(bob, 0); });
  deliver_messages();
  EXPECT_EQ(attack_bob(), proto::RESULT_UNKNOWN_TARGET);
  EXPECT_EQ(get_bob_health(), 100U);
}

TEST_F(HealthTest, IncapacitatedCharacterOnlyTalksUntilItIsTreated) {
  const ObjectId own_bread = create_item(bob, "bread", 5);
  run_rule(alice, [](Transaction& transaction) {
    change_health(transaction, bob, std::numeric_limits<std::int64_t>::min(), alice);
  });
  EXPECT_EQ(run_as(bob, door, "toggle_door {}"), proto::RESULT_INCAPACITATED);
  EXPECT_EQ(run_with_units(bob, {}, "consume", own_bread, 1), proto::RESULT_INCAPACITATED);
  EXPECT_EQ(run_as(bob, {}, "chat { text: 'help' }"), proto::RESULT_OK);

  EXPECT_EQ(run_with_units(alice, bob, "treat", pistol_, 0), proto::RESULT_WRONG_KIND);
  EXPECT_EQ(run_with_units(alice, bob, "treat", create_item(alice, "bread", 2), 0),
            proto::RESULT_OK);
  EXPECT_THAT(get_stack_sizes(alice, "bread"), testing::ElementsAre(1));
  EXPECT_EQ(run_with_units(bob, {}, "consume", own_bread, 3), proto::RESULT_OK);
  EXPECT_EQ(get_bob_health(), 20U);
}

TEST_F(HealthTest, RespawnWaitsForItsDelay) {
  EXPECT_EQ(run_as(bob, {}, "respawn {}"), proto::RESULT_NOT_PERMITTED);
  ASSERT_EQ(run_as(bob, car, "mount {}"), proto::RESULT_OK);
  run_rule(alice, [](Transaction& transaction) { change_health(transaction, bob, -100, alice); });
  world_time_ += respawn_delay - 1ms;
  EXPECT_EQ(run_as(bob, {}, "respawn {}"), proto::RESULT_RATE_LIMITED);
  world_time_ += 1ms;
  EXPECT_EQ(run_as(bob, {}, "respawn {}"), proto::RESULT_OK);
  EXPECT_EQ(get_bob_health(), 100U);
  EXPECT_EQ(store_.get(bob).pose, make_pose(1, 1));
  EXPECT_EQ(store_.get(car).pose, make_pose(103, 100));
}

TEST_F(HealthTest, RespawnEndsTheMotion) {
  run_rule(alice, [](Transaction& transaction) {
    Pose pose = transaction.get_object(bob).pose;
    pose.velocity = {6'000, 0, 0};
    reposition_root(transaction, bob, pose);
    start_momentum(transaction, bob, pose.velocity, 30'000);
    change_health(transaction, bob, -100, alice);
  });
  world_time_ += respawn_delay;
  ASSERT_EQ(run_as(bob, {}, "respawn {}"), proto::RESULT_OK);
  EXPECT_EQ(decode_motion(store_.get(bob)).vector, Vector3{});
  EXPECT_EQ(decode_motion(store_.get(bob)).momentum_step_count, 0U);
}

TEST_F(HealthTest, SpawnPointBelowTheFloorRespawnsOnIt) {
  definition_.add_levels()->set_floor_height(to_quanta(-2));
  definition_.mutable_spawn_points(0)->mutable_position()->set_z(to_quanta(-3));
  run_rule(alice, [](Transaction& transaction) { change_health(transaction, bob, -100, alice); });
  world_time_ += respawn_delay;
  EXPECT_EQ(run_as(bob, {}, "respawn {}"), proto::RESULT_OK);
  EXPECT_EQ(store_.get(bob).pose.position.z, to_quanta(-2));
}

}  // namespace
}  // namespace nimbara::game
