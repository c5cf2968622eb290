#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;

class StarvedGatewayTest : public GatewayFixture {
 protected:
  static constexpr std::size_t player_count = 40;

  void SetUp() override {
    for (std::size_t index = 0; index < player_count; ++index) {
      log_in(std::to_string(index), make_pose(400.0 * index, 0)).post_command([](Client& client) {
        client.send_move({100, 0, 0}, 0);
      });
    }
    cluster_.run_for(2s);
  }

  // The gateways run for 10 ms in every 200 ms, so no client finds them silent.
  void starve_gateways(const std::vector<SimulatedHost*>& hosts, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 200ms) {
      for (SimulatedHost* host : hosts) host->pause();
      cluster_.run_for(190ms);
      for (SimulatedHost* host : hosts) host->resume();
      cluster_.run_for(10ms);
    }
  }

  [[nodiscard]] std::size_t count_most_switches() const {
    std::size_t count = 0;
    for (const Player& player : players_)
      count = std::max(count, player.count_events(Event::switched));
    return count;
  }

  SimulatedHost& first_ = add_gateway();
  SimulatedHost& second_ = add_gateway();
};

TEST_F(StarvedGatewayTest, ClientsLeaveStarvedGatewayOnce) {
  const Gateway& gateway = *first_.get_process<Gateway>();
  starve_gateways({&first_}, 3s);
  EXPECT_LE(gateway.get_session_count(), 2U);
  starve_gateways({&first_}, 17s);
  EXPECT_LE(gateway.get_session_count(), 2U);
  EXPECT_EQ(count_most_switches(), 1U);
}

TEST_F(StarvedGatewayTest, ClientsStayWhileBothGatewaysAreStarved) {
  starve_gateways({&first_, &second_}, 15s);
  EXPECT_EQ(count_most_switches(), 0U);
}

}  // namespace
}  // namespace nimbara
