#include "gateway/upstream/input_schedule.h"

#include <gtest/gtest.h>

namespace nimbara::gateway {
namespace {

class InputScheduleTest : public testing::Test {
 protected:
  InputScheduleTest() { schedule.start_send(inputs, origin); }

  void add_deadline(Duration offset, Duration step_duration = 50ms) {
    proto::MoveDeadline deadline;
    deadline.set_deadline_ns(offset.count());
    deadline.set_step_ns(step_duration.count());
    schedule.add_deadline(deadline);
  }
  // Returns when `inputs` are sent if they arrive at `offset`. Both count from `origin`.
  Duration send_inputs(Duration offset) {
    inputs.clear_send_time_ns();
    const Instant send_time = schedule.get_send_time(inputs, origin + offset);
    EXPECT_EQ(schedule.get_send_time(inputs, send_time), send_time);
    schedule.start_send(inputs, send_time);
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

TEST_F(InputScheduleTest, MovesWaitExceptAroundTheDeadline) {
  add_deadline(-50ms);
  EXPECT_EQ(send_inputs(7ms), 37ms);
  EXPECT_EQ(send_inputs(39ms), 45ms);
  for (Duration offset = 47ms; offset <= 51ms; offset += 1ms) {
    EXPECT_EQ(send_inputs(offset), offset);
  }
  EXPECT_EQ(send_inputs(53ms), 86ms);
}

TEST_F(InputScheduleTest, MovesMeetEveryRecentDeadline) {
  add_deadline(50ms);
  add_deadline(30ms);
  EXPECT_EQ(send_inputs(7ms), 22ms);
  EXPECT_EQ(send_inputs(39ms), 45ms);
}

TEST_F(InputScheduleTest, ReadsAreFewAndOneIsJustBeforeTheDeadline) {
  add_deadline(0ms);
  std::size_t read_count = 0;
  Instant time = origin + 2ms;
  for (; time < origin + 49'700us; ++read_count) {
    const Instant read_time = schedule.get_read_time(time);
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
