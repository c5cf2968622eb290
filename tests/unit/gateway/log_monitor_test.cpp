#include "gateway/upstream/log_monitor.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace nimbara::gateway {
namespace {

// The link has no leader, so no probe is answered.
class LogMonitorTest : public testing::Test {
 protected:
  // Polls every 20 ms for 1 s. A feed update precedes one poll in `update_period`.
  void run_polls(int update_period) {
    for (int index = 0; index < 50; ++index) {
      now_ += 20ms;
      if (index % update_period == 0) monitor_.record_update(now_);
      monitor_.check_probe(now_);
    }
  }

  SimulatedCluster cluster_{/*seed=*/1};
  LogLink link_{cluster_.add_host("gateway:1", Role::gateway), {"log:1"}};
  FeedSubscription subscription_{link_};
  Instant now_{1h};
  LogMonitor monitor_{subscription_, [this](Duration /*wait*/) { ++receipt_count_; }, now_};
  int receipt_count_ = 0;
};

TEST_F(LogMonitorTest, ReportsLagButNoSilenceBehindOwnBacklog) {
  run_polls(/*update_period=*/1);
  EXPECT_EQ(monitor_.get_silence_ms(), 0U);
  EXPECT_TRUE(monitor_.is_lagging(now_));
}

TEST_F(LogMonitorTest, ReportsLagAndSendsReceiptWhileBacklogDelaysTheNextProbe) {
  monitor_.record_update(now_ + 300ms);
  EXPECT_FALSE(monitor_.is_lagging(now_ + 300ms));
  monitor_.record_update(now_ + 500ms);
  EXPECT_TRUE(monitor_.is_lagging(now_ + 500ms));
  EXPECT_EQ(receipt_count_, 2);
}

TEST_F(LogMonitorTest, ReportsSilenceWhenFeedIsReadAndProbeIsUnanswered) {
  run_polls(/*update_period=*/2);
  EXPECT_EQ(monitor_.get_silence_ms(), 1'000U);
}

TEST_F(LogMonitorTest, SendsReceiptsOnlyWhileUpdatesArrive) {
  run_polls(/*update_period=*/1);
  EXPECT_EQ(receipt_count_, 4);
  monitor_.check_probe(now_ + 1s);
  EXPECT_EQ(receipt_count_, 4);
}

}  // namespace
}  // namespace nimbara::gateway
