#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

// Twenty gateways with one CPU each, whose cost is proportional to the messages that they send.
class BusyGatewaysTest : public GatewayFixture {
 protected:
  static constexpr std::size_t gateway_count = 20;
  static constexpr std::size_t player_count = 20 * gateway_count;

  // Each gateway gets equally many sessions, whose standbys are on the next four gateways.
  void SetUp() override {
    while (hosts_.size() < gateway_count) hosts_.push_back(&add_gateway());
    for (std::size_t index = 0; index < player_count; ++index) {
      const SimulatedHost& active = *hosts_[index % gateway_count];
      const SimulatedHost& standby =
          *hosts_[(index + 1 + index / gateway_count % 4) % gateway_count];
      const std::string account = std::to_string(index);
      get_log().add_account(account, make_pose(400.0 * (index % gateway_count), 0));
      const Player& player = start_player(
          {.gateway_addresses = {"ws://" + active.get_address(), "ws://" + standby.get_address()},
           .token = make_token(account)});
      cluster_.get_network().block_dials(*player.host, standby);
    }
    cluster_.run_for(3s);
    cluster_.get_network().heal();
    cluster_.run_for(2s);
    run_players(1s);
  }

  void run_players(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += fake_slot_duration) {
      for (const Player& player : players_) {
        player.post_command([](Client& client) { client.send_move({100, 0, 0}, 0); });
        cluster_.run_for(fake_slot_duration / player_count);
      }
    }
  }

  // Returns the mean share of their CPUs that the gateways then use.
  double apply_load(Duration send_duration) {
    Duration cpu_time{};
    for (SimulatedHost* host : hosts_) {
      host->send_duration = send_duration;
      cpu_time -= host->get_cpu_time();
    }
    run_players(2s);
    for (SimulatedHost* host : hosts_) cpu_time += host->get_cpu_time();
    return to_seconds(cpu_time) / 2 / gateway_count;
  }

  [[nodiscard]] std::size_t count_switches() const {
    std::size_t count = 0;
    for (const Player& player : players_)
      count += player.count_events(ConnectionEvent::Type::switched);
    return count;
  }
  [[nodiscard]] static std::size_t count_sessions(const SimulatedHost& host) {
    return host.get_process<Gateway>()->get_session_count();
  }

  std::vector<SimulatedHost*> hosts_;
};

// In every period, a quarter of the gateways lose up to 30% of their CPU.
TEST_F(BusyGatewaysTest, RandomStealAtEightyPercentLoadMovesFewClients) {
  get_log().sends_move_deadlines = true;
  EXPECT_NEAR(apply_load(1'530us), 0.8, 0.03);
  Scheduler& scheduler = cluster_.get_scheduler();
  for (int period = 0; period < 10; ++period) {
    for (SimulatedHost* host : hosts_)
      host->cpu_share = scheduler.draw_fraction() < 0.25 ? 1 - 0.3 * scheduler.draw_fraction() : 1;
    run_players(2s);
  }
  EXPECT_LE(count_switches(), player_count / 20);
  for (const SimulatedHost* host : hosts_) EXPECT_NEAR(count_sessions(*host), 20, 4);

  // Full gateways still take the clients of a failed one, and as fast as others would.
  for (SimulatedHost* host : hosts_) host->cpu_share = 1;
  run_players(6s);
  hosts_.front()->pause();
  run_players(550ms);
  for (const Player& player : players_) EXPECT_NE(&get_active_gateway(player), hosts_.front());
}

}  // namespace
}  // namespace nimbara
