// A gateway with one mirror and two workers.
#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;
using testing::HasSubstr;

class GatewayWorkersTest : public ScriptedClientFixture {
 protected:
  static constexpr std::size_t crowd_size = 8;

  void start_threaded_gateway(const GatewayLimits& limits = {},
                              std::size_t min_connection_count = 1) {
    gateway_ = &start_gateway({.replica_addresses = {"log:1"},
                               .limits = limits,
                               .worker_count = 2,
                               .min_worker_connection_count = min_connection_count},
                              /*is_advertised=*/false);
  }

  // Players with an odd index are on the second worker. Each crowd has players of both.
  void log_in_crowds(std::size_t player_count = 2 * crowd_size) {
    while (players_.size() < player_count) {
      log_in(std::to_string(players_.size()), players_.size() % 4 < 2 ? west_ : east_)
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

  // Returns the most steps between two successive updates of `id`.
  static std::uint64_t find_longest_interval(const Player& viewer, ObjectId id) {
    const std::vector<ObjectUpdate>& updates = viewer.updates.at(id);
    std::uint64_t interval = 0;
    for (std::size_t index = 1; index < updates.size(); ++index)
      interval =
          std::max(interval, to_number(updates[index].tick) - to_number(updates[index - 1].tick));
    return interval;
  }

  const Pose west_ = make_pose(-900, -900);
  const Pose east_ = make_pose(900, -900);
  SimulatedHost* gateway_ = nullptr;
};

TEST_F(GatewayWorkersTest, WorkersShareOneLinkAndItsCells) {
  start_threaded_gateway();
  log_in_crowds(1);
  const std::size_t cell_count = get_log().count_cell_topics();
  log_in_crowds(2);
  EXPECT_TRUE(is_on_second_thread(players_[1]));
  EXPECT_EQ(get_log().count_cell_topics(), cell_count);

  log_in_crowds();
  EXPECT_EQ(get_metric("gateway_threads"), 2);
  EXPECT_EQ(get_metric("gateway_sessions"), 2 * crowd_size);
  EXPECT_EQ(get_log().get_connection_count(), 1U);
  for (std::size_t index = 0; index < players_.size(); ++index)
    EXPECT_EQ(is_on_second_thread(players_[index]), index % 2 == 1) << index;

  for (const Player& player : players_)
    player.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(2s);
  EXPECT_EQ(get_log().count_cell_topics(), 0U);
}

TEST_F(GatewayWorkersTest, FewConnectionsStayOnOneWorker) {
  start_threaded_gateway({}, /*min_connection_count=*/crowd_size);
  log_in_crowds();
  for (std::size_t index = 0; index < players_.size(); ++index)
    EXPECT_EQ(is_on_second_thread(players_[index]), index >= crowd_size) << index;
}

TEST_F(GatewayWorkersTest, SessionStaysWithItsWorkerAndMissesNoFrameOrResult) {
  start_threaded_gateway({.actions_per_second = 100});
  log_in_crowds();
  Player& player = players_[1];
  player.events.clear();
  player.longest_frame_gap = {};
  std::vector<std::uint64_t> sequences;
  for (const Pose& pose : {make_pose(900, -1'800), east_, west_}) {
    teleport_player(player, pose);
    for (int count = 0; count < 70; ++count) {
      player.post_command([&](Client& client) { sequences.push_back(client.send_action({})); });
      cluster_.run_for(13ms);
    }
    EXPECT_FALSE(player.is_view_incomplete);
  }
  cluster_.run_for(200ms);
  EXPECT_EQ(player.result_sequences, sequences);
  EXPECT_THAT(player.events, testing::IsEmpty());
  EXPECT_LT(player.longest_frame_gap, fake_slot_duration + 10ms);
  EXPECT_TRUE(is_on_second_thread(player));
}

TEST_F(GatewayWorkersTest, LateWorkerDeliversEveryStepAndDelaysNoOther) {
  start_threaded_gateway();
  const ObjectId npc =
      get_log().add_object(proto::KIND_NPC_PEDESTRIAN, make_pose(-970, -900, 0, 0.1));
  log_in_crowds();
  for (Player& player : players_) {
    player.updates.clear();
    player.longest_frame_gap = {};
  }
  for (int count = 0; count < 20; ++count) {
    get_second_thread().pause();
    cluster_.run_for(190ms);
    get_second_thread().resume();
    cluster_.run_for(313ms);
  }
  for (const Player& viewer : {std::ref(players_[0]), std::ref(players_[1])}) {
    EXPECT_EQ(find_longest_interval(viewer, players_[4].get_client().get_character()), 1U);
    EXPECT_EQ(find_longest_interval(viewer, npc), 4U);
  }
  EXPECT_LT(players_[0].longest_frame_gap, fake_slot_duration + 5ms);
  EXPECT_GT(players_[1].longest_frame_gap, 190ms);
}

// A round takes 64 ms, which is longer than a slot.
// The worker's first round after the return has a version that still has the prop. The main thread
// has removed it by then, because the log has ended the earlier subscription.
TEST_F(GatewayWorkersTest, ViewAfterATeleportOmitsTheObjectsOfAnEndedSubscription) {
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(5, 0));
  start_threaded_gateway();
  Player& viewer = log_in("ada", make_pose(0, 0));
  SimulatedHost& worker = gateway_->get_stage("clients0");
  const auto teleport_viewer = [&](const Pose& pose) {
    teleport_player(viewer, pose);
    const Object& character = get_log().get_object(viewer.get_client().get_character());
    ASSERT_TRUE(cluster_.run_until([&] { return character.pose.position == pose.position; }, 1s));
    cluster_.run_for(10ms);
  };
  // The log gets the end of the subscription after the next step.
  gateway_->network_delay = {60ms, 60ms};
  teleport_viewer(make_pose(1'500, 0));
  worker.pause();
  teleport_viewer(make_pose(0, 0));
  cluster_.run_for(50ms);
  worker.resume();
  cluster_.run_for(1s);

  EXPECT_EQ(viewer.removal_counts[prop], 1);
  EXPECT_NE(viewer.get_client().find_object(prop), nullptr);
}

TEST_F(GatewayWorkersTest, OverloadedWorkerMergesRoundsAndStaysCurrent) {
  start_threaded_gateway();
  log_in_crowds();
  gateway_->send_duration = 8ms;
  cluster_.run_for(3s);
  Player& player = players_[1];
  const ObjectId id = player.get_client().get_character();
  std::uint64_t max_lag = 0;
  int frame_count = 0;
  player.on_frame = [&] {
    ++frame_count;
    max_lag = std::max(max_lag, to_number(get_log().get_object(id).tick) -
                                    to_number(player.get_client().find_object(id)->tick));
  };
  cluster_.run_for(5s);
  player.on_frame = nullptr;
  EXPECT_GT(frame_count, 50);
  EXPECT_LE(max_lag, 3U);
}

// Each round is suspended for inputs, and the next one is due when it ends.
TEST_F(GatewayWorkersTest, OverloadedWorkerStillRunsItsTimers) {
  get_log().sends_move_deadlines = true;
  start_threaded_gateway({.hello_timeout = 1s});
  log_in_crowds();
  gateway_->send_duration = 8ms;
  cluster_.run_for(1s);
  const ScriptedClient& client = start_script({});
  cluster_.run_for(2s);
  EXPECT_THAT(client.last_message.close().detail(), HasSubstr("no hello before the timeout"));
}

TEST_F(GatewayWorkersTest, MovesOfAllWorkersAndTheProbeShareThreeMessagesPerSlot) {
  constexpr std::size_t slot_count = 100;
  get_log().sends_move_deadlines = true;
  start_threaded_gateway();
  log_in_crowds();
  get_log().message_counts.clear();
  for (std::size_t count = 0; count < slot_count * players_.size(); ++count) {
    players_[count % players_.size()].post_command([](Client& client) {
      client.send_move({100, 0, 0}, 0);
    });
    cluster_.run_for(fake_slot_duration / players_.size());
  }
  // The others are requests for deadlines.
  EXPECT_LE(get_log().message_counts[proto::ToReplica::kInputs], 3 * slot_count + 50);
  EXPECT_LE(get_log().message_counts[proto::ToReplica::kSubscribe], slot_count / 20);
  EXPECT_EQ(report_health().unready_reason, "");
}

// The workers still send heartbeats, which must not hide the failure.
TEST_F(GatewayWorkersTest, ClientsLeaveAGatewayWhoseMainThreadHangs) {
  start_threaded_gateway();
  start_threaded_gateway();
  log_in_crowds(2);
  cluster_.run_for(3s);
  const Player& player = players_.front();
  SimulatedHost& gateway = get_active_gateway(player);
  gateway.post([&] { gateway.consume_cpu(10s); });
  cluster_.run_for(1'500ms);
  EXPECT_NE(&get_active_gateway(player), &gateway);
}

TEST_F(GatewayWorkersTest, ConnectionLimitCoversAllThreads) {
  start_threaded_gateway({.max_connection_count = 2 * crowd_size});
  log_in_crowds();
  EXPECT_EQ(get_metric("gateway_connections"), 2 * crowd_size);
  EXPECT_THAT(start_script({}).last_message.close().detail(), HasSubstr("limit of 16 connections"));
}

TEST_F(GatewayWorkersTest, NewConnectionDisplacesTheAccountsConnectionOnAnotherThread) {
  start_threaded_gateway({.max_account_connection_count = 1});
  log_in_crowds();
  const Player& player = players_[1];
  ASSERT_TRUE(is_on_second_thread(player));
  start_script({make_hello("1").SerializeAsString()});
  ASSERT_TRUE(
      cluster_.run_until([&] { return player.count_events(Event::active_closed) > 0; }, 5ms));
  EXPECT_THAT(player.events.back().detail, HasSubstr("more than 1 connections"));
}

TEST_F(GatewayWorkersTest, ActionQuotaOutlastsALoginOnAnotherThread) {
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
  first.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(1s);
  for (const char* account : {"ada", "bob"}) log_in(account);
  const Player& second = start_player({.token = make_token("0")});
  wait_for_login(second);
  second.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(30ms);
  EXPECT_EQ(count_refusals(), 1);
  second.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
  cluster_.run_for(200ms);
  EXPECT_TRUE(is_on_second_thread(second));
}

TEST_F(GatewayWorkersTest, RedundantConnectionJoinsTheThreadOfItsSession) {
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

TEST_F(GatewayWorkersTest, StalledThreadMakesTheGatewayUnreadyAndGetsNoSessions) {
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

TEST_F(GatewayWorkersTest, ShutdownMovesTheSessionsOfAllThreads) {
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
