// Damage and staff commands whose target has another owner.
#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

proto::Object make_large_child(ObjectId parent) {
  proto::Object child = game::make_container({}, make_pose(900, 100));
  proto::PublicState state;
  state.set_name(std::string(16'000, 'x'));
  state.set_parent(to_number(parent));
  child.mutable_data()->set_public_state(state.SerializeAsString());
  return child;
}

class RoleplayTest : public NodeFixture {
 protected:
  void run_command(ObjectId actor, ObjectId target, const std::string& command) {
    ASSERT_EQ(run_action(actor, make_action(target, "staff { staff_name: 'sam' reason: 'why' " +
                                                        command + "}")),
              proto::RESULT_OK);
    cluster_.run_for(200ms);
  }
};

TEST_F(RoleplayTest, DamageCrossesOwnersWithoutAHandoffAndStopsItsVictim) {
  const ObjectId attacker = add_character(450, 100);
  const ObjectId victim = add_character(550, 100);
  proto::Object rifle = game::make_item({}, attacker, 0);
  proto::PublicState state;
  state.set_weapon_damage(100);
  state.set_weapon_range_mm(200'000);
  rifle.mutable_data()->set_public_state(state.SerializeAsString());
  const ObjectId weapon = add_object(rifle);
  start_cluster();
  send_move(victim, {5000, 0, 0});
  ASSERT_EQ(run_action(attacker, make_item_action(victim, "attack", weapon)), proto::RESULT_OK);
  cluster_.run_for(200ms);
  EXPECT_EQ(game::get_public_state(*get_object(victim).data).damage(), 100U);
  EXPECT_EQ(get_object(victim).pose.velocity, Vector3{});
  EXPECT_EQ(get_object(victim).partition, east_partition);
  EXPECT_EQ(get_object(attacker).partition, west_partition);
}

TEST_F(RoleplayTest, FreezeHoldsAcrossAHandoff) {
  const ObjectId staff = add_character(100, 100);
  const ObjectId player = add_character(900, 100);
  start_cluster();
  run_command(staff, player, "freeze { is_enabled: true }");
  run_command(staff, player, "teleport { position { x: 819200 } }");
  send_move(player, {5000, 0, 0});
  cluster_.run_for(200ms);
  EXPECT_EQ(get_object(player).partition, west_partition);
  EXPECT_EQ(get_x_m(player), 200);
  run_command(staff, player, "freeze {}");
  EXPECT_GT(get_x_m(player), 200);
}

// Their public sections together exceed max_session_record_byte_count.
TEST_F(RoleplayTest, KickDetachesChildrenOfAnyTotalSize) {
  constexpr std::uint64_t child_count = 1'200;
  const ObjectId staff = add_character(100, 100);
  proto::Object character = game::make_character({}, make_pose(900, 100), 0);
  for (std::uint64_t index = 0; index < child_count; ++index)
    character.mutable_data()->add_links(to_number(staff) + 2 + index);
  character.set_layers(game::online_character_layers);
  const ObjectId player = add_object(character);
  proto::Object child = make_large_child(player);
  child.mutable_data()->add_links(to_number(player));
  for (std::uint64_t index = 0; index < child_count; ++index) add_object(child);
  start_cluster();
  ASSERT_NE(get_object(player).data->input().login_nonce(), 0U);

  run_command(staff, player, "kick {}");
  cluster_.run_for(500ms);

  ASSERT_EQ(get_object(player).data->input().login_nonce(), 0U);
  for (const std::uint64_t id : character.data().links()) {
    const Object detached = get_object(ObjectId{id});
    ASSERT_TRUE(detached.data->links().empty());
    ASSERT_EQ(game::get_public_state(*detached.data).parent(), 0U);
  }
}

TEST_F(RoleplayTest, NextOwnerClearsAParentWithoutALink) {
  const ObjectId child = add_object(make_large_child(add_character(900, 100)));
  start_cluster();
  cluster_.run_for(200ms);

  EXPECT_EQ(game::get_public_state(*get_object(child).data).parent(), 0U);
}

TEST_F(RoleplayTest, ServiceCharacterStaysHiddenAndOwnedUntilItsInputTimeout) {
  const ObjectId character = add_character(100, 100);
  start_cluster();
  proto::Input input = make_input(character);
  input.mutable_logout();
  send_input(input);
  cluster_.run_for(200ms);
  input = make_input(character);
  input.mutable_login()->set_nonce(5);
  input.mutable_login()->set_is_service(true);
  send_input(input);
  cluster_.run_for(game::input_timeout - 10s);
  EXPECT_EQ(get_object(character).layers, 0);
  EXPECT_NE(get_object(character).session, SessionId{});
  cluster_.run_for(20s);
  EXPECT_EQ(get_object(character).session, SessionId{});
}

}  // namespace
}  // namespace nimbara::simulation
