#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;

// The player has a round trip of 80 ms, and a loss costs another one and a slot.
class RedundancyTest : public GatewayFixture {
 protected:
  RedundancyTest() {
    player_.host->network_delay = {80ms, 80ms};
    player_.host->retransmission_timeout = 130ms;
  }

  // Returns the number of seconds with a late frame.
  int play_seconds(int second_count) {
    int stall_count = 0;
    for (int second = 0; second < second_count; ++second) {
      player_.longest_frame_gap = {};
      player_.post_command(
          [this](Client& client) { action_sequences_.push_back(client.send_action({})); });
      for (Duration elapsed{}; elapsed < 1s; elapsed += fake_slot_duration) {
        player_.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
        cluster_.run_for(fake_slot_duration);
      }
      stall_count += player_.longest_frame_gap > 2 * fake_slot_duration ? 1 : 0;
    }
    return stall_count;
  }

  [[nodiscard]] double count_connections() const {
    double count = 0;
    for (const auto& [address, host] : gateways_) {
      if (!host->is_running()) continue;
      for (const auto& metric : host->get_process<Gateway>()->report_health().metrics) {
        if (metric.name == "gateway_connections") count += metric.value;
      }
    }
    return count;
  }

  void start_loss() {
    player_.host->loss_fraction = 0.02;
    play_seconds(10);
    ASSERT_EQ(count_connections(), 3);
  }

  void TearDown() override {
    EXPECT_EQ(player_.result_sequences, action_sequences_);
    EXPECT_EQ(player_.get_end_reason(), SessionEndReason::none);
  }

  std::vector<std::uint64_t> action_sequences_;
  SimulatedHost& first_ = add_gateway();
  SimulatedHost& second_ = add_gateway();
  Player& player_ = log_in("ada");
};

TEST_F(RedundancyTest, HidesLossesOnlyWhileThereAreAny) {
  play_seconds(10);
  EXPECT_EQ(count_connections(), 2);
  start_loss();
  // On one connection, a third of the seconds have a lost frame.
  EXPECT_LE(play_seconds(100), 8);
  player_.host->loss_fraction = 0;
  play_seconds(1);
  EXPECT_EQ(play_seconds(65), 0);
  EXPECT_EQ(count_connections(), 2);
  EXPECT_EQ(player_.count_events(Event::switched) + player_.count_events(Event::active_closed) +
                player_.count_events(Event::standby_closed),
            0U);
}

// The simulated connections share no bandwidth, so the test adds the delay of the growing queue.
TEST_F(RedundancyTest, EndsWhenTheCopiesSaturateTheLink) {
  start_loss();
  for (const Duration delay : {250ms, 450ms, 650ms}) {
    player_.host->network_delay = {delay, delay};
    play_seconds(1);
  }
  EXPECT_EQ(count_connections(), 2);
  EXPECT_EQ(player_.count_events(Event::switched), 0U);
  cluster_.run_for(2s);
}

TEST_F(RedundancyTest, FollowsSessionToAnotherGateway) {
  start_loss();
  SimulatedHost& former = get_active_gateway(player_);
  former.pause();
  play_seconds(2);
  former.resume();
  play_seconds(10);
  EXPECT_EQ(count_connections(), 3);
  get_active_gateway(player_).request_shutdown();
  play_seconds(10);
  EXPECT_EQ(&get_active_gateway(player_), &former);
  EXPECT_EQ(count_connections(), 2);
}

}  // namespace
}  // namespace nimbara
