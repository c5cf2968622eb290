#include "log/peers/log_timing.h"

#include <gmock/gmock.h>

#include "raft/types.h"

namespace nimbara::shard {
namespace {

using testing::StartsWith;

TEST(LogTimingTest, NamesTheViolatedConstraint) {
  EXPECT_THAT(LogTiming{.step = 2ms}.find_error(), StartsWith("move_margin"));
  EXPECT_THAT(LogTiming{.step = 2s}.find_error(), StartsWith("busy_timeout"));
  EXPECT_THAT(LogTiming{.max_round_trip = 250ms}.find_error(),
              StartsWith("peer_absence_timeout must"));
  EXPECT_THAT(LogTiming{.max_round_trip = 240ms}.find_error(), StartsWith("peer_absence_timeout,"));
}

TEST(LogTimingTest, MatchesTheSilenceTimeoutOfRaft) {
  const raft::Options raft;
  EXPECT_LT(raft.heartbeat_interval + log_timing.busy_notice_delay, raft.min_silence_timeout);
  EXPECT_LE(log_timing.blocked_stage_timeout, raft.min_silence_timeout);
}

}  // namespace
}  // namespace nimbara::shard
