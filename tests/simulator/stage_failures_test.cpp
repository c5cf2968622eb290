// A leader with one failed stage is replaced like one whose only thread has failed.
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

// The parameter is the name of a stage.
class StageFailureTest : public testing::TestWithParam<std::string> {
 protected:
  StageFailureTest() {
    city_.cluster.run_for(6s);
    leader_ = city_.find_leader()->host;
    initial_term_ = get_term();
  }

  [[nodiscard]] SimulatedHost& get_stage() { return leader_->get_stage(GetParam()); }
  [[nodiscard]] std::uint64_t get_term() {
    return to_number(city_.find_leader()->find_process()->get_raft_status().term);
  }

  void start_long_call(Duration duration) {
    get_stage().post([&stage = get_stage(), duration] { stage.consume_cpu(duration); });
  }

  double measure_payment_s() {
    const Instant start_time = city_.cluster.get_scheduler().get_time();
    const SimulatedCity::Player& player = city_.players[0];
    const std::uint64_t sequence =
        city_.send_action(player, make_action(bob_, "remote_pay { amount: 1 }"));
    city_.wait_until(
        "the result", [&] { return player.get_process().find_result(sequence).has_value(); }, 30s);
    return to_seconds(city_.cluster.get_scheduler().get_time() - start_time);
  }

  void expect_one_leader_change() {
    city_.cluster.run_for(5s);
    EXPECT_NE(city_.find_leader()->host, leader_);
    EXPECT_EQ(get_term(), initial_term_ + 1);
    EXPECT_LT(measure_payment_s(), 0.2);
    city_.expect_no_violations();
  }

  WorldBuilder builder_ = make_uniform_world();
  const ObjectId alice_ = builder_.add_character(make_pose(50, 50), 1'000);
  const ObjectId bob_ = builder_.add_character(make_pose(52, 50), 1'000);
  ScriptedCity city_{/*seed=*/1, builder_.get_world(), {alice_, bob_}, 4};
  SimulatedHost* leader_ = nullptr;
  std::uint64_t initial_term_ = 0;
};

TEST_P(StageFailureTest, BlockedStageEndsTheLeadership) {
  get_stage().pause();
  EXPECT_LT(measure_payment_s(), 0.45);
  expect_one_leader_change();
}

TEST_P(StageFailureTest, SpinningStageEndsTheLeadership) {
  start_long_call(1h);
  EXPECT_LT(measure_payment_s(), 5);
  expect_one_leader_change();
}

TEST_P(StageFailureTest, StarvedStageEndsTheLeadership) {
  get_stage().cpu_share = 0.25;
  expect_one_leader_change();
}

TEST_P(StageFailureTest, LongCallOfAStageKeepsTheLeadership) {
  start_long_call(400ms);
  EXPECT_GT(measure_payment_s(), 0.35);
  city_.cluster.run_for(5s);
  EXPECT_EQ(get_term(), initial_term_);
  city_.expect_no_violations();
}

INSTANTIATE_TEST_SUITE_P(, StageFailureTest, testing::Values("relay", "feed"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace nimbara
