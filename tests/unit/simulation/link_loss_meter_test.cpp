#include "simulation/node/link_loss_meter.h"

#include <gtest/gtest.h>

namespace nimbara::simulation {
namespace {

class LinkLossMeterTest : public testing::Test, public SegmentCounter {
 public:
  std::optional<SegmentCounts> read_segment_counts(ConnectionId /*connection*/) override {
    return counts_;
  }

 protected:
  // Sends 20 segments in each interval of 100 ms, and returns the last delay.
  Duration run_intervals(int interval_count, std::uint32_t retransmissions_per_interval) {
    Duration delay{};
    for (int index = 0; index < interval_count; ++index) {
      now_ += 100ms;
      counts_.sent_count += 20;
      counts_.retransmitted_count += retransmissions_per_interval;
      delay = meter_.measure_delay(connection_, now_);
    }
    return delay;
  }

  SegmentCounts counts_{UINT32_MAX - 500, UINT32_MAX - 5};  // Both wrap around in each test.
  ConnectionId connection_{1};
  Instant now_;
  LinkLossMeter meter_{this};
};

TEST_F(LinkLossMeterTest, ReportsSustainedLossUntilItEnds) {
  EXPECT_EQ(run_intervals(16, 0), 0ms);
  EXPECT_EQ(run_intervals(16, 1), 40'625us);  // 13 of 320 segments.
  EXPECT_EQ(run_intervals(16, 10), 50ms);
  EXPECT_EQ(run_intervals(16, 0), 0ms);
}

TEST_F(LinkLossMeterTest, IgnoresOneDelaySpikeAndAFormerConnection) {
  run_intervals(30, 0);
  EXPECT_EQ(run_intervals(1, 3), 0ms);
  EXPECT_GT(run_intervals(4, 1), 0ms);
  connection_ = ConnectionId{2};
  EXPECT_EQ(run_intervals(2, 0), 0ms);
}

}  // namespace
}  // namespace nimbara::simulation
