#include "log/feed/recent_events.h"
#include "log/feed/transient_poses.h"
#include "tests/unit/shard/shard_fixture.h"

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

TEST_F(EventsTest, TheGapOfACheckpointAgesNeitherWithTheWorldTimeNorWithItsJumps) {
  proto::ShardState state = authority.take_snapshot().to_proto();
  state.set_world_time_us(to_microseconds(1h));
  Authority restarted(state);
  RecentEvents events(environment, restarted);

  for (const auto& [world_time, wall_time] :
       {std::pair{1h + 50ms, 24h + 50ms}, {2h, 24h + 100ms}}) {
    proto::Record record;
    record.set_world_time_us(to_microseconds(world_time));
    record.set_wall_time_us(to_microseconds(wall_time));
    events.handle_applied(record,
                          restarted.apply(get_successor(restarted.get_metadata().index), record));
  }

  EXPECT_EQ(EventCursors().take_batches(events.get_window_set()).at(0).dropped_age_ms(), 100U);
}

TEST_F(EventsTest, AreaEventForABorrowedCharacterIsInTheCityStreamOnlyFromRulesVersion4) {
  const auto record = parse_text<proto::Record>(
      "session_record { batch { transactions { loans: 1 events { area { radius: 1 } } "
      "operations { update { object: 999999 pose {} } } } } }");
  ApplyResult result;
  result.verdict = proto::VERDICT_ACCEPTED;
  for (const std::uint32_t rules_version : {3U, 4U}) {
    reload_with_rules_version(rules_version);
    Authority restarted(authority.take_snapshot().to_proto());
    RecentEvents events(environment, restarted);
    std::ignore = restarted.apply(get_successor(restarted.get_metadata().index), proto::Record{});
    events.handle_applied(record, result);

    for (const auto& [stream, window] : events.get_window_set().get_windows()) {
      EXPECT_EQ(window.get_events_after({}).empty(),
                is_city_stream(stream) == (rules_version == 3));
    }
  }
}

// As an absent receiver it would count as borrowed, and move the event to the city stream.
TEST_F(EventsTest, RootThatItsBatchDeletesIsNoReceiver) {
  const auto batch = parse_text<proto::Batch>(
      "transactions { events { area { radius: 1 } } "
      "operations { update { object: 999999 pose {} } } "
      "operations { update { object: 999999 pose { position { x: 9 } } } } "
      "operations { delete_object { object: 999999 } } }");
  TransientPoses poses(batch, authority.get_store());

  EXPECT_THAT(poses.find_receivers(batch.transactions(0).events(0), 0), ElementsAre());
}

TEST_F(EventsTest, ARelayedBatchThatFollowsALostOneDoesNotHideItsRepetition) {
  RecentEvents events(environment, authority);

  events.merge_batch(
      parse_text<proto::EventBatch>("stream: 3 previous_index: 5 events { index: 6 }"));
  events.merge_batch(
      parse_text<proto::EventBatch>("stream: 3 events { index: 5 } events { index: 6 }"));

  EXPECT_EQ(events.get_window_set().get_windows().at(EventStream{3}).get_events_after({}).size(),
            2U);
}

TEST(TransientPosesTest, BorrowedCharacterIsAReceiverAlsoAfterItHasEnteredTheBorrowersShard) {
  const auto batch = parse_text<proto::Batch>(R"(
      transactions { loans: 7 operations { update { object: 11 pose { position { x: 900 } } } } }
      transactions { events { area { center { x: 900 } radius: 10 } } })");
  ObjectStore store;
  const auto find_receivers = [&] {
    return TransientPoses(batch, store).find_receivers(batch.transactions(1).events(0), 1);
  };
  EXPECT_THAT(find_receivers(), testing::ElementsAre(ObjectId{11}));
  store.put(from_proto(parse_text<proto::Object>("id: 11 pose {} data { input {} borrower: 1 }")));
  EXPECT_THAT(find_receivers(), testing::ElementsAre(ObjectId{11}));
}

}  // namespace
}  // namespace nimbara::shard
