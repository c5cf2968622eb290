#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using Event = ConnectionEvent::Type;

class FailoverTest : public GatewayFixture {
 protected:
  // Returns a walking player next to a shop, whose token has expired since the login.
  Player& start_walker(int gateway_count) {
    for (int index = 0; index < gateway_count; ++index) add_gateway();
    shop_ = get_log().add_object(proto::KIND_SHOP, make_pose(3, 0));
    get_log().add_account("ada", make_pose(0, 0));
    Player& player = start_player({.token = make_token("ada", 2s)});
    wait_for_login(player);
    player.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
    cluster_.run_for(6s);
    player.longest_frame_gap = {};
    return player;
  }

  void expect_same_session(Player& player, std::size_t switch_count, std::size_t close_count = 0) {
    player.post_command([](Client& client) {
      client.send_action({});
      client.send_move({0, 100, 0}, 0);
    });
    cluster_.run_for(3s);
    EXPECT_EQ(player.count_events(Event::switched), switch_count);
    EXPECT_EQ(player.count_events(Event::active_closed), close_count);
    EXPECT_EQ(player.get_client().get_login_epoch(), 1U);
    EXPECT_THAT(player.result_sequences, ElementsAre(1));
    EXPECT_EQ(player.get_client().get_private_state().last_move_sequence, 2U);
    EXPECT_EQ(player.removal_counts[shop_], 0);
  }

  ObjectId shop_{};
};

TEST_F(FailoverTest, SwitchesOnResetAndDialsNewStandby) {
  Player& player = start_walker(3);
  get_active_gateway(player).kill();
  expect_same_session(player, 1, /*close_count=*/1);
  EXPECT_LT(player.longest_frame_gap, 100ms);
  EXPECT_EQ(player.count_events(Event::standby_ready), 2U);
}

TEST_F(FailoverTest, SwitchesOnPause) {
  Player& player = start_walker(2);
  SimulatedHost& gateway = get_active_gateway(player);
  gateway.pause();
  expect_same_session(player, 1);
  EXPECT_LT(player.longest_frame_gap, 350ms);
  gateway.resume();
  cluster_.run_for(3s);
  EXPECT_EQ(player.count_events(Event::standby_closed), 0U);
  EXPECT_EQ(gateway.get_process<Gateway>()->get_session_count(), 0U);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
  EXPECT_EQ(player.get_client().get_standby_address(), "ws://" + gateway.get_address());
}

TEST_F(FailoverTest, ReachesThirdGatewayWhileFormerOneIsPaused) {
  Player& player = start_walker(3);
  get_active_gateway(player).pause();
  cluster_.run_for(1s);
  get_active_gateway(player).kill();
  cluster_.run_for(2s);
  expect_same_session(player, 2, /*close_count=*/1);
}

TEST_F(FailoverTest, SwitchesWhenGatewayCannotSendToLog) {
  Player& player = start_walker(2);
  cluster_.get_network().block(get_active_gateway(player), log_host_);
  expect_same_session(player, 1);
}

TEST_F(FailoverTest, SwitchesWhenGatewayCannotReceiveFromLog) {
  Player& player = start_walker(2);
  cluster_.get_network().block(log_host_, get_active_gateway(player));
  expect_same_session(player, 1);
  EXPECT_LT(player.longest_frame_gap, 400ms);
}

TEST_F(FailoverTest, SwitchesOnShutdown) {
  Player& player = start_walker(2);
  SimulatedHost& gateway = get_active_gateway(player);
  gateway.request_shutdown();
  expect_same_session(player, 1, /*close_count=*/1);
  EXPECT_LT(player.longest_frame_gap, 100ms);
  EXPECT_FALSE(gateway.is_running());
}

TEST_F(FailoverTest, StaysWhileLogIsSilent) {
  Player& player = start_walker(2);
  log_host_.pause();
  cluster_.run_for(20s);
  log_host_.resume();
  expect_same_session(player, 0);
  EXPECT_EQ(player.count_events(Event::standby_closed), 0U);
}

TEST_F(FailoverTest, StaysDuringOutageOfOwnLink) {
  Player& player = start_walker(2);
  cluster_.get_network().isolate(*player.host);
  cluster_.run_for(3s);
  cluster_.get_network().heal();
  expect_same_session(player, 0);
  EXPECT_EQ(player.count_events(Event::standby_closed), 0U);
}

TEST_F(FailoverTest, StaysWhileTheFirstFrameArrivesOnASlowLink) {
  for (int index = 0; index < 600; ++index) get_log().add_object(proto::KIND_SHOP, make_pose(5, 5));
  Player& player = start_walker(3);
  player.host->downlink_bytes_per_second = 16'000;
  const std::string standby_address = player.get_client().get_standby_address();
  get_active_gateway(player).kill();
  expect_same_session(player, 1, /*close_count=*/1);
  EXPECT_EQ(player.get_client().get_active_address(), standby_address);
}

TEST_F(FailoverTest, KeepsViewAcrossLeaderChange) {
  Player& player = start_walker(2);
  log_host_.post([this] { get_log().start_term(); });
  expect_same_session(player, 0);
  EXPECT_EQ(player.updates[shop_].size(), 1U);
}

TEST_F(FailoverTest, StaysWhileGatewayLoadsSnapshotOfNewLeader) {
  Player& player = start_walker(2);
  cluster_.get_network().block(log_host_, get_active_gateway(player));
  log_host_.post([this] { get_log().start_term(); });
  cluster_.run_for(1s);
  cluster_.get_network().heal();
  expect_same_session(player, 0);
}

// The gateway hears of the new leader, and its request for a snapshot then stays unanswered.
TEST_F(FailoverTest, WaitsThreeSecondsForTheSnapshotOfANewLeader) {
  Player& player = start_walker(2);
  SimulatedHost& gateway = get_active_gateway(player);
  cluster_.get_network().block(gateway, log_host_);
  log_host_.post([this] { get_log().start_term(); });
  cluster_.run_for(2'900ms);
  EXPECT_EQ(&get_active_gateway(player), &gateway);
  cluster_.run_for(600ms);
  EXPECT_NE(&get_active_gateway(player), &gateway);
}

TEST_F(FailoverTest, ResumesOnRestartedSingleGateway) {
  Player& player = start_walker(1);
  SimulatedHost& gateway = get_active_gateway(player);
  gateway.kill();
  cluster_.run_for(1s);
  gateway.restart();
  expect_same_session(player, 1, /*close_count=*/1);
}

TEST_F(FailoverTest, ContinuesInspection) {
  Player& player = start_walker(2);
  player.post_command([this](Client& client) { client.inspect(shop_); });
  cluster_.run_for(200ms);
  get_active_gateway(player).kill();
  get_log().add_item(shop_, "hat");
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_client().get_inspection().contents.size(), 1U);
}

TEST_F(FailoverTest, LogsInThroughWorkingGateway) {
  add_gateway().pause();
  cluster_.get_network().block(add_gateway(), log_host_);
  const SimulatedHost& working_gateway = add_gateway();
  for (int index = 0; index < 6; ++index) {
    get_log().add_account(std::to_string(index), make_pose(0, 0));
    start_player({.token = make_token(std::to_string(index))});
  }
  cluster_.run_for(6s);
  EXPECT_EQ(working_gateway.get_process<Gateway>()->get_session_count(), 6U);
}

TEST_F(FailoverTest, LoginWaitsLongerAfterEveryGatewayHasTimedOut) {
  SimulatedHost& first = add_gateway();
  SimulatedHost& second = add_gateway();
  cluster_.run_for(2s);
  get_log().add_account("late", make_pose(0, 0));
  const Player& player = start_player({.token = make_token("late")});
  const auto has_client = [](const SimulatedHost& host) {
    const std::vector<Metric> metrics = host.get_process<Gateway>()->report_health().metrics;
    return std::ranges::any_of(metrics, [](const Metric& metric) {
      return metric.name.ends_with("gateway_connections") && metric.value > 0;
    });
  };
  ASSERT_TRUE(cluster_.run_until([&] { return has_client(first) || has_client(second); }, 5s));
  SimulatedHost& busy_gateway = has_client(first) ? first : second;
  SimulatedHost& other_gateway = has_client(first) ? second : first;
  busy_gateway.pause();
  for (const auto& [paused, next] :
       {std::pair(&busy_gateway, &other_gateway), std::pair(&other_gateway, &busy_gateway)}) {
    cluster_.run_for(1s);
    ASSERT_TRUE(cluster_.run_until([&] { return has_client(*next); }, 2s));
    next->pause();
    paused->resume();
  }
  cluster_.run_for(3s);
  busy_gateway.resume();
  wait_for_login(player);
  EXPECT_EQ(&get_active_gateway(player), &busy_gateway);
}

class RebalancingTest : public GatewayFixture {
 protected:
  static constexpr std::size_t player_count = 120;

  // Leaves every session on `survivor_`, with the other gateway just restarted.
  void SetUp() override {
    for (std::size_t index = 0; index < player_count; ++index) {
      log_in(std::to_string(index), make_pose(200.0 * index, 0)).post_command([](Client& client) {
        client.send_move({100, 0, 0}, 0);
      });
    }
    restarted_.kill();
    cluster_.run_for(1s);
    for (Player& player : players_) {
      player.events.clear();
      player.longest_frame_gap = {};
    }
    restarted_.restart();
  }

  [[nodiscard]] std::size_t count_returned_sessions() const {
    return restarted_.get_process<Gateway>()->get_session_count();
  }

  SimulatedHost& survivor_ = add_gateway();
  SimulatedHost& restarted_ = add_gateway();
};

TEST_F(RebalancingTest, ReturnsSessionsGraduallyWithoutClosingConnections) {
  cluster_.run_for(3s);
  EXPECT_LT(count_returned_sessions(), player_count / 4);
  for (int second = 0; second < 25; ++second) {
    for (Player& player : players_) {
      player.post_command([](Client& client) { client.send_action({}); });
    }
    cluster_.run_for(1s);
  }
  EXPECT_GT(count_returned_sessions(), player_count / 3);
  EXPECT_EQ(survivor_.get_process<Gateway>()->get_session_count(),
            player_count - count_returned_sessions());
  for (const Player& player : players_) {
    EXPECT_EQ(player.count_events(Event::active_closed), 0U);
    EXPECT_EQ(player.count_events(Event::standby_closed), 0U);
    EXPECT_LE(player.count_events(Event::switched), 1U);
    EXPECT_EQ(player.result_sequences.size(), 25U);
    EXPECT_LT(player.longest_frame_gap, 2 * fake_slot_duration);
  }
}

TEST_F(RebalancingTest, DiscardsOldFramesWhenDeactivatedConnectionTakesOverAgain) {
  const auto has_left = [&](const Player& player) {
    return &get_active_gateway(player) == &restarted_;
  };
  ASSERT_TRUE(cluster_.run_until([&] { return std::ranges::any_of(players_, has_left); }, 10s));
  Player& player = *std::ranges::find_if(players_, has_left);
  cluster_.get_network().block(*player.host, survivor_);
  cluster_.get_network().block(survivor_, *player.host);
  cluster_.run_for(150ms);
  restarted_.kill();
  cluster_.run_for(10ms);
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  EXPECT_EQ(player.count_events(Event::switched), 2U);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
  const ObjectId character = player.get_client().get_character();
  EXPECT_LE(to_number(get_log().get_object(character).tick) -
                to_number(player.get_client().find_object(character)->tick),
            1U);
}

TEST_F(FailoverTest, SpreadsClientsOverGateways) {
  add_gateway();
  add_gateway();
  for (int index = 0; index < 60; ++index) log_in(std::to_string(index));
  for (const auto& [address, gateway] : gateways_) {
    EXPECT_GE(gateway->get_process<Gateway>()->get_session_count(), 20U);
  }
}

}  // namespace
}  // namespace nimbara
