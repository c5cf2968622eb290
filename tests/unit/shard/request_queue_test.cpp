#include "log/replica/request_queue.h"

#include "log/replica/request_table.h"
#include "protocol/shard.pb.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

constexpr ConnectionId heavy_connection{1};
constexpr ConnectionId light_connection{2};
constexpr Duration request_cost = 10us;

class RequestQueueTest : public testing::Test {
 protected:
  void push_requests(ConnectionId connection, int count) {
    for (int number = 0; number < count; ++number)
      queue_.push_request(connection, std::to_string(number));
  }
  Duration measure_service() {
    const Instant start_time = environment_.now;
    queue_.serve_requests();
    return environment_.now - start_time;
  }

  RecordingEnvironment environment_;
  std::map<ConnectionId, int> served_counts_;
  RequestQueue queue_{environment_, [this](ConnectionId connection, std::string_view bytes) {
                        EXPECT_EQ(bytes, std::to_string(served_counts_[connection]++));
                        environment_.now += request_cost;
                      }};
};

TEST_F(RequestQueueTest, FloodOfOneConnectionDelaysNeitherTheCycleNorAnotherConnection) {
  push_requests(heavy_connection, 100'000);
  push_requests(light_connection, 20);

  EXPECT_LT(measure_service(), 2 * RequestQueue::min_budget);

  EXPECT_EQ(served_counts_[light_connection], 20);
  EXPECT_FALSE(queue_.is_empty());
}

TEST_F(RequestQueueTest, BacklogGetsAThirdOfALongCycle) {
  push_requests(heavy_connection, 100'000);
  queue_.serve_requests();

  environment_.now += 40ms;
  EXPECT_EQ(measure_service() / 1ms, 20);
  environment_.now += 1min;
  EXPECT_EQ(measure_service() / 1ms, RequestQueue::max_budget / 1ms);
}

TEST_F(RequestQueueTest, DrainServesOnlyItsConnection) {
  push_requests(heavy_connection, 1'000);
  push_requests(light_connection, 1);

  queue_.drain_connection(heavy_connection);

  EXPECT_THAT(served_counts_, testing::ElementsAre(testing::Pair(heavy_connection, 1'000)));
}

TEST(MessageClassTest, OnlyTheQueriesOfOtherLeadersWait) {
  const auto classify = [](const std::string& text) {
    proto::ToReplica message;
    message.set_shard_message(parse_text<proto::ShardMessage>(text).SerializeAsString());
    return classify_message({.identity = {Role::replica}, .has_sent_hello = true},
                            message.SerializeAsString());
  };
  EXPECT_EQ(classify("source_shard: 1 term: 2 target_query {}"), MessageClass::queued);
  EXPECT_EQ(classify("source_shard: 1 term: 2 character_query: ''"), MessageClass::queued);
  EXPECT_EQ(classify("source_shard: 1 term: 2 import_entries {}"), MessageClass::immediate);
  EXPECT_EQ(classify("source_shard: 1 term: 2 ping {}"), MessageClass::immediate);
}

class CommitFirstTest : public ShardTest {};

TEST_F(CommitFirstTest, RecordOfANodeOvertakesTheRequestsThatWait) {
  service.handle_message(
      west, parse_text<proto::ToReplica>("locate_request { object: 1 }").SerializeAsString());
  proto::ToReplica record;
  *record.mutable_session_record() = make_session_record(2, "handoff {}").session_record();
  service.handle_message(west, record.SerializeAsString());
  EXPECT_EQ(log.proposals.size(), 1U);
  EXPECT_THAT(take_replies(west), testing::IsEmpty());

  poll_service();

  EXPECT_THAT(take_replies(west), testing::Contains(has_fields("locate_reply { object: 1 }")));
}

}  // namespace
}  // namespace nimbara::shard
