#include "game/transaction/constants.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

using ClientLimitsTest = GatewayFixture;

TEST_F(ClientLimitsTest, RefusesOversizedActionAndKeepsTheSession) {
  add_gateway();
  const Player& player = log_in("ada");
  player.post_command([](Client& client) {
    proto::Action action;
    std::string& text = *action.mutable_chat()->mutable_text();
    while (action.ByteSizeLong() <= game::max_action_byte_count) text.push_back('x');
    EXPECT_THROW(client.send_action(action), std::runtime_error);
    text.pop_back();
    EXPECT_EQ(client.send_action(action), 1U);
  });
  cluster_.run_for(1s);
  EXPECT_THAT(player.result_sequences, testing::ElementsAre(1));
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
}

// The parameter is the length of the first stall, in polls.
class SlowPollTest : public GatewayFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr Duration poll_interval = 500ms;

  void run_polls(const Player& player, int poll_count) {
    for (int index = 0; index < poll_count; ++index) {
      player.host->pause();
      cluster_.run_for(poll_interval - 10us);
      player.host->resume();
      cluster_.run_for(10us);
    }
  }
};

TEST_P(SlowPollTest, SwitchesWithinFiveSecondsOfASecondStall) {
  add_gateway();
  add_gateway();
  const Player& player = log_in("ada");
  player.get_client().set_poll_interval(poll_interval);
  run_polls(player, 8);
  SimulatedHost& first_gateway = get_active_gateway(player);
  first_gateway.pause();
  run_polls(player, GetParam());
  first_gateway.resume();
  run_polls(player, 4);

  get_active_gateway(player).pause();
  player.post_command([](Client& client) { client.send_action({}); });
  run_polls(player, 9);
  EXPECT_THAT(player.result_sequences, testing::ElementsAre(1));
}

INSTANTIATE_TEST_SUITE_P(StallLengths, SlowPollTest, testing::Range(1, 9));

}  // namespace
}  // namespace nimbara
