#include "simulation/clock/step_scheduler.h"

#include <gtest/gtest.h>

namespace nimbara::simulation {
namespace {

TEST(StepSchedulerTest, EarlyStepLeadFollowsItsCostWithinLimits) {
  StepScheduler scheduler(50ms, Slot{0}, Instant{});
  for (const auto& [cost, expected_lead] :
       {std::pair{1ms, 15ms}, {6ms, 24ms}, {900ms, 40ms}, {1ms, 15ms}}) {
    for (int step = 0; step < 100; ++step) scheduler.record_early_step_cost(cost);
    EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(scheduler.get_early_step_lead()),
              expected_lead);
  }
}

TEST(StepSchedulerTest, ReportsOutageAsOneStepAtTheLowestRate) {
  constexpr Duration step_duration = 50ms;
  StepScheduler scheduler(step_duration, Slot{0}, Instant{});
  const auto run_step = [&](int slot) {
    const Instant now = Instant{} + slot * step_duration;
    scheduler.start_step(now, {});
    return scheduler.finish_step(now, Slot{static_cast<std::uint64_t>(slot)});
  };
  for (int slot = 1; slot <= 20; ++slot) ASSERT_FALSE(run_step(slot));

  ASSERT_TRUE(run_step(220));
  EXPECT_EQ(scheduler.get_clock_rate_permille(), 500U);  // 8 steps in 7 + 9 slots.

  for (int slot = 221; slot <= 228; ++slot) ASSERT_FALSE(run_step(slot));
  EXPECT_EQ(scheduler.get_clock_rate_permille(), 1000U);
}

}  // namespace
}  // namespace nimbara::simulation
