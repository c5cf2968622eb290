#include "tests/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;

class EventsTest : public ShardTest {
 protected:
  // The first event has no audience.
  proto::Verdict commit_events(std::size_t payload_byte_count) {
    proto::Record record = make_batch(2, {});
    proto::Transaction& transaction =
        *record.mutable_session_record()->mutable_batch()->add_transactions();
    transaction.add_events()->set_payload(std::string(payload_byte_count, 'x'));
    transaction.add_events()->set_channel("police");
    return commit_record(record).verdict;
  }

  // Returns the positions of the events that the peer has been sent.
  std::vector<std::uint32_t> take_event_positions(ConnectionId connection) {
    for (int slot = 0; slot < 2; ++slot) advance_time(50ms);
    std::vector<std::uint32_t> positions;
    for (const proto::FromReplica& reply : take_replies(connection)) {
      for (const proto::EventBatch& batch : reply.feed_update().events()) {
        for (const proto::FeedEvent& event : batch.events()) positions.push_back(event.position());
      }
    }
    return positions;
  }

  static constexpr const char* subscription = "subscribe { request: 1 is_reset: true }";
};

TEST_F(EventsTest, GatewaysGetEventsWithAnAudienceAndANewLeaderRepeatsThem) {
  for (const ConnectionId connection : {gateway, east}) send_text(connection, subscription);
  ASSERT_EQ(commit_events(16'384), proto::VERDICT_ACCEPTED);
  EXPECT_THAT(take_event_positions(gateway), ElementsAre(1));
  EXPECT_THAT(take_event_positions(east), ElementsAre());
  change_term();
  send_text(gateway, subscription);
  EXPECT_THAT(take_event_positions(gateway), ElementsAre(1));
}

TEST_F(EventsTest, OversizedEventRejectsItsBatchWhoseEventsReachNobody) {
  send_text(gateway, subscription);
  EXPECT_EQ(commit_events(16'385), proto::VERDICT_LIMIT_EXCEEDED);
  EXPECT_THAT(take_event_positions(gateway), ElementsAre());
}

}  // namespace
}  // namespace nimbara::shard
