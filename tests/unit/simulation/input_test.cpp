#include "core/limits.h"
#include "core/planted_bugs.h"
#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

// Alice is in the west partition; Bob and the shop are in the east one.
class InputTest : public NodeFixture {
 protected:
  InputTest() { start_cluster(); }

  [[nodiscard]] std::int64_t get_balance(ObjectId id) const {
    return get_object(id).data->balance();
  }
  void pay_bob(std::uint64_t sequence) {
    send_input(make_action_input(alice_, sequence, make_action(bob_, "remote_pay { amount: 1 }")));
  }

  const ObjectId alice_ = add_character(498, 100);
  const ObjectId bob_ = add_character(502, 100);
  const ObjectId shop_ = add_object(game::make_shop({}, make_pose(503, 100), 100));
  const ObjectId distant_door_ = add_object(game::make_door({}, make_pose(900, 100)));
  const ObjectId alice_item_ = add_object(game::make_item({}, alice_, 5));
  const ObjectId shop_item_ = add_object(game::make_item({}, shop_, 30));
};

TEST_F(InputTest, ReorderedAndRepeatedActionsApplyOnceInOrder) {
  for (const std::uint64_t sequence : {3, 2, 2, 1, 1, 5}) pay_bob(sequence);
  cluster_.run_for(300ms);
  for (const std::uint64_t sequence : {1, 2, 3}) pay_bob(sequence);
  cluster_.run_for(300ms);
  EXPECT_EQ(get_last_action_sequence(alice_), 3U);
  EXPECT_EQ(get_balance(alice_), 97);
  EXPECT_EQ(get_balance(bob_), 103);
  EXPECT_EQ(get_object(alice_).partition, west_partition);
}

TEST_F(InputTest, PlantedBugAppliesARepeatedActionTwice) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const proto::Action create = make_action({}, "create_object { kind: KIND_ITEM }");
  plant_bug("no_input_deduplication");
  send_input(make_action_input(alice_, 1, create));
  send_input(make_action_input(alice_, 1, create));
  cluster_.run_for(200ms);
  plant_bug("");
  EXPECT_EQ(get_store().get_held_ids(alice_).size(), 3U);
}

TEST_F(InputTest, ActionBeyondTheUnacknowledgedWindowWaitsForAnAcknowledgement) {
  for (std::uint64_t sequence = 1; sequence <= max_action_window + 1; ++sequence) {
    proto::Input input = make_action_input(alice_, sequence, make_action({}, "dismount {}"));
    input.mutable_action()->set_acknowledged_sequence(0);
    send_input(input);
  }
  cluster_.run_for(200ms);
  EXPECT_EQ(get_last_action_sequence(alice_), max_action_window);
  EXPECT_EQ(run_action(alice_, make_action({}, "dismount {}")), proto::RESULT_NOT_COUPLED);
}

TEST_F(InputTest, CrossOwnerPurchaseIsSavedByTheNextStep) {
  const std::size_t step_count = count_batches(east_partition, proto::BATCH_STEP);
  ASSERT_TRUE(cluster_.run_until(
      [&] { return count_batches(east_partition, proto::BATCH_STEP) > step_count; }, 1s));
  cluster_.run_for(25ms);
  EXPECT_EQ(run_action(alice_, make_item_action(shop_, "buy", shop_item_)), proto::RESULT_OK);
  EXPECT_EQ(count_batches(east_partition, proto::BATCH_STEP), step_count + 2);
  EXPECT_EQ(get_object(shop_item_).holder, alice_);
  EXPECT_EQ(get_object(shop_).epoch, Epoch{2});
}

TEST_F(InputTest, ActorPullsATargetThatIsTheLowerAnchor) {
  EXPECT_EQ(run_action(alice_, make_item_action(bob_, "give", alice_item_)), proto::RESULT_OK);
  EXPECT_EQ(get_object(alice_item_).holder, bob_);
  EXPECT_EQ(get_object(bob_).partition, west_partition);
}

TEST_F(InputTest, InvalidForeignTargetsAreRefusedWithoutAHandoff) {
  const Epoch epoch = get_object(alice_).epoch;
  EXPECT_EQ(run_action(alice_, make_action(distant_door_, "toggle_door {}")),
            proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(run_action(alice_, make_action(ObjectId{999}, "toggle_door {}")),
            proto::RESULT_UNKNOWN_TARGET);
  EXPECT_EQ(run_action(alice_, make_action(shop_, "remote_pay { amount: 1 }")),
            proto::RESULT_WRONG_KIND);
  EXPECT_EQ(get_object(alice_).epoch, epoch);
}

TEST_F(InputTest, ActionAfterAnUnsavedTeleportUsesTheNewPosition) {
  send_input(make_action_input(alice_, 1, game::make_teleport_action({}, make_pose(901, 100))));
  send_input(make_action_input(alice_, 2, make_action(distant_door_, "toggle_door {}")));
  cluster_.run_for(200ms);
  EXPECT_TRUE(game::get_public_state(*get_object(distant_door_).data).is_open());
}

TEST_F(InputTest, PulledCharacterReturnsToThePartitionOfItsPosition) {
  ASSERT_EQ(run_action(alice_, make_action(distant_door_, "delete_object {}")), proto::RESULT_OK);
  ASSERT_EQ(run_action(bob_, game::make_teleport_action({}, make_pose(800, 100))),
            proto::RESULT_OK);
  ASSERT_EQ(run_action(alice_, game::make_teleport_action({}, make_pose(100, 100))),
            proto::RESULT_OK);
  cluster_.run_for(100ms);
  ASSERT_EQ(run_action(alice_, make_action(bob_, "set_script_cost {}")), proto::RESULT_OK);
  cluster_.run_for(200ms);
  EXPECT_EQ(get_object(bob_).partition, west_partition);
  cluster_.run_for(500ms);
  EXPECT_EQ(get_object(bob_).partition, east_partition);
}

TEST_F(InputTest, SecondLoginFencesTheFirst) {
  const proto::Input stale_action =
      make_action_input(alice_, 1, make_item_action({}, "consume", alice_item_));
  proto::Input stale_login = make_input(alice_);
  stale_login.mutable_login()->set_nonce(77);
  log_in(alice_);
  send_input(stale_action);
  send_input(stale_login);
  cluster_.run_for(200ms);
  EXPECT_EQ(get_last_action_sequence(alice_), 0U);
  EXPECT_EQ(get_object(alice_).data->input().login_epoch(), 2U);
}

TEST_F(InputTest, OfflineCharacterBecomesDormantAndStillReceivesAGift) {
  proto::Input logout = make_input(bob_);
  logout.mutable_logout();
  send_input(logout);
  cluster_.run_for(3s);
  EXPECT_EQ(get_object(bob_).layers, 0);
  EXPECT_EQ(get_object(bob_).session, SessionId{});

  EXPECT_EQ(run_action(alice_, make_item_action(bob_, "remote_give", alice_item_)),
            proto::RESULT_OK);
  cluster_.run_for(3s);
  EXPECT_EQ(get_object(alice_item_).holder, bob_);
  EXPECT_EQ(get_object(bob_).session, SessionId{});
}

TEST_F(InputTest, RateLimitedActionSavesOnlyItsRefusal) {
  proto::Input input = make_action_input(alice_, 1, {});
  input.mutable_action()->set_is_rate_limited(true);
  send_input(input);
  cluster_.run_for(100ms);
  ASSERT_EQ(get_last_action_sequence(alice_), 1U);
  EXPECT_EQ(get_object(alice_).data->input().results(0).code(), proto::RESULT_RATE_LIMITED);
}

TEST_F(InputTest, ExpiredOfferLeavesTheSavedState) {
  ASSERT_EQ(run_action(alice_, make_action(bob_, "offer_trade { offered_cash: 1 }")),
            proto::RESULT_OK);
  cluster_.run_for(game::trade_offer_timeout - 200ms);
  EXPECT_NE(get_object(bob_).data->controller_state(), "");
  cluster_.run_for(400ms);
  EXPECT_EQ(get_object(bob_).data->controller_state(), "");
}

TEST_F(InputTest, OnlyASilentCharacterIsLoggedOut) {
  cluster_.run_for(game::input_timeout / 2);
  proto::Input keep_alive = make_input(alice_);
  keep_alive.mutable_keep_alive();
  send_input(keep_alive);
  cluster_.run_for(game::input_timeout / 2 + 1s);
  EXPECT_EQ(get_object(alice_).layers, game::online_character_layers);
  EXPECT_EQ(get_object(bob_).layers, 0);
}

TEST_F(InputTest, StallOfTheNodeLogsNobodyOut) {
  west_host_.pause();
  cluster_.run_for(game::input_timeout + 1s);
  west_host_.resume();
  cluster_.run_for(1s);
  EXPECT_EQ(get_object(alice_).layers, game::online_character_layers);
}

TEST_F(InputTest, TwoPartitionsOfOneNodeSaveNewIdsInAscendingOrder) {
  const SessionId session = get_session("west");
  install_map({{west_partition, session, 500}, {PartitionId{3}, session}}, get_session("east"));
  cluster_.run_for(100ms);
  const proto::Action create = make_action({}, "create_object { kind: KIND_ITEM }");
  send_input(make_action_input(bob_, 1, create));
  send_input(make_action_input(alice_, 1, create));
  send_input(make_action_input(bob_, 2, create));
  cluster_.run_for(200ms);
  EXPECT_EQ(get_store().get_held_ids(alice_).size(), 2U);
  EXPECT_EQ(get_store().get_held_ids(bob_).size(), 2U);
}

}  // namespace
}  // namespace nimbara::simulation
