#include "gateway/upstream/input_schedule.h"

#include <gtest/gtest.h>

namespace nimbara::gateway {
namespace {

class InputScheduleTest : public testing::Test {
 protected:
  InputScheduleTest() {
    inputs.set_moves("a move");
    EXPECT_TRUE(schedule.try_start_send(inputs, origin));
  }

  void add_deadline(Duration offset, Duration step_duration = 50ms) {
    proto::MoveDeadline deadline;
    deadline.set_deadline_ns(offset.count());
    deadline.set_step_ns(step_duration.count());
    schedule.add_deadline(deadline);
  }
  // Returns when `inputs` are sent if they arrive at `offset`. Both count from `origin`.
  Duration send_inputs(Duration offset) {
    proto::Inputs no_inputs;
    while (schedule.get_send_time() < origin + offset)
      EXPECT_FALSE(schedule.try_start_send(no_inputs, schedule.get_send_time()));
    inputs.clear_send_time_ns();
    if (schedule.try_start_send(inputs, origin + offset)) return offset;
    const Instant send_time = schedule.get_send_time();
    EXPECT_TRUE(schedule.try_start_send(inputs, send_time));
    return send_time - origin;
  }

  static constexpr Instant origin{1h};
  InputSchedule schedule;
  proto::Inputs inputs;
};

TEST_F(InputScheduleTest, MovesDoNotWaitWithoutAValidDeadline) {
  EXPECT_TRUE(inputs.has_send_time_ns());
  add_deadline(0ms, /*step_duration=*/0ms);
  EXPECT_EQ(send_inputs(7ms), 7ms);
}

TEST_F(InputScheduleTest, MovesWaitUntilShortlyBeforeTheDeadline) {
  add_deadline(-50ms);
  EXPECT_EQ(send_inputs(7ms), 38ms);
  EXPECT_EQ(send_inputs(39ms), 47ms);
  EXPECT_EQ(send_inputs(48ms), 48ms);
  EXPECT_EQ(send_inputs(51ms), 51ms);
  EXPECT_EQ(send_inputs(53ms), 88ms);
}

TEST_F(InputScheduleTest, OnlyPeriodicInputsWaitForTheMoves) {
  add_deadline(-50ms);
  inputs.add_inputs()->mutable_keep_alive();
  schedule.add_periodic_inputs(1);
  EXPECT_FALSE(schedule.try_start_send(inputs, origin + 7ms));
  EXPECT_TRUE(schedule.try_start_send(inputs, origin + 38ms));
  EXPECT_TRUE(schedule.try_start_send(inputs, origin + 39ms));
}

TEST_F(InputScheduleTest, LateWakeUpSendsTheMoves) {
  add_deadline(0ms);
  EXPECT_FALSE(schedule.try_start_send(inputs, origin + 39ms));
  EXPECT_TRUE(schedule.try_start_send(inputs, origin + 49ms));
}

TEST_F(InputScheduleTest, MovesMeetEveryRecentDeadline) {
  add_deadline(50ms);
  add_deadline(30ms);
  EXPECT_EQ(send_inputs(7ms), 18ms);
  EXPECT_EQ(send_inputs(28ms), 28ms);
  EXPECT_EQ(send_inputs(39ms), 47ms);
}

TEST_F(InputScheduleTest, ReadsAreFewAndOneIsJustBeforeTheDeadline) {
  add_deadline(0ms);
  std::size_t read_count = 0;
  Instant time = origin + 2ms;
  for (; time < origin + 49'700us; ++read_count) {
    const Instant read_time = schedule.get_deadlines().get_read_time(time);
    ASSERT_GT(read_time, time);
    EXPECT_LE(read_time - time, 8ms);
    time = read_time;
  }
  EXPECT_EQ(time, origin + 49'700us);
  EXPECT_LE(read_count, 10U);
}

TEST_F(InputScheduleTest, OtherInputsDoNotWait) {
  add_deadline(0ms);
  inputs.add_inputs();
  EXPECT_EQ(send_inputs(7ms), 7ms);
  EXPECT_FALSE(inputs.has_send_time_ns());
}

TEST_F(InputScheduleTest, DueRequestIsSentAtOnce) {
  add_deadline(0ms);
  EXPECT_EQ(send_inputs(257ms), 257ms);
  EXPECT_EQ(Instant{Duration{inputs.send_time_ns()}}, origin + 257ms);
}

}  // namespace
}  // namespace nimbara::gateway
