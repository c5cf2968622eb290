// Large frames, stalled links and lost records must neither end a healthy session nor hang one.
#include "tests/unit/gateway/district_fixture.h"
#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using Event = ConnectionEvent::Type;

class SessionSurvivalTest : public ScriptedClientFixture {
 protected:
  // Adds 8 MB of public state near the origin.
  void add_large_objects() {
    proto::PublicState state;
    state.set_name(std::string(8'000, 'x'));
    for (int index = 0; index < 1'000; ++index) {
      get_log().edit_object(get_log().add_object(proto::KIND_CONTAINER, make_pose(5, 5)),
                            [state](Object&, proto::ObjectData& data) {
                              data.set_public_state(state.SerializeAsString());
                            });
    }
    cluster_.run_for(100ms);
  }

  // Adds an object outside the near set, and returns whether it enters the view within `timeout`.
  bool wait_for_entry(const Player& player, Duration timeout) {
    const ObjectId id = get_log().add_object(proto::KIND_CONTAINER, make_pose(50, 0));
    return cluster_.run_until([&] { return player.get_client().find_object(id) != nullptr; },
                              timeout);
  }

  static void send_action(const Player& player) {
    player.post_command([](Client& client) { client.send_action({}); });
  }

  void discard_saved_actions(ObjectId character) {
    get_log().edit_object(character, [](Object&, proto::ObjectData& data) {
      data.mutable_input()->clear_last_action_sequence();
      data.mutable_input()->clear_results();
    });
  }

  SimulatedHost& gateway_ = add_gateway();
};

TEST_F(SessionSurvivalTest, FrameAboveTheQueueLimitReachesSlowClients) {
  const Player& resident = log_in("resident");
  resident.host->downlink_bytes_per_second = 1e6;
  add_large_objects();
  get_log().add_account("newcomer", make_pose(0, 0));
  const Player& newcomer = start_player({.token = make_token("newcomer")});
  newcomer.host->downlink_bytes_per_second = 1e6;
  send_action(resident);
  cluster_.run_for(10s);

  for (const Player* player : {&resident, &newcomer}) {
    EXPECT_EQ(player->get_client().get_view().size(), 1'002U);
    EXPECT_EQ(player->count_events(Event::active_closed), 0U);
  }
  EXPECT_THAT(resident.result_sequences, ElementsAre(1));
}

TEST_F(SessionSurvivalTest, LargeFrameDelaysEntriesForOneSecondAtMost) {
  add_large_objects();
  EXPECT_TRUE(wait_for_entry(log_in("ada"), 1'400ms));
}

TEST_F(SessionSurvivalTest, UpsertOfUnchangedItemsResendsNothing) {
  const Player& player = log_in("ada");
  std::vector<ObjectId> items(100);
  for (ObjectId& id : items)
    id = get_log().add_item(player.get_client().get_character(), std::string(5'000, 'x'));
  cluster_.run_for(3s);
  const std::uint64_t byte_count = player.get_client().get_received_byte_count();

  for (const ObjectId id : items) get_log().edit_object(id, [](Object&, proto::ObjectData&) {});
  get_log().edit_object(items[0], [](Object&, proto::ObjectData& data) { data.set_quantity(3); });
  EXPECT_TRUE(wait_for_entry(player, 300ms));
  EXPECT_LT(player.get_client().get_received_byte_count() - byte_count, 10'000U);
  EXPECT_EQ(player.get_client().get_private_state().inventory.at(0).quantity, 3);
}

TEST_F(SessionSurvivalTest, DelayedMessagesOfAnAbandonedLoginReplaceNoSession) {
  const Player& player = log_in("ada");
  proto::ToGateway ping;
  ping.mutable_ping();
  start_script({make_hello("ada").SerializeAsString(), ping.SerializeAsString()});
  cluster_.run_for(3s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
}

TEST_F(SessionSurvivalTest, AcknowledgementFromBeforeALoginDoesNotReplaceIt) {
  log_in("ada");
  const ScriptedClient& abandoned = start_script({make_hello("ada").SerializeAsString()});
  cluster_.run_for(500ms);
  proto::ToGateway delayed_ping;
  delayed_ping.mutable_ping();
  delayed_ping.set_received_byte_count(abandoned.received_byte_count);
  ASSERT_GT(delayed_ping.received_byte_count(), 0U);
  const Player& player = start_player({.token = make_token("ada")});
  cluster_.run_for(500ms);
  ASSERT_TRUE(player.get_client().is_logged_in());

  abandoned.environment.send(abandoned.connection, delayed_ping.SerializeAsString());
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
  abandoned.send_ping(/*acknowledgement_delay_ms=*/0);
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::replaced);
}

TEST_F(SessionSurvivalTest, MessagesThatWaitedInAStalledLinkKeepTheRate) {
  const Player& player = log_in("ada");
  cluster_.get_network().isolate(*player.host);
  for (int index = 0; index < 13'000; ++index) {
    player.post_command([](Client& client) { client.send_move({}, 0); });
    cluster_.run_for(1ms);
  }
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  ASSERT_EQ(player.get_end_reason(), SessionEndReason::none);
  EXPECT_EQ(player.count_events(Event::active_closed), 0U);
  EXPECT_EQ(player.get_client().get_private_state().last_move_sequence, 13'000U);
}

TEST_F(SessionSurvivalTest, LossOfASavedActionEndsTheSession) {
  const Player& player = log_in("ada");
  send_action(player);
  cluster_.run_for(1s);
  discard_saved_actions(player.get_client().get_character());
  cluster_.run_for(6s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::expired);
}

TEST_F(SessionSurvivalTest, LossOfASavedActionEndsTheSessionOnAnotherGateway) {
  const Player& player = log_in("ada");
  send_action(player);
  cluster_.run_for(1s);
  gateway_.kill();
  discard_saved_actions(player.get_client().get_character());
  cluster_.run_for(1s);
  gateway_.restart();
  send_action(player);
  cluster_.run_for(7s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::expired);
}

TEST_F(SessionSurvivalTest, LossOfTheCharacterEndsTheSession) {
  const Player& player = log_in("ada");
  get_log().delete_object(player.get_client().get_character());
  cluster_.run_for(6s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::expired);
}

TEST_F(SessionSurvivalTest, LossOfManyRecordsEndsAResumption) {
  const Player& player = log_in("ada");
  cluster_.run_for(60s);
  send_action(player);
  cluster_.run_for(1s);
  for (SimulatedHost* host : {&gateway_, &log_host_}) host->kill();
  log_host_.restart();
  cluster_.run_for(1ms);
  get_log().add_account("ada", make_pose(0, 0));
  gateway_.restart();
  cluster_.run_for(8s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::expired);
}

TEST_F(SessionSurvivalTest, ResultPrecedesTheLogoutAfterAStalledDownlink) {
  add_gateway();
  const Player& player = log_in("ada");
  cluster_.run_for(3s);
  cluster_.get_network().block(get_active_gateway(player), *player.host);
  send_action(player);
  player.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(2s);
  EXPECT_THAT(player.result_sequences, ElementsAre(1));
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::logged_out);
}

TEST_F(SessionSurvivalTest, LogoutIsSavedDespiteUnsentActionsAndAStalledDownlink) {
  const Player& player = log_in("ada");
  const ObjectId character = player.get_client().get_character();
  cluster_.run_for(3s);
  cluster_.get_network().block(gateway_, *player.host);
  for (int index = 0; index < 65; ++index) send_action(player);
  player.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(6s);
  EXPECT_EQ(get_log().get_object(character).data->input().login_nonce(), 0U);
}

TEST_F(SessionSurvivalTest, RepeatedHelloContinuesTheSavedLogin) {
  const ObjectId character = get_log().add_account("ada", make_pose(0, 0));
  const auto get_epoch = [&] {
    return get_log().get_object(character).data->input().login_epoch();
  };
  const Player& player = start_player({.token = make_token("ada")});
  ASSERT_TRUE(cluster_.run_until([&] { return get_epoch() == 1; }, 1s));
  ASSERT_FALSE(player.get_client().is_logged_in());
  gateway_.kill();
  gateway_.restart();
  cluster_.run_for(3s);
  EXPECT_TRUE(player.get_client().is_logged_in());
  EXPECT_EQ(get_epoch(), 1U);
}

TEST_F(SessionSurvivalTest, LogoutWaitsUntilTheClientHasReadItsResults) {
  get_log().add_account("ada", make_pose(0, 0));
  proto::ToGateway action;
  action.mutable_action()->set_sequence(1);
  proto::ToGateway logout;
  logout.mutable_logout();
  const ScriptedClient& client =
      start_script({make_hello("ada").SerializeAsString(), action.SerializeAsString(),
                    logout.SerializeAsString()});
  cluster_.run_for(1s);
  ASSERT_FALSE(client.is_disconnected);

  client.send_ping(/*acknowledgement_delay_ms=*/0);
  cluster_.run_for(200ms);
  EXPECT_EQ(client.last_message.close().reason(), proto::FromGateway::Close::REASON_LOGGED_OUT);
}

TEST_F(SessionSurvivalTest, GatewayRepeatsAMoveAgainstTheMoveTimeout) {
  log_in("ada").post_command([](Client& client) { client.send_move({1'000, 0, 0}, 0); });
  cluster_.run_for(10s);
  get_log().received_inputs.clear();
  cluster_.run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(get_log().received_inputs, &proto::Input::has_move));
}

using DistrictSessionSurvivalTest = DistrictFixture;

TEST_F(DistrictSessionSurvivalTest, LostCharacterEndsItsSessionButOneInTransitDoesNot) {
  SimulatedHost& gateway = add_gateway();
  const Player& lost = log_in_at("lost", make_pose(-10, 0), 0);
  const Player& crossing = log_in_at("crossing", make_pose(-10, 0), 0);
  get_shard(0).delete_object(lost.get_client().get_character());
  const FakeTransit transit =
      get_shard(0).seal_group(crossing.get_client().get_character(), ShardId{1});
  cluster_.run_for(10s);
  EXPECT_EQ(lost.get_end_reason(), SessionEndReason::expired);

  gateway.kill();
  gateway.restart();
  cluster_.run_for(10s);
  get_shard(1).import_group(transit);
  cluster_.run_for(1s);
  EXPECT_EQ(crossing.events.back().type, Event::switched);
}

}  // namespace
}  // namespace nimbara
