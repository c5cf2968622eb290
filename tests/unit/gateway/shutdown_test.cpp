#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using ShutdownTest = GatewayFixture;

TEST_F(ShutdownTest, MovesSessionsInGroups) {
  constexpr int player_count = 80;
  SimulatedHost& gateway = add_gateway();
  for (int number = 0; number < player_count; ++number) log_in(std::to_string(number));
  const auto count_closed_sessions = [&] {
    return std::ranges::count_if(players_, [](const Player& player) {
      return player.count_events(ConnectionEvent::Type::active_closed) > 0;
    });
  };
  gateway.request_shutdown();
  cluster_.run_for(20ms);
  EXPECT_GT(count_closed_sessions(), 0);
  EXPECT_LT(count_closed_sessions(), player_count);
  cluster_.run_for(500ms);
  EXPECT_EQ(count_closed_sessions(), player_count);
  EXPECT_FALSE(gateway.is_running());
}

}  // namespace
}  // namespace nimbara
