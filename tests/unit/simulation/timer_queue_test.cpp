#include "simulation/scripts/timer_queue.h"

#include <gmock/gmock.h>

namespace nimbara::simulation {
namespace {

proto::ScriptState make_state(Duration due_time) {
  proto::ScriptState state;
  state.add_timers()->set_due_time_us(to_microseconds(due_time));
  return state;
}

TEST(TimerQueueTest, PostponesTimerOnlyByTheTimeSkippedAfterItsArrival) {
  const ObjectId early{1};
  const ObjectId late{2};
  TimerQueue timers;
  timers.refresh_root(early, make_state(11s), 9s, {});
  timers.refresh_root(late, make_state(13s), 12s, {});
  EXPECT_THAT(timers.advance(10s, {}, {}), testing::IsEmpty());

  timers.postpone_game_timers(2500ms);

  EXPECT_THAT(timers.advance(13'499ms, {}, {}), testing::IsEmpty());
  EXPECT_THAT(timers.advance(13'500ms, {}, {}), testing::ElementsAre(early, late));
}

TEST(TimerQueueTest, TimersKeepTheirDelayAcrossSlotRegression) {
  const ObjectId stepped{1};
  const ObjectId set_before_regression{2};
  const ObjectId set_after_regression{3};
  TimerQueue timers;
  timers.refresh_root(stepped, make_state(11s), 9s, {});
  EXPECT_THAT(timers.advance(10s, {}, {}), testing::IsEmpty());
  timers.postpone_game_timers({});
  timers.refresh_root(set_before_regression, make_state(11'400ms), 10'400ms, {});
  timers.refresh_root(set_after_regression, make_state(8s), 7s, {});

  timers.follow_clock(7s, 3s);

  EXPECT_THAT(timers.advance(7'999ms, {}, {}), testing::IsEmpty());
  EXPECT_THAT(timers.advance(8s, {}, {}),
              testing::ElementsAre(stepped, set_before_regression, set_after_regression));
}

TEST(TimerQueueTest, TimerSetDuringStallKeepsItsDelayAcrossClockRegression) {
  const ObjectId id{1};
  TimerQueue timers;
  EXPECT_THAT(timers.advance(7s, {}, {}), testing::IsEmpty());
  timers.refresh_root(id, make_state(11s), 10s, {});

  timers.follow_clock(7s, {});

  EXPECT_THAT(timers.advance(7'999ms, {}, {}), testing::IsEmpty());
  EXPECT_THAT(timers.advance(8s, {}, {}), testing::ElementsAre(id));
}

}  // namespace
}  // namespace nimbara::simulation
