#include "tests/support/slow_faults.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;

const SlowFault& get_fault(std::string_view name) {
  return *std::ranges::find(slow_faults, name, &SlowFault::name);
}

class SlowGatewayFixture : public GatewayFixture {
 protected:
  static constexpr std::size_t player_count = 80;

  void SetUp() override {
    for (std::size_t index = 0; index < player_count; ++index) {
      log_in(std::to_string(index), make_pose(400.0 * index, 0));
    }
    run_players(6s);
    for (Player& player : players_) player.events.clear();
  }

  // Each player sends a move in each slot, at its own phase.
  void run_players(
      Duration duration, const std::function<void()>& run_slot = [] {}) {
    for (Duration elapsed{}; elapsed < duration; elapsed += fake_slot_duration) {
      run_slot();
      for (const Player& player : players_) {
        player.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
        cluster_.run_for(fake_slot_duration / std::ssize(players_));
      }
    }
  }

  [[nodiscard]] static std::size_t count_sessions(const SimulatedHost& host) {
    return host.get_process<Gateway>()->get_session_count();
  }

  [[nodiscard]] std::size_t count_events(Event type) const {
    std::size_t count = 0;
    for (const Player& player : players_) count += player.count_events(type);
    return count;
  }

  SimulatedHost& first_ = add_gateway();
  SimulatedHost& second_ = add_gateway();
};

class SlowGatewayTest : public SlowGatewayFixture, public testing::WithParamInterface<SlowFault> {};

TEST_P(SlowGatewayTest, ClientsLeaveOnceAndReturnAfterRecovery) {
  const std::size_t initial_count = count_sessions(first_);
  GetParam().apply_to(first_);
  run_players(2s);
  EXPECT_EQ(count_sessions(second_), player_count);
  run_players(18s);
  EXPECT_EQ(count_events(Event::switched), initial_count);

  SlowFault{}.apply_to(first_);
  for (Player& player : players_) player.longest_frame_gap = {};
  run_players(20s);
  EXPECT_GE(count_sessions(first_), player_count / 4);
  EXPECT_EQ(count_events(Event::switched), initial_count + count_sessions(first_));
  EXPECT_EQ(count_events(Event::active_closed) + count_events(Event::standby_closed), 0U);
  for (const Player& player : players_) EXPECT_LT(player.longest_frame_gap, 2 * fake_slot_duration);
}

TEST_P(SlowGatewayTest, NobodyMovesWhileBothGatewaysAreSlow) {
  const SlowFault& fault = GetParam();
  for (SimulatedHost* host : {&first_, &second_}) fault.apply_to(*host);
  run_players(8s);
  for (SimulatedHost* host : {&first_, &second_}) SlowFault().apply_to(*host);
  run_players(4s);
  EXPECT_EQ(count_events(Event::switched), 0U);
}

TEST_P(SlowGatewayTest, NobodyMovesWhileLeaderIsSlow) {
  for (const SlowFault& fault : {GetParam(), SlowFault{}}) {
    fault.apply_to(log_host_);
    run_players(8s);
  }
  EXPECT_EQ(count_events(Event::switched), 0U);
}

TEST_P(SlowGatewayTest, NobodyMovesWhileAThirdOfOneGatewaysClientsAreSlow) {
  std::size_t remaining_count = count_sessions(first_) / 3;
  for (const Player& player : players_) {
    if (remaining_count == 0 || &get_active_gateway(player) != &first_) continue;
    GetParam().apply_to(*player.host);
    --remaining_count;
  }
  run_players(10s);
  EXPECT_EQ(count_events(Event::switched), 0U);
}

TEST_F(SlowGatewayFixture, ClientsThatLeaveTwiceStayAway) {
  for (int count = 0; count < 2; ++count) {
    slow_faults.front().apply_to(first_);
    run_players(5s);
    ASSERT_EQ(count_sessions(first_), 0U);
    SlowFault{}.apply_to(first_);
    run_players(count == 0 ? 20s : 50s);
  }
  std::size_t max_switch_count = 0;
  for (const Player& player : players_)
    max_switch_count = std::max(max_switch_count, player.count_events(Event::switched));
  EXPECT_EQ(max_switch_count, 3U);  // Away, back and away.
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowGatewayTest,
                         testing::Values(get_fault("delay"), get_fault("loss_with_fast_retransmit"),
                                         get_fault("steal")),
                         testing::PrintToStringParamName());

// Each loss takes 200 ms to repair. Two in a row are a silence, which a client can't tell from a
// partition until its standby has had such a loss too.
using RetransmissionTimeoutTest = SlowGatewayFixture;

TEST_F(RetransmissionTimeoutTest, ClientsLeaveLossyGatewayAndStayAway) {
  get_fault("loss").apply_to(first_);
  run_players(3s);
  run_players(17s, [&] { EXPECT_LE(count_sessions(first_), player_count / 16); });
}

TEST_F(RetransmissionTimeoutTest, LossyLeaderMovesOneGatewaysClientsThereAndBackAtMost) {
  const std::size_t session_count = std::max(count_sessions(first_), count_sessions(second_));
  get_fault("loss").apply_to(log_host_);
  run_players(20s);
  EXPECT_LE(count_events(Event::switched), 2 * session_count);
}

TEST_F(RetransmissionTimeoutTest, LossyClientsStay) {
  for (std::size_t index = 0; index < player_count / 4; ++index)
    get_fault("loss").apply_to(*players_[index].host);
  run_players(10s);
  EXPECT_EQ(count_events(Event::switched), 0U);
}

using OverloadTest = SlowGatewayFixture;

TEST_F(OverloadTest, ReturnsGetRarerIfGatewayIsSlowOnlyUnderLoad) {
  std::vector<Instant> onset_times;
  Instant slow_time;
  run_players(100s, [&] {
    const bool is_slow = count_sessions(first_) > 5;
    (is_slow ? get_fault("delay") : SlowFault{}).apply_to(first_);
    const Instant now = first_.get_time();
    if (is_slow && now - std::exchange(slow_time, now) > 1s) onset_times.push_back(now);
  });
  ASSERT_THAT(onset_times, testing::SizeIs(3));
  EXPECT_GT(onset_times[1] - onset_times[0], 10s);
  EXPECT_GT(onset_times[2] - onset_times[1], 60s);
}

// Either gateway has the CPU for 70% of the sessions.
TEST_F(OverloadTest, SaturatedGatewayDoesNotPassItsOverloadOn) {
  second_.kill();
  const auto consume_cpu = [&] {
    for (SimulatedHost* host : {&first_, &second_}) {
      if (!host->is_running()) continue;
      const double share =
          std::min(0.98, static_cast<double>(count_sessions(*host)) / (0.7 * player_count));
      host->post([host, share] {
        host->consume_cpu(from_seconds(share * to_seconds(fake_slot_duration)));
      });
    }
  };
  run_players(3s, consume_cpu);
  for (Player& player : players_) player.events.clear();
  second_.restart();
  run_players(20s, consume_cpu);
  EXPECT_NEAR(count_sessions(second_), 0.5 * player_count, 0.2 * player_count);
  EXPECT_EQ(count_events(Event::switched), count_sessions(second_));
}

// Each gap is less than twice the one before.
TEST_F(OverloadTest, ClientsLeaveGatewayThatGetsSteadilySlower) {
  for (const Duration gap : {150ms, 250ms, 450ms, 700ms}) {
    first_.resume();
    cluster_.run_for(1ms);
    first_.pause();
    run_players(gap);
  }
  EXPECT_EQ(count_sessions(second_), player_count);
}

// The pauses exceed the silence timeout, and alternate.
TEST_F(OverloadTest, StarvedGatewaysDoNotExchangeTheirClients) {
  const auto starve_gateways = [&](Duration pause_duration) {
    for (SimulatedHost* host : {&first_, &second_}) {
      host->resume();
      cluster_.run_for(5ms);
      host->pause();
      run_players(pause_duration / 2);
    }
  };
  for (Duration duration = 100ms; duration <= 1'500ms; duration += 100ms) starve_gateways(duration);
  EXPECT_EQ(count_events(Event::switched), 0U);
}

}  // namespace
}  // namespace nimbara
