#include "log/replica/apply_pacer.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

class ApplyPacerTest : public testing::Test {
 protected:
  // Each poll applies 10 entries, after `gap` of other work or sleep.
  void run_polls(int poll_count, Duration entry_cost, Duration gap, bool has_backlog) {
    for (int count = 0; count < poll_count; ++count) {
      const Instant start_time = now + gap;
      now = start_time + 10 * entry_cost;
      pacer.record_poll(start_time, now, 10, has_backlog);
    }
  }

  ApplyPacer pacer;
  Instant now;
};

TEST_F(ApplyPacerTest, PollTakesAboutTheMinimumDurationWhateverTheIdleTime) {
  EXPECT_EQ(pacer.get_entry_limit(), SIZE_MAX);
  run_polls(200, 290us, 40ms, /*has_backlog=*/false);
  EXPECT_EQ(pacer.get_entry_limit(), 10);
  run_polls(200, 10us, 100us, /*has_backlog=*/true);
  EXPECT_NEAR(pacer.get_entry_limit(), 300, 3);
}

TEST_F(ApplyPacerTest, CostlyPollsApplyMoreUntilTheBacklogHasEnded) {
  run_polls(200, 290us, 29ms, /*has_backlog=*/true);
  EXPECT_EQ(pacer.get_entry_limit(), 400);
  run_polls(100, 290us, 29ms, /*has_backlog=*/false);
  EXPECT_EQ(pacer.get_entry_limit(), 10);
}

TEST_F(ApplyPacerTest, LimitRecoversFromOneLongPoll) {
  run_polls(1, 100ms, 0ms, /*has_backlog=*/false);
  run_polls(100, 290us, 0ms, /*has_backlog=*/false);
  EXPECT_EQ(pacer.get_entry_limit(), 10);
}

}  // namespace
}  // namespace nimbara
