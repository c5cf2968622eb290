#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using LoginPacingTest = GatewayFixture;

// Each view has about 12 cells of its own.
TEST_F(LoginPacingTest, SimultaneousLoginsRequestFewCellsPerRoundTrip) {
  add_gateway();
  cluster_.run_for(1s);
  for (int index = 0; index < 36; ++index) {
    const std::string account = std::to_string(index);
    const auto [row, column] = std::div(index, 6);
    get_log().add_account(account, make_pose(600 * row - 1'500, 600 * column - 1'500));
    start_player({.token = make_token(account)});
  }
  while (get_log().count_cell_topics() == 0) cluster_.run_for(50us);
  log_host_.pause();
  cluster_.run_for(100ms);
  gateways_.begin()->second->pause();
  log_host_.resume();
  cluster_.run_for(100ms);
  EXPECT_LT(get_log().count_cell_topics(), 2 * (64U + 16U));

  gateways_.begin()->second->resume();
  for (const Player& player : players_) wait_for_login(player);
  EXPECT_GT(get_log().count_cell_topics(), 250U);
}

}  // namespace
}  // namespace nimbara
