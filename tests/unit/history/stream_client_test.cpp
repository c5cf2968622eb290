#include "operations/history/follower/stream_client.h"

#include "log_client/log_link.h"
#include "protocol/log_stream.pb.h"
#include "tests/support/error_matchers.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::history {
namespace {

// The client has read entry 1, and has then connected again.
class StreamClientTest : public testing::Test {
 protected:
  StreamClientTest() {
    std::ignore = link.poll();
    std::ignore = link.handle_message(environment.last_connection, status);
    connect_replica();
    answer_request(1, "entries { first_index: 1 records: 'a' }");
    client.drop_next_element();
    client.handle_disconnect();
    connect_replica();
  }

  void poll_client() {
    environment.now += 1s;
    std::ignore = client.poll();
  }
  void connect_replica() {
    poll_client();
    client.handle_connect({Role::replica});
    client.handle_message(status);
  }
  void answer_request(std::uint64_t expected_index, const std::string& reply) {
    poll_client();
    proto::ToReplica sent;
    proto::StreamRequest request;
    ASSERT_TRUE(
        sent.ParseFromString(environment.take_messages(environment.last_connection).back()));
    ASSERT_TRUE(request.ParseFromString(sent.stream_request()));
    EXPECT_EQ(request.first_index(), expected_index);
    proto::FromReplica message;
    message.set_stream_reply(
        parse_text<proto::StreamReply>("log_id: 7 applied_index: 2 " + reply).SerializeAsString());
    client.handle_message(message.SerializeAsString());
  }
  void expect_second_entry() {
    answer_request(2, "entries { first_index: 2 records: 'b' }");
    ASSERT_NE(client.find_next_element(), nullptr);
    EXPECT_EQ(client.find_next_element()->bytes, "b");
  }

  shard::RecordingEnvironment environment;
  const std::string status =
      parse_text<proto::FromReplica>("leader_status { replica_addresses: 'a' }")
          .SerializeAsString();
  LogLink link{environment, {"a"}};
  StreamClient client{environment, link, LogIndex{}, 0};
};

TEST_F(StreamClientTest, ContinuesAfterAnEqualEntry) {
  answer_request(1, "entries { first_index: 1 records: 'a' }");
  expect_second_entry();
}

TEST_F(StreamClientTest, ContinuesIfOnlyTheReadEntryIsTrimmed) {
  answer_request(1, "unavailable {}");
  expect_second_entry();
}

TEST_F(StreamClientTest, RefusesALogThatHasLostTheReadEntry) {
  EXPECT_THAT([&] { answer_request(1, "entries { first_index: 1 records: 'other' }"); },
              throws_error_containing("a recovery has lost records"));
}

}  // namespace
}  // namespace nimbara::history
