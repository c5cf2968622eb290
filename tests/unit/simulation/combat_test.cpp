// Aimed attacks between two nodes, and the handlers that see them.
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

// alice_ is on the west node, and carol_ 35 m away on the east node.
class CombatTest : public ScriptFixture {
 protected:
  static proto::PublicState make_weapon(std::uint32_t attack_interval_ms) {
    auto state = script::parse_text<proto::PublicState>(
        "type_name: 'rifle' weapon_damage: 10 weapon_range_mm: 50000");
    state.set_attack_interval_ms(attack_interval_ms);
    return state;
  }

  ObjectId add_weapon(ObjectId holder, std::uint32_t attack_interval_ms = 50) {
    proto::Object item = game::make_item({}, holder, 0);
    item.mutable_data()->set_public_state(make_weapon(attack_interval_ms).SerializeAsString());
    return add_object(item);
  }

  void start_with_weapons(const std::string& source = "") {
    proto::Content content = script::make_content(source);
    proto::TypeDefinition& type = *content.add_types();
    type.set_name("rifle");
    type.set_kind(proto::KIND_ITEM);
    *type.mutable_public_state() = make_weapon(5'000);
    definition_.set_content(content.SerializeAsString());
    start_cluster();
    cluster_.run_for(500ms);
  }

  // Aims at the chest of a target that alice_ displays at `displayed`, or `miss_m` north of it.
  [[nodiscard]] proto::Action make_shot(ObjectId target, Vector3 displayed,
                                        double miss_m = 0) const {
    proto::Action action = make_item_action(target, "attack", rifle_);
    proto::Aim& aim = *action.mutable_attack()->mutable_aim();
    *aim.mutable_direction() = to_proto(displayed + make_pose(0, miss_m, -0.5).position -
                                        get_object(alice_).pose.position);
    *aim.mutable_target_position() = to_proto(displayed);
    return action;
  }

  // Returns the damage that the action deals.
  std::uint32_t run_attack(const proto::Action& action, std::optional<ObjectId> attacker = {}) {
    const auto get_damage = [&] {
      return game::get_public_state(*get_object(ObjectId{action.target()}).data).damage();
    };
    const std::uint32_t previous_damage = get_damage();
    EXPECT_EQ(run_action(attacker.value_or(alice_), action), proto::RESULT_OK);
    cluster_.run_for(300ms);
    return get_damage() - previous_damage;
  }

  // carol_ runs for `duration`. Returns her position before that.
  Vector3 run_carol(Duration duration, Vector3 velocity_mm_per_s = {0, 8'000, 0}) {
    const Vector3 position = get_object(carol_).pose.position;
    send_move(carol_, velocity_mm_per_s);
    cluster_.run_for(duration);
    return position;
  }

  const ObjectId carol_ = add_character(520, 100);
  const ObjectId rifle_ = add_weapon(alice_);
};

TEST_F(CombatTest, ShotHitsOnlyAlongItsDirectionAndWithinItsRange) {
  start_with_weapons();
  const Vector3 position = get_object(carol_).pose.position;
  EXPECT_EQ(run_attack(make_shot(carol_, position, 0.4)), 10U);
  EXPECT_EQ(run_attack(make_shot(carol_, position, 0.8)), 0U);
  EXPECT_EQ(run_attack(make_shot(carol_, make_pose(520, 103).position)), 0U);
  EXPECT_EQ(run_attack(make_shot(bob_, get_object(bob_).pose.position)), 0U);
  proto::Action shot = make_shot(carol_, position);
  shot.mutable_attack()->mutable_aim()->mutable_direction()->set_x(INT32_MIN);
  EXPECT_EQ(run_attack(shot), 0U);
  shot.clear_target();
  EXPECT_EQ(run_action(alice_, shot), proto::RESULT_OK);
  shot.mutable_attack()->mutable_aim()->clear_direction();
  EXPECT_EQ(run_action(alice_, shot), proto::RESULT_MALFORMED);
}

TEST_F(CombatTest, TargetIsRewoundOutOfCoverByAtMost500Ms) {
  game::add_building(definition_, make_pose(517, 101), make_pose(518, 150, 5));
  start_with_weapons();
  const Vector3 exposed_position = run_carol(350ms);
  EXPECT_EQ(run_attack(make_shot(carol_, exposed_position)), 10U);
  EXPECT_EQ(run_attack(make_shot(carol_, exposed_position)), 0U);
  EXPECT_EQ(run_attack(make_shot(carol_, get_object(carol_).pose.position)), 0U);
}

TEST_F(CombatTest, DisplayedPositionMayLeadByTheFarIntervalOfTheView) {
  definition_.mutable_view()->set_far_interval_ticks(40);
  start_with_weapons();
  for (const auto& [lead_s, expected_damage] : {std::pair{2.0, 10U}, {2.6, 0U}}) {
    run_carol(300ms);
    const Vector3 displayed = get_object(carol_).pose.position + make_pose(0, 8 * lead_s).position;
    EXPECT_EQ(run_attack(make_shot(carol_, displayed)), expected_damage) << lead_s;
  }
}

TEST_F(CombatTest, NewOwnerRewindsToAPositionBeforeTheHandoff) {
  start_with_weapons();
  const Vector3 position = run_carol(300ms);
  install_map({{west_partition, get_session("west")}});
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(carol_).partition == west_partition; }, 100ms));
  EXPECT_EQ(run_attack(make_shot(carol_, position)), 10U);
}

TEST_F(CombatTest, TargetIsNotRewoundAcrossATeleport) {
  start_with_weapons();
  const Vector3 position = run_carol(100ms);
  ASSERT_EQ(run_action(carol_, game::make_teleport_action({}, make_pose(520, 110))),
            proto::RESULT_OK);
  EXPECT_EQ(run_attack(make_shot(carol_, position)), 0U);
}

TEST_F(CombatTest, ClaimedOriginAndAimPassNoWall) {
  game::add_building(definition_, make_pose(485.2, 99), make_pose(485.4, 101, 5));
  game::add_building(definition_, make_pose(480, 119.7), make_pose(490, 119.9, 5));
  const ObjectId dave = add_character(485, 120);
  start_with_weapons();
  for (const double x_m : {485.3, 485.6, 519.0}) {
    proto::Action shot = make_shot(carol_, get_object(carol_).pose.position);
    *shot.mutable_attack()->mutable_aim()->mutable_origin() =
        to_proto(make_pose(x_m, 100, 1.5).position);
    EXPECT_EQ(run_attack(shot), 0U) << x_m;
  }
  for (const double y_m : {119.5, 119.8}) {
    proto::Action shot = make_shot(dave, get_object(dave).pose.position);
    *shot.mutable_attack()->mutable_aim()->mutable_origin() =
        to_proto(make_pose(480, y_m, 1).position);
    *shot.mutable_attack()->mutable_aim()->mutable_direction() = to_proto(Vector3{1, 0, 0});
    EXPECT_EQ(run_attack(shot), 0U) << y_m;
  }
}

TEST_F(CombatTest, ChangeOfWeaponsShortensNoAttackInterval) {
  const ObjectId slow_rifle = add_weapon(alice_, 5'000);
  start_with_weapons();
  for (int count = 0; count < 6; ++count)
    EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", rifle_)), proto::RESULT_OK);
  EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", slow_rifle)), proto::RESULT_OK);
  EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", rifle_)),
            proto::RESULT_RATE_LIMITED);
  cluster_.run_for(5s);
  EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", rifle_)), proto::RESULT_OK);
}

TEST_F(CombatTest, IntervalOfAWeaponHoldsAboveThoseOfAllTypes) {
  const ObjectId launcher = add_weapon(alice_, 60'000);
  start_with_weapons();
  EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", launcher)), proto::RESULT_OK);
  cluster_.run_for(1s);
  EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", rifle_)),
            proto::RESULT_RATE_LIMITED);
}

TEST_F(CombatTest, IntervalOfAWeaponHoldsAfterAnEditShortensThatOfItsType) {
  const ObjectId launcher = add_weapon(alice_, 5'000);
  start_with_weapons();
  proto::Content content;
  ASSERT_TRUE(content.ParseFromString(definition_.content()));
  *content.mutable_types()->rbegin()->mutable_public_state() = make_weapon(50);
  proto::WorldDefinition definition = definition_;
  definition.set_version(definition.version() + 1);
  definition.set_content(content.SerializeAsString());
  install_definition(definition);

  EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", launcher)), proto::RESULT_OK);
  for (const ObjectId weapon : {launcher, rifle_, launcher}) {
    cluster_.run_for(600ms);
    EXPECT_EQ(run_action(alice_, make_item_action(carol_, "attack", weapon)),
              proto::RESULT_RATE_LIMITED);
  }
}

TEST_F(CombatTest, FirstShotOfAWeaponWithoutATypeRewindsATargetInAnotherPartition) {
  start_cluster();
  cluster_.run_for(500ms);
  const Vector3 position = run_carol(300ms);
  EXPECT_EQ(run_attack(make_shot(carol_, position)), 10U);
}

// Without a weapon in the world's files or in its partition, a handoff saves no path.
TEST_F(CombatTest, KnownDefectFirstShotOfAWeaponWithoutATypeIsNotRewoundAcrossAHandoff) {
  start_cluster();
  cluster_.run_for(500ms);
  const Vector3 position = run_carol(300ms);
  install_map({{west_partition, get_session("west")}});
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_object(carol_).partition == west_partition; }, 100ms));
  EXPECT_EQ(run_attack(make_shot(carol_, position)), 0U);
}

TEST_F(CombatTest, WeaponWithoutATypeRewindsItsTarget) {
  const ObjectId dave = add_character(460, 100);
  start_cluster();
  const Vector3 position = get_object(dave).pose.position;
  send_move(dave, {0, 8'000, 0});
  cluster_.run_for(300ms);
  EXPECT_EQ(run_attack(make_shot(dave, position)), 10U);
}

TEST_F(CombatTest, AttackOnAnOfflineCharacterIsRefused) {
  const ObjectId dave = add_character(480, 100);
  start_with_weapons();
  for (const ObjectId target : {dave, carol_}) {
    log_out(target);
    EXPECT_EQ(run_action(alice_, make_item_action(target, "attack", rifle_)),
              proto::RESULT_UNKNOWN_TARGET);
  }
}

TEST_F(CombatTest, RewindCoversTheSameTimeAfterEachChangeOfTheClockRate) {
  auto route = script::parse_text<proto::Route>("speed_mm_per_s: 8000");
  *route.add_waypoints() = to_proto(make_pose(520, 900).position);
  const ObjectId npc =
      add_object(game::make_npc(proto::KIND_NPC_PEDESTRIAN, {}, make_pose(520, 70), route));
  start_with_weapons();
  const auto set_cost = [&](std::uint32_t cost_us) {
    proto::Action action;
    action.mutable_set_script_cost()->set_cost_us(cost_us);
    ASSERT_EQ(run_action(bob_, action), proto::RESULT_OK);
  };
  const auto shoot_after = [&](Duration delay) {
    const Vector3 position = get_object(npc).pose.position;
    cluster_.run_for(delay);
    return run_attack(make_shot(npc, position));
  };
  cluster_.run_for(3s);
  set_cost(1'000'000);
  EXPECT_EQ(shoot_after(3s), 0U);
  cluster_.run_for(10s);
  set_cost(0);
  cluster_.run_for(600ms);
  EXPECT_EQ(shoot_after(400ms), 10U);
}

TEST_F(CombatTest, BurstOfReportsMovesTheMuzzleNoFurtherThanTheSpeedLimit) {
  std::vector<level::Triangle> wall;
  level::append_box_triangles({make_pose(490, 90).position, make_pose(490.3, 104, 5).position},
                              wall);
  add_level(wall);
  start_with_weapons();
  report_pose(alice_, make_pose(487.3, 100));
  ASSERT_TRUE(cluster_.run_until([&] { return get_x_m(alice_) > 487; }, 1s));
  proto::Action shot = make_shot(carol_, get_object(carol_).pose.position);
  *shot.mutable_attack()->mutable_aim()->mutable_origin() =
      to_proto(make_pose(487, 107, 1).position);
  *shot.mutable_attack()->mutable_aim()->mutable_direction() = to_proto(make_pose(33, -7).position);
  EXPECT_EQ(run_attack(shot), 0U);
}

TEST_F(CombatTest, NpcIsRewoundAndStopsUntilAScriptHealsIt) {
  auto route = script::parse_text<proto::Route>("speed_mm_per_s: 8000");
  *route.add_waypoints() = to_proto(make_pose(520, 900).position);
  const ObjectId npc =
      add_object(game::make_npc(proto::KIND_NPC_PEDESTRIAN, {}, make_pose(520, 90), route));
  start_with_weapons(R"(
    nimbara.before_damage(function(target) return target.health end)
    nimbara.on_incapacitation(function(npc) nimbara.set_timer(npc, "heal", 2) end)
    nimbara.on_timer("heal", function(npc) nimbara.change_health(npc, 1) end))");
  const Vector3 position = get_object(npc).pose.position;
  cluster_.run_for(300ms);
  EXPECT_EQ(run_attack(make_shot(npc, position)), 100U);
  EXPECT_EQ(get_object(npc).pose.velocity, Vector3{});
  cluster_.run_for(2500ms);
  EXPECT_NE(get_object(npc).pose.velocity, Vector3{});
}

TEST_F(CombatTest, HandlersSeeOnlyTheAttackThatHits) {
  game::add_building(definition_, make_pose(525, 90), make_pose(526, 110, 5));
  const ObjectId walled_attacker = add_character(530, 100);
  const ObjectId walled_rifle = add_weapon(walled_attacker);
  start_with_weapons(R"(
    nimbara.before_damage(function(target, hit)
      nimbara.emit_event(string.format("hit_%s_%.0f", hit.weapon_type, 10 * hit.position.z))
      return hit.amount * hit.attacker.balance
    end)
    nimbara.on_incapacitation(function(target, hit)
      nimbara.emit_event(string.format("kill_%d_%d", hit.attacker.id, hit.amount))
    end))");
  EXPECT_EQ(run_attack(make_item_action(carol_, "attack", walled_rifle), walled_attacker), 0U);
  EXPECT_EQ(run_attack(make_shot(carol_, get_object(carol_).pose.position)), 100U);
  EXPECT_THAT(collect_event_names(), ElementsAre("hit_rifle_10", "damage", "kill_1_100"));
}

TEST_F(CombatTest, RefusalOrErrorOfBeforeDamageCancelsTheHit) {
  start_with_weapons(R"(nimbara.before_damage(function(target, hit)
    if hit.is_aimed then return -1 end
    nimbara.refuse("unaimed")
  end))");
  EXPECT_EQ(run_attack(make_item_action(carol_, "attack", rifle_)), 0U);
  EXPECT_EQ(run_attack(make_shot(carol_, get_object(carol_).pose.position)), 0U);
  EXPECT_THAT(collect_event_names(), ElementsAre("script_error"));
  EXPECT_TRUE(get_store().get_messages().empty());
}

}  // namespace
}  // namespace nimbara::simulation
