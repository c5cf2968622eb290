#include "coordinator/move_pacer.h"

#include <gtest/gtest.h>

namespace nimbara::coordinator {
namespace {

class MovePacerTest : public testing::Test {
 protected:
  MovePacerTest() {
    while (gateways_.size() < 10)
      gateways_.push_back({std::to_string(gateways_.size()), 20ms, 1'000});
  }

  // Returns the last limits.
  proto::MoveLimits run_plans(Duration duration = 500ms) {
    proto::MoveLimits limits;
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 500ms)
      limits = pacer_.plan_limits(gateways_, now_);
    return limits;
  }

  MovePacer pacer_;
  std::vector<GatewayLoad> gateways_;
  Instant now_{1h};
};

TEST_F(MovePacerTest, LimitsNothingForOneSlowGateway) {
  gateways_[3].delay = 200ms;
  const proto::MoveLimits limits = run_plans(10s);
  EXPECT_EQ(limits.peer_delay_ms(), 20U);
  EXPECT_EQ(limits.departure_group_count(), 0U);
  EXPECT_EQ(limits.arrival_group_count(), 0U);
}

TEST_F(MovePacerTest, PacesMovesForTenSecondsAfterASecondGatewayTurnsSlow) {
  gateways_[3].delay = 200ms;
  run_plans();
  gateways_[3].delay = 20ms;
  run_plans(2s);
  gateways_[4].delay = 200ms;
  EXPECT_EQ(run_plans().departure_group_count(), 16U);
  gateways_[4].delay = 20ms;
  EXPECT_EQ(run_plans(9s).arrival_group_count(), 8U);
  EXPECT_EQ(run_plans(1s).departure_group_count(), 0U);
}

TEST_F(MovePacerTest, PacesMovesForAsLongAsTheContentionHasRecurred) {
  for (int count = 0; count < 2; ++count) {
    gateways_[3].delay = gateways_[4].delay = 200ms;
    run_plans();
    gateways_[3].delay = gateways_[4].delay = 20ms;
    EXPECT_EQ(run_plans(29s).departure_group_count(), count == 0 ? 0U : 16U);
  }
  EXPECT_EQ(run_plans(1s).departure_group_count(), 0U);
}

TEST_F(MovePacerTest, SlowGatewaysShareOneRateOfDepartures) {
  for (std::size_t index = 0; index < 4; ++index) gateways_[index].delay = 200ms;
  EXPECT_EQ(run_plans().departure_group_count(), 4 * 16U);
}

TEST_F(MovePacerTest, IgnoresASlowGatewayThatItsClientsHaveLeft) {
  gateways_[3] = {"3", 200ms, /*session_count=*/50};
  gateways_[4].delay = 200ms;
  EXPECT_EQ(run_plans().departure_group_count(), 0U);
}

TEST_F(MovePacerTest, SpreadsTheMovesAfterNewAreas) {
  for (GatewayLoad& gateway : gateways_) gateway.misplaced_session_count = 300;
  EXPECT_EQ(run_plans().arrival_group_count(), 8U);
  for (GatewayLoad& gateway : gateways_) gateway.misplaced_session_count = 30;
  EXPECT_EQ(run_plans().arrival_group_count(), 0U);
}

}  // namespace
}  // namespace nimbara::coordinator
