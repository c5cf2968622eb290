#include <gmock/gmock.h>

#include "tests/unit/checker/example_run.h"

namespace nimbara::bench {
namespace {

// The example's inputs are passed to the client library 1 ms after their scheduled times.
TEST(LoadSamplesTest, GeneratorLagIncludesTheWriteAndTheStamp) {
  ExampleRun run = make_example_run();
  ClientHistory& client = run.history.clients.front();
  for (MoveInput& move : client.moves) move.send_duration = 2ms;
  client.frame_timings = {{run.history.harness.load_start_time + 1s, 4ms, 30ms}};
  const MetricValues metrics = run.check_all().metrics;
  EXPECT_EQ(metrics.at("generator_send_lag_p99_ms"), 3);
  EXPECT_EQ(metrics.at("generator_stamp_lag_p99_ms"), 4);
  EXPECT_EQ(metrics.at("generator_lag_p99_ms"), 7);
  EXPECT_EQ(metrics.at("generator_decode_lag_p99_ms"), 30);
}

TEST(LoadSamplesTest, UniformMotionDoesNotCountAsSteering) {
  EXPECT_LT(make_example_run().check_all().metrics.at("steering_step_fraction"), 0.02);
}

}  // namespace
}  // namespace nimbara::bench
