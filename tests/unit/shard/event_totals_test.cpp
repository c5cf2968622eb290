#include <gtest/gtest.h>

#include "log/control/event_history.h"

namespace nimbara::shard {
namespace {

TEST(EventTotalsTest, FaultsBeforeTheProcessStartedAreNotCounted) {
  const Authority authority;
  EventHistory history(authority, WallTime{100us});
  const auto apply_faults = [&](std::int64_t wall_time_us, bool is_leader) {
    proto::Record record;
    record.set_wall_time_us(wall_time_us);
    ApplyResult rejection;
    rejection.verdict = proto::VERDICT_INVALID_OPERATION;
    rejection.closed_session = SessionId{2};
    history.handle_applied(LogIndex{1}, record, rejection, is_leader);
    record.mutable_takeover()->set_reason(proto::Takeover::REASON_TIMEOUT);
    history.handle_applied(LogIndex{2}, record, {}, is_leader);
    proto::Status status;
    history.describe_events({}, status);
    EXPECT_EQ(status.rejected_batch_count(), status.failover_count());
    return status.failover_count();
  };

  EXPECT_EQ(apply_faults(99, /*is_leader=*/false), 0U);
  EXPECT_EQ(apply_faults(101, /*is_leader=*/false), 1U);
  EXPECT_EQ(apply_faults(50, /*is_leader=*/true), 2U) << "after a backward step of the clock";
}

}  // namespace
}  // namespace nimbara::shard
