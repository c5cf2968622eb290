#include <gtest/gtest.h>

#include "gateway/balancing/thread_planner.h"

namespace nimbara::gateway {
namespace {

// Returns the count after 4 s of `load` with 1,000 sessions, if a thread has two writers.
std::size_t plan_thread_count(std::size_t cpu_count, const ThreadLoad& load) {
  ThreadCountPlanner planner(cpu_count, /*sessions_per_thread=*/1'100, /*cpus_per_thread=*/3);
  for (Instant now{1h}; now <= Instant{1h + 4s}; now += 250ms)
    planner.record_load(1'000, load, now);
  return planner.get_thread_count();
}

TEST(ThreadCountPlannerTest, LongRoundsStartAThreadOnlyIfItsWritersHaveCpus) {
  const ThreadLoad load{.cpu_share = 0.5, .round_duration = 20ms};
  EXPECT_EQ(plan_thread_count(6, load), 2U);
  EXPECT_EQ(plan_thread_count(5, load), 1U);
}

TEST(ThreadCountPlannerTest, WithoutSuchCpusOnlyANearlySaturatedThreadStartsAnother) {
  EXPECT_EQ(plan_thread_count(6, {.cpu_share = 0.75}), 2U);
  EXPECT_EQ(plan_thread_count(4, {.cpu_share = 0.75}), 1U);
  EXPECT_EQ(plan_thread_count(4, {.cpu_share = 0.9}), 2U);
}

TEST(ThreadCountPlannerTest, MassLoginStartsAThreadEarlierThanOtherSessions) {
  EXPECT_EQ(plan_thread_count(32, {.login_count = 100}), 2U);
  EXPECT_EQ(plan_thread_count(32, {.login_count = 3}), 1U);
  EXPECT_EQ(plan_thread_count(4, {.login_count = 100}), 1U);
}

TEST(ThreadCountPlannerTest, FurtherSessionsStartNoThreadWhileRoundsWaitForACpu) {
  ThreadCountPlanner planner(/*max_thread_count=*/6, /*sessions_per_thread=*/80);
  planner.record_load(300, {.round_duration = 40ms, .round_cpu_share = 0.3}, Instant{1h});
  EXPECT_EQ(planner.get_thread_count(), 1U);
  planner.record_load(300, {.round_duration = 12ms}, Instant{1h + 250ms});
  EXPECT_EQ(planner.get_thread_count(), 4U);
}

}  // namespace
}  // namespace nimbara::gateway
