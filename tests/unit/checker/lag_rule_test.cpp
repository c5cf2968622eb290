#include <gmock/gmock.h>

#include "tests/unit/checker/example_run.h"

namespace nimbara::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The walker's moves reach the socket 11 ms late. The observer's p99 is 25 ms.
class LagRuleTest : public testing::Test {
 protected:
  LagRuleTest() {
    for (MoveInput& move : walker_.moves) move.send_duration = 10ms;
    walker_.frame_timings = {{run_.history.harness.load_start_time + 1s, 0ms, 30ms}};
    walker_.cohort = "walkers";
    run_.scenario.cohorts = {{.name = "walkers", .move_input_hz = 20}};
    run_.scenario.pass = {
        .validity = {{.level = CriterionLevel::validity,
                      .metric = "generator_lag_p99_ms",
                      .max = 2}},
        .criteria = {{.metric = "observer_latency_p99_ms", .max = 30, .scope = Scope::steady},
                     {.metric = "system_cpu_cores_mean", .max = 0.1}},
        .reference_counts = {{"move", 320}}};
  }

  // Returns the metrics of the failed criteria other than the lag's limit and advisory ones.
  std::vector<std::string> list_failures() const {
    const Report report = run_.check_all();
    std::vector<std::string> metrics;
    for (const CriterionResult& criterion : report.criteria) {
      if (!criterion.has_passed && criterion.level != "validity" && criterion.level != "advisory")
        metrics.push_back(criterion.metric);
    }
    EXPECT_EQ(report.verdict,
              metrics.empty() ? RunVerdict::pass_with_lag : RunVerdict::inconclusive);
    return metrics;
  }

  ExampleRun run_ = make_example_run();
  ClientHistory& walker_ = run_.history.clients.front();
};

TEST_F(LagRuleTest, CountsLaggingRunWithoutItsCpuTime) { EXPECT_THAT(list_failures(), IsEmpty()); }

TEST_F(LagRuleTest, DoesNotApplyWithoutLag) {
  for (MoveInput& move : walker_.moves) move.send_duration = 0ms;
  EXPECT_EQ(run_.check_all().verdict, RunVerdict::fail);
}

TEST_F(LagRuleTest, LimitsLateInputs) {
  for (int index = 100; index < 105; ++index) walker_.moves[index].send_duration = 25ms;
  EXPECT_THAT(list_failures(), ElementsAre("inputs_sent_within_25ms_fraction"));
}

TEST_F(LagRuleTest, CountsWithheldInputAsUnsent) {
  walker_.moves[100].send_duration = withheld_send_duration;
  EXPECT_THAT(list_failures(), ElementsAre("inputs_sent_within_250ms_fraction"));
}

TEST_F(LagRuleTest, CountsSkippedActionAsUnsent) {
  walker_.skipped_action_count = 1;
  EXPECT_THAT(list_failures(), ElementsAre("inputs_sent_within_250ms_fraction"));
}

TEST_F(LagRuleTest, CountsGapInScheduleAsUnsent) {
  walker_.moves.erase(walker_.moves.begin() + 100);
  EXPECT_THAT(list_failures(), ElementsAre("inputs_sent_within_250ms_fraction"));
}

TEST_F(LagRuleTest, LimitsDecodeLag) {
  walker_.frame_timings.front().decode_lag = 51ms;
  EXPECT_THAT(list_failures(), ElementsAre("generator_decode_lag_p99_ms"));
}

TEST_F(LagRuleTest, RequiresReferenceCountsAndObserverSamples) {
  auto& counts = run_.scenario.pass.reference_counts;
  counts = {};
  EXPECT_THAT(list_failures(), ElementsAre("reference_counts"));
  counts = {{"move", 400}};
  EXPECT_THAT(list_failures(), ElementsAre("input_count"));
  counts = {{"move", 320}, {"trade", 1}};
  EXPECT_THAT(list_failures(), ElementsAre("observer_sample_count_all_samples"));
  counts = {{"move", 320}, {"trade", 0}};
  EXPECT_THAT(list_failures(), IsEmpty());
}

TEST_F(LagRuleTest, AddsClockErrorToObserverLatency) {
  run_.history.client_clock_error = 6ms;
  EXPECT_THAT(list_failures(), ElementsAre("observer_latency_p99_ms"));
}

TEST_F(LagRuleTest, FailsOnSafetyViolation) {
  walker_.results.front().code = proto::RESULT_OUT_OF_RANGE;
  EXPECT_EQ(run_.check_all().verdict, RunVerdict::fail);
}

}  // namespace
}  // namespace nimbara::bench
