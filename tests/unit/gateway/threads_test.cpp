#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;
using testing::HasSubstr;

class GatewayThreadsTest : public ScriptedClientFixture {
 protected:
  static constexpr std::size_t crowd_size = 8;

  void start_threaded_gateway(const GatewayLimits& limits = {}) {
    gateway_ = &start_gateway({.replica_addresses = {"log:1"},
                               .limits = limits,
                               .max_thread_count = 4,
                               .sessions_per_thread = crowd_size + 1},
                              /*is_advertised=*/false);
  }

  // Players with an even index are in the west, which precedes the east in the order of areas.
  void log_in_crowds(std::size_t player_count = 2 * crowd_size) {
    while (players_.size() < player_count) {
      log_in(std::to_string(players_.size()), players_.size() % 2 == 0 ? west_ : east_)
          .post_command([](Client& client) {
            client.send_move({100, 0, 0}, 0);
          });
    }
    cluster_.run_for(2s);
  }

  void teleport_player(const Player& player, const Pose& pose) {
    get_log().edit_object(player.get_client().get_character(),
                          [pose](Object& object, auto&) { object.pose.position = pose.position; });
  }

  [[nodiscard]] HealthReport report_health() const {
    return gateway_->get_process<Gateway>()->report_health();
  }
  [[nodiscard]] double get_metric(const std::string& name) const {
    const HealthReport report = report_health();
    return std::ranges::find(report.metrics, name, &Metric::name)->value;
  }
  [[nodiscard]] SimulatedHost& get_second_thread() const { return gateway_->get_stage("clients1"); }

  // The pause is shorter than a client's silence timeout.
  [[nodiscard]] bool is_on_second_thread(const Player& player) {
    get_second_thread().pause();
    cluster_.run_for(10ms);
    const Instant frame_time = player.last_frame_time;
    cluster_.run_for(100ms);
    const bool has_stalled = player.last_frame_time == frame_time;
    get_second_thread().resume();
    cluster_.run_for(100ms);
    return has_stalled;
  }

  const Pose west_ = make_pose(-900, -900);
  const Pose east_ = make_pose(900, -900);
  SimulatedHost* gateway_ = nullptr;
};

TEST_F(GatewayThreadsTest, StartsAThreadOnlyForMoreSessionsAndGivesEachOneCrowd) {
  start_threaded_gateway();
  log_in_crowds(crowd_size);
  EXPECT_EQ(get_metric("gateway_threads"), 1);
  EXPECT_EQ(get_log().get_connection_count(), 1U);
  const std::size_t cell_count = get_log().count_cell_topics();

  log_in_crowds();
  cluster_.run_for(20s);
  EXPECT_EQ(get_metric("gateway_threads"), 2);
  EXPECT_EQ(get_metric("gateway_sessions"), 2 * crowd_size);
  EXPECT_EQ(get_log().count_cell_topics(), cell_count);
  for (std::size_t index = 0; index < players_.size(); ++index) {
    EXPECT_EQ(players_[index].count_events(Event::active_closed), 0U);
    EXPECT_EQ(is_on_second_thread(players_[index]), index % 2 == 1) << index;
  }
}

TEST_F(GatewayThreadsTest, NewSessionStartsOnTheThreadOfItsArea) {
  start_threaded_gateway();
  log_in_crowds();
  const Player& player = log_in("ada", east_);
  player.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
  cluster_.run_for(1s);
  EXPECT_TRUE(is_on_second_thread(player));
  EXPECT_EQ(player.count_events(Event::switched), 0U);
}

TEST_F(GatewayThreadsTest, SessionFollowsItsCharacterAndMissesNoFrameOrResult) {
  start_threaded_gateway({.actions_per_second = 100});
  log_in_crowds();
  Player& player = players_.front();
  player.events.clear();
  player.longest_frame_gap = {};
  std::vector<std::uint64_t> sequences;
  for (const Pose& pose : {make_pose(900, -1'800), west_, make_pose(900, -1'800)}) {
    teleport_player(player, pose);
    for (int count = 0; count < 70; ++count) {
      player.post_command([&](Client& client) { sequences.push_back(client.send_action({})); });
      cluster_.run_for(13ms);
    }
  }
  cluster_.run_for(200ms);
  EXPECT_EQ(player.result_sequences, sequences);
  EXPECT_EQ(player.count_events(Event::switched), 3U);
  EXPECT_EQ(player.events.size(), 3U);
  EXPECT_LT(player.longest_frame_gap, fake_slot_duration + 10ms);
  EXPECT_TRUE(is_on_second_thread(player));
}

TEST_F(GatewayThreadsTest, StopsASpareThreadOnceNoInspectionNeedsIt) {
  start_threaded_gateway();
  log_in_crowds();
  const ObjectId shop = get_log().add_object(proto::KIND_SHOP, east_);
  const Player& player = players_[1];
  for (const Player& other : players_) {
    other.post_command([&](Client& client) {
      if (&other != &player) return client.logout();
      client.send_move({}, 0);
      client.inspect(shop);
    });
  }
  cluster_.run_for(45s);
  EXPECT_EQ(get_metric("gateway_threads"), 2);
  EXPECT_TRUE(player.get_client().get_inspection().is_accessible);

  player.post_command([](Client& client) { client.inspect({}); });
  cluster_.run_for(3s);
  EXPECT_EQ(get_metric("gateway_threads"), 1);
  EXPECT_EQ(get_log().get_connection_count(), 1U);
  EXPECT_EQ(get_metric("gateway_sessions"), 1);
  EXPECT_EQ(player.count_events(Event::active_closed), 0U);
}

TEST_F(GatewayThreadsTest, StartsAThreadForFewSessionsOnASlowCpu) {
  start_threaded_gateway();
  log_in_crowds(crowd_size);
  gateway_->send_duration = 4ms;
  cluster_.run_for(60s);
  EXPECT_EQ(get_metric("gateway_threads"), 2);
}

// A round takes 20 ms, which is 40% of a CPU.
TEST_F(GatewayThreadsTest, StartsAThreadForLongRoundsOnlyOnFreeCpus) {
  start_threaded_gateway();
  log_in_crowds(crowd_size);
  gateway_->cpu_share = 0.5;
  gateway_->send_duration = 1'250us;
  cluster_.run_for(10s);
  EXPECT_EQ(get_metric("gateway_threads"), 1);

  gateway_->cpu_share = 1;
  gateway_->send_duration = 2'500us;
  for (int count = 0; count < 15; ++count) {
    cluster_.run_for(4s);
    EXPECT_EQ(get_metric("gateway_threads"), 2);
  }
}

TEST_F(GatewayThreadsTest, ConnectionLimitCoversAllThreads) {
  start_threaded_gateway({.max_connection_count = 2 * crowd_size});
  log_in_crowds();
  EXPECT_EQ(get_metric("gateway_connections"), 2 * crowd_size);
  EXPECT_THAT(start_script({}).last_message.close().detail(), HasSubstr("limit of 16 connections"));
}

TEST_F(GatewayThreadsTest, NewConnectionDisplacesTheAccountsConnectionOnAnotherThread) {
  start_threaded_gateway({.max_account_connection_count = 1});
  log_in_crowds();
  const Player& player = players_[1];
  ASSERT_TRUE(is_on_second_thread(player));
  start_script({make_hello("1").SerializeAsString()});
  ASSERT_TRUE(
      cluster_.run_until([&] { return player.count_events(Event::active_closed) > 0; }, 300ms));
  EXPECT_THAT(player.events.back().detail, HasSubstr("more than 1 connections"));
}

TEST_F(GatewayThreadsTest, ActionQuotaOutlastsALoginOnAnotherThread) {
  start_threaded_gateway({.actions_per_second = 0.001});
  log_in_crowds();
  const auto count_refusals = [&] {
    return std::ranges::count_if(get_log().received_inputs, [](const proto::Input& input) {
      return input.action().is_rate_limited();
    });
  };
  const Player& first = players_.front();
  first.post_command([](Client& client) {
    while (client.send_action({}) != 0) {
    }
  });
  cluster_.run_for(3s);
  ASSERT_EQ(count_refusals(), 0);
  teleport_player(first, east_);
  first.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(1s);
  const Player& second = start_player({.token = make_token("0")});
  wait_for_login(second);
  second.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(30ms);
  EXPECT_EQ(count_refusals(), 1);
}

TEST_F(GatewayThreadsTest, RedundantConnectionJoinsTheThreadOfItsSession) {
  start_threaded_gateway();
  log_in_crowds();
  Player& player = players_[1];
  ASSERT_TRUE(is_on_second_thread(player));
  player.host->network_delay = {80ms, 80ms};
  player.host->retransmission_timeout = 130ms;
  player.host->loss_fraction = 0.02;
  for (Duration elapsed{}; elapsed < 25s; elapsed += fake_slot_duration) {
    player.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
    cluster_.run_for(fake_slot_duration);
    if (elapsed > 20s) {
      ASSERT_EQ(get_metric("gateway_connections"), 2 * crowd_size + 1);
    }
  }
}

TEST_F(GatewayThreadsTest, StalledThreadMakesTheGatewayUnreadyAndGetsNoSessions) {
  start_threaded_gateway();
  log_in_crowds();
  get_second_thread().pause();
  cluster_.run_for(2'500ms);
  EXPECT_EQ(report_health().unready_reason, "thread 1 does not answer");
  EXPECT_TRUE(log_in("ada", east_).get_client().is_logged_in());
  get_second_thread().resume();
  cluster_.run_for(1s);
  EXPECT_EQ(report_health().unready_reason, "");
}

TEST_F(GatewayThreadsTest, ShutdownMovesTheSessionsOfAllThreads) {
  start_threaded_gateway();
  SimulatedHost& first = *gateway_;
  start_threaded_gateway();
  log_in_crowds(4 * crowd_size);
  cluster_.run_for(5s);
  ASSERT_TRUE(first.get_stage("clients1").is_running());
  for (Player& player : players_) player.longest_frame_gap = {};
  first.request_shutdown();
  cluster_.run_for(3s);
  EXPECT_FALSE(first.is_running());
  EXPECT_EQ(get_metric("gateway_sessions"), 4 * crowd_size);
  for (const Player& player : players_) EXPECT_LT(player.longest_frame_gap, 2 * fake_slot_duration);
}

using LongRoundTest = GatewayFixture;

// A round takes 60 ms, so each has a step in it.
TEST_F(LongRoundTest, MoveMeetsTheStepThatFallsInsideARound) {
  get_log().sends_move_deadlines = true;
  SimulatedHost& gateway = add_gateway();
  for (int number = 0; number < 120; ++number) {
    log_in(std::to_string(number)).post_command([](Client& client) {
      client.send_move({100, 0, 0}, 0);
    });
  }
  cluster_.run_for(1s);
  gateway.send_duration = 500us;
  const Player& player = players_.front();
  const Object& character = get_log().get_object(player.get_client().get_character());
  const auto wait_for_step = [&] {
    ASSERT_TRUE(
        cluster_.run_until([&, tick = character.tick] { return character.tick != tick; }, 1s));
  };
  wait_for_step();
  for (int step = 0; step < 60; ++step) {
    cluster_.run_for(fake_slot_duration - 8ms);
    std::uint64_t sequence = 0;
    player.post_command([&](Client& client) { sequence = client.send_move({100, 0, 0}, 0); });
    wait_for_step();
    EXPECT_EQ(character.last_move_sequence, sequence) << "step " << step;
  }
  EXPECT_EQ(player.count_events(Event::active_closed), 0U);
}

}  // namespace
}  // namespace nimbara
