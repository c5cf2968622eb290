// A session's gateway fails together with a forced recovery, so only the client knows what it has
// seen.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

// The parameter is the recovered shard. The character is in shard 1, and sees objects of shard 0.
class ResumedRecoveryTest : public DistrictFixture,
                            public testing::WithParamInterface<std::size_t> {
 protected:
  // The recovered log has passed the client's position when the session resumes.
  const Player& resume_after_recovery(bool loses_shown_records) {
    add_gateway();
    add_gateway();
    const Player& player = log_in_at("a", make_pose(5, 0, 0, 1), 1);
    const LogIndex earlier_index = player.last_index;
    cluster_.run_for(1s);
    get_active_gateway(player).pause();
    cluster_.run_for(10ms);
    get_shard(GetParam())
        .start_recovered_term(loses_shown_records ? earlier_index
                                                  : LogIndex{to_number(player.last_index) + 10});
    cluster_.run_for(3s);
    return player;
  }
};
INSTANTIATE_TEST_SUITE_P(Shards, ResumedRecoveryTest, testing::Values(0, 1));

TEST_P(ResumedRecoveryTest, SessionThatHasSeenLostRecordsExpires) {
  const Player& player = resume_after_recovery(/*loses_shown_records=*/true);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::expired);
  EXPECT_EQ(player.count_events(ConnectionEvent::Type::switched), 0U);
}

TEST_P(ResumedRecoveryTest, SessionThatHasSeenOnlySurvivingRecordsContinues) {
  const Player& player = resume_after_recovery(/*loses_shown_records=*/false);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
  EXPECT_EQ(player.count_events(ConnectionEvent::Type::switched), 1U);
  get_active_gateway(player).kill();
  gateways_.begin()->second->resume();
  gateways_.rbegin()->second->resume();
  cluster_.run_for(5s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::none);
  EXPECT_EQ(player.count_events(ConnectionEvent::Type::switched), 2U);
}

}  // namespace
}  // namespace nimbara
