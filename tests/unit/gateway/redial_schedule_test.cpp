#include "redial_schedule.h"

#include <gtest/gtest.h>

namespace nimbara::sdk {
namespace {

TEST(RedialScheduleTest, SlowAnswerLengthensTheConnectTimeoutTemporarily) {
  constexpr std::size_t address_count = 6;
  const Instant now{1h};
  RedialSchedule schedule;
  schedule.record_answer(now - 100ms, now);
  EXPECT_FALSE(schedule.has_slow_answer());
  EXPECT_EQ(schedule.get_connect_timeout(address_count, now), 2s);
  schedule.record_answer(now - 1'500ms, now);
  EXPECT_TRUE(schedule.has_slow_answer());
  schedule.record_welcome();
  EXPECT_EQ(schedule.get_connect_timeout(address_count, now), 6s);
  EXPECT_EQ(schedule.get_connect_timeout(address_count, now + 16s), 2s);
  schedule.record_answer(now - 5s, now);
  EXPECT_EQ(schedule.get_connect_timeout(address_count, now), 8s);
}

TEST(RedialScheduleTest, ConnectTimeoutStaysAboveTheFastestAnswer) {
  const Instant now{1h};
  RedialSchedule schedule;
  schedule.record_answer(now - 2'800ms, now);
  EXPECT_EQ(schedule.get_connect_timeout(/*address_count=*/2, now + 1min), 5'600ms);
  schedule.record_standby_answer(now - 100ms, now);
  EXPECT_EQ(schedule.get_connect_timeout(/*address_count=*/2, now + 1min), 2s);
}

}  // namespace
}  // namespace nimbara::sdk
