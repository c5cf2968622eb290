#include "protocol/codec/stage_timers.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

TEST(StageTimersTest, PercentilesSurviveAReportThatIsTakenOnce) {
  StageTimers gateway;
  for (int count = 1; count <= 1'000; ++count) {
    gateway.record_duration(proto::STAGE_FRAME_ROUND, count * 10us);
  }
  StageTimers leader;
  leader.add_report(gateway.take_report());
  leader.add_report(gateway.take_report());

  proto::Status status;
  leader.describe_stages(status);
  ASSERT_EQ(status.stages_size(), 1);
  EXPECT_EQ(get_stage_name(status.stages(0).stage()), "frame_round");
  EXPECT_EQ(status.stages(0).count(), 1'000U);
  EXPECT_NEAR(status.stages(0).p50_us(), 5'000, 225);
  EXPECT_NEAR(status.stages(0).p99_us(), 9'900, 446);
}

TEST(StageTimersTest, ClampsExtremeDurationsAndIgnoresUnknownBuckets) {
  StageTimers timers;
  timers.record_duration(proto::STAGE_STEP, -5ms);
  timers.record_duration(proto::STAGE_STEP, 100h);
  proto::StageReport report;
  report.add_buckets()->set_index(1'000'000);
  report.mutable_buckets(0)->set_count(7);
  timers.add_report(report);

  proto::Status status;
  timers.describe_stages(status);
  ASSERT_EQ(status.stages_size(), 1);
  EXPECT_EQ(status.stages(0).count(), 2U);
  EXPECT_EQ(status.stages(0).p50_us(), 1U);
  EXPECT_GT(status.stages(0).p99_us(), 10'000'000U);
}

}  // namespace
}  // namespace nimbara
