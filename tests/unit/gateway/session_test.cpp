#include "core/limits.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using Event = ConnectionEvent::Type;

class SessionTest : public GatewayFixture {
 protected:
  SessionTest() { add_gateway(); }

  static void send_actions(const Player& player, std::size_t action_count) {
    player.post_command([=](Client& client) {
      for (std::size_t index = 0; index < action_count; ++index) client.send_action({});
    });
  }
  [[nodiscard]] std::size_t count_inputs(proto::Input::TypeCase type) const {
    return std::ranges::count(get_log().received_inputs, type, &proto::Input::type_case);
  }
  [[nodiscard]] std::size_t count_admitted_actions() const {
    std::set<std::uint64_t> sequences;
    for (const proto::Input& input : get_log().received_inputs) {
      if (input.has_action() && !input.action().is_rate_limited())
        sequences.insert(input.action().sequence());
    }
    return sequences.size();
  }
  // Leaves the account 10 actions of its burst, which are the refill of this second.
  void consume_burst(const Player& player) {
    send_actions(player, 1'024);
    cluster_.run_for(1s);
    ASSERT_EQ(count_admitted_actions(), 1'024U);
  }
};

TEST_F(SessionTest, ShowsSavedMoveToSenderAndObserver) {
  const Player& mover = log_in("mover");
  const Player& observer = log_in("observer", make_pose(5, 0));
  mover.post_command([](Client& client) {
    EXPECT_EQ(client.send_move({2'000, 0, 0}, 0x4000), 1U);
  });
  cluster_.run_for(125ms);

  const Object& saved = get_log().get_object(mover.get_client().get_character());
  EXPECT_EQ(mover.get_client().get_private_state().pose, saved.pose);
  EXPECT_EQ(mover.get_client().get_private_state().tick, saved.tick);
  const ViewObject* seen = observer.get_client().find_object(saved.id);
  ASSERT_NE(seen, nullptr);
  EXPECT_EQ(seen->last_move_sequence, 1U);
  EXPECT_EQ(seen->heading, 0x4000);
  EXPECT_EQ(seen->kind, proto::KIND_PLAYER_CHARACTER);
}

TEST_F(SessionTest, RejectsExpiredToken) {
  const Player& player = start_player({.token = make_token("ada", -1s)});
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::token_rejected);
  EXPECT_TRUE(get_log().received_inputs.empty());
}

TEST_F(SessionTest, StampsPrivilegeFromToken) {
  for (const bool is_privileged : {false, true}) {
    const ObjectId character = get_log().add_account("ada", make_pose(0, 0));
    const Player& player = start_player({.token = make_token("ada", 1h, is_privileged)});
    wait_for_login(player);
    send_actions(player, 1);
    cluster_.run_for(10ms);
    const proto::Input& input = get_log().received_inputs.back();
    ASSERT_TRUE(input.has_action());
    EXPECT_EQ(input.character(), to_number(character));
    EXPECT_EQ(input.login_epoch(), 1U);
    EXPECT_EQ(input.action().is_privileged(), is_privileged);
  }
}

TEST_F(SessionTest, ResendsLostInputs) {
  const Player& player = log_in("ada");
  get_log().drops_inputs = true;
  send_actions(player, 3);
  player.post_command([](Client& client) { client.send_move({}, 0); });
  cluster_.run_for(1s);
  EXPECT_TRUE(player.result_sequences.empty());
  get_log().drops_inputs = false;
  cluster_.run_for(200ms);
  EXPECT_EQ(player.get_client().get_private_state().last_move_sequence, 1U);
  cluster_.run_for(1500ms);
  EXPECT_THAT(player.result_sequences, ElementsAre(1, 2, 3));
}

TEST_F(SessionTest, UnappliedActionIsRepeatedWithBackoffAndAtOnceForANewLeader) {
  const Player& player = log_in("ada");
  get_log().drops_inputs = true;
  send_actions(player, 1);
  cluster_.run_for(5s);
  const auto count_actions = [&] {
    return std::ranges::count_if(get_log().received_inputs, &proto::Input::has_action);
  };
  const auto action_count = count_actions();
  EXPECT_LE(action_count, 7);

  ASSERT_TRUE(cluster_.run_until([&] { return count_actions() > action_count; }, 2s));
  get_log().drops_inputs = false;
  get_log().start_term();
  cluster_.run_for(200ms);
  EXPECT_THAT(player.result_sequences, ElementsAre(1));
}

TEST_F(SessionTest, ResendsDroppedActionsAtOnce) {
  const Player& player = log_in("ada");
  get_log().drops_inputs = true;
  send_actions(player, 2);
  cluster_.run_for(20ms);
  get_log().drops_inputs = false;
  proto::FromReplica message;
  message.mutable_dropped_inputs()->add_characters(to_number(player.get_client().get_character()));
  get_log().broadcast_message(message);
  cluster_.run_for(150ms);
  EXPECT_THAT(player.result_sequences, ElementsAre(1, 2));
}

// The connection to the leader stays open, and its queue exceeds the limit of 4 MiB.
TEST_F(SessionTest, ResendsTheActionsThatABacklogToTheLeaderHasDropped) {
  std::array<const Player*, 6> senders{};
  for (std::size_t index = 0; index < senders.size(); ++index)
    senders.at(index) = &log_in(fmt::format("sender{}", index));
  const Player& player = log_in("ada");
  cluster_.get_network().block(get_active_gateway(player), log_host_);
  for (const Player* sender : senders) {
    sender->post_command([](Client& client) {
      proto::Action action;
      action.mutable_script()->set_name(std::string(16'000, 'a'));
      for (std::uint64_t count = 0; count < max_action_window; ++count) client.send_action(action);
    });
  }
  cluster_.run_for(100ms);
  send_actions(player, 3);
  cluster_.run_for(1'200ms);
  cluster_.get_network().heal();
  cluster_.run_for(200ms);
  EXPECT_THAT(player.result_sequences, ElementsAre(1, 2, 3));
}

TEST_F(SessionTest, RefusesActionsAboveRateLimitAtOnce) {
  const Player& player = log_in("ada");
  consume_burst(player);
  send_actions(player, 200);
  cluster_.run_for(400ms);
  ASSERT_EQ(player.result_sequences.size(), 1'224U);
  for (std::size_t index = 0; index < 1'224; ++index) {
    EXPECT_EQ(player.result_sequences[index], index + 1);
  }
  EXPECT_THAT(count_admitted_actions(), testing::AllOf(testing::Ge(1'034U), testing::Le(1'038U)));
}

TEST_F(SessionTest, NewLoginDoesNotRefillTheBurst) {
  consume_burst(log_in("ada"));
  const Instant start_time = log_host_.get_time();
  const Player& player = start_player({.token = make_token("ada")});
  wait_for_login(player);
  send_actions(player, 200);
  cluster_.run_for(400ms);
  EXPECT_EQ(player.result_sequences.back(), 1'224U);
  EXPECT_LE(count_admitted_actions(), 1'034U + (log_host_.get_time() - start_time) / 100ms);
}

TEST_F(SessionTest, AdmitsTheWholeBacklogOfAClientThatKeptTheRate) {
  const Player& player = log_in("ada");
  std::size_t action_count = 0;
  for (const bool restarts_gateway : {false, true}) {
    get_log().drops_inputs = true;
    for (int index = 0; index < 300; ++index, ++action_count) {
      send_actions(player, 1);
      cluster_.run_for(100ms);
    }
    if (restarts_gateway) {
      gateways_.begin()->second->kill();
      gateways_.begin()->second->restart();
    }
    get_log().drops_inputs = false;
    cluster_.run_for(5s);
    EXPECT_EQ(player.result_sequences.size(), action_count);
    EXPECT_EQ(count_admitted_actions(), action_count);
  }
}

TEST_F(SessionTest, BoundsThePendingActionsAndTheSavedRefusalsOfAFlood) {
  const Player& player = log_in("ada");
  for (int second = 0; second < 10; ++second) {
    send_actions(player, 1'100);
    player.post_command([](Client& client) {
      EXPECT_EQ(client.export_actions().actions.size(), 1'024U);
      EXPECT_EQ(client.send_action({}), 0U);
    });
    cluster_.run_for(1s);
  }
  // The burst admits the actions of the first second, so the refusals last 9 s.
  constexpr std::size_t max_result_count = 1'024 + 10 * 10 + 1'024 + 9 * 200;
  EXPECT_LE(player.result_sequences.size(), max_result_count);
  EXPECT_GE(player.result_sequences.size(), max_result_count - max_action_window);
}

TEST_F(SessionTest, ForwardsLatestMoveAboveRateLimit) {
  const Player& player = log_in("ada");
  player.post_command([](Client& client) {
    for (int index = 0; index < 500; ++index) client.send_move({}, 0);
  });
  cluster_.run_for(200ms);
  EXPECT_LE(count_inputs(proto::Input::kMove), 62U);
  EXPECT_EQ(player.get_client().get_private_state().last_move_sequence, 500U);
}

TEST_F(SessionTest, SendsKeepAliveOnlyForLiveClient) {
  const Player& player = log_in("ada");
  cluster_.run_for(11s);
  EXPECT_EQ(count_inputs(proto::Input::kKeepAlive), 3U);
  player.host->cut_power();
  cluster_.run_for(11s);
  EXPECT_EQ(count_inputs(proto::Input::kKeepAlive), 3U);
}

TEST_F(SessionTest, LaterLoginReplacesSession) {
  const Player& first = log_in("ada");
  const Player& second = start_player({.token = make_token("ada")});
  cluster_.run_for(1s);
  EXPECT_EQ(first.get_end_reason(), SessionEndReason::replaced);
  EXPECT_EQ(second.get_client().get_login_epoch(), 2U);
}

TEST_F(SessionTest, ConcurrentLoginsLeaveOneSession) {
  add_gateway();
  get_log().add_account("ada", make_pose(0, 0));
  for (int index = 0; index < 4; ++index) start_player({.token = make_token("ada")});
  cluster_.run_for(3s);
  EXPECT_EQ(std::ranges::count(players_, SessionEndReason::replaced, &Player::get_end_reason), 3);
  EXPECT_EQ(std::ranges::count(players_, SessionEndReason::none, &Player::get_end_reason), 1);
}

TEST_F(SessionTest, LogoutFollowsResults) {
  const Player& player = log_in("ada");
  const ObjectId character = player.get_client().get_character();
  send_actions(player, 70);
  player.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(1s);
  EXPECT_EQ(player.result_sequences.size(), 70U);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::logged_out);
  EXPECT_EQ(get_log().get_object(character).data->input().login_nonce(), 0U);
}

TEST_F(SessionTest, NewLoginReportsResultsOfBacklogOnce) {
  const Player& first = log_in("ada");
  const ObjectId character = first.get_client().get_character();
  send_actions(first, 2);
  cluster_.run_for(5ms);
  get_log().drops_inputs = true;
  send_actions(first, 1);
  ActionBacklog backlog;
  first.post_command([&](Client& client) {
    client.abort_session();
    backlog = client.export_actions();
  });
  cluster_.run_for(200ms);
  ASSERT_EQ(backlog.actions.size(), 3U);
  ASSERT_EQ(get_log().get_object(character).data->input().last_action_sequence(), 2U);

  get_log().drops_inputs = false;
  const Player& second = start_player({.token = make_token("ada"), .backlog = backlog});
  cluster_.run_for(1s);
  EXPECT_THAT(second.result_sequences, ElementsAre(1, 2, 3));
  EXPECT_EQ(get_log().get_object(character).data->input().last_action_sequence(), 3U);
}

TEST_F(SessionTest, NewLoginContinuesSequences) {
  const Player& first = log_in("ada");
  send_actions(first, 2);
  first.post_command([](Client& client) { client.send_move({}, 0); });
  cluster_.run_for(200ms);
  const Player& second = start_player({.token = make_token("ada")});
  wait_for_login(second);
  send_actions(second, 1);
  second.post_command([](Client& client) { EXPECT_EQ(client.send_move({}, 0), 2U); });
  cluster_.run_for(200ms);
  EXPECT_THAT(second.result_sequences, ElementsAre(3));
  EXPECT_EQ(second.count_events(Event::logged_in), 1U);
}

}  // namespace
}  // namespace nimbara
