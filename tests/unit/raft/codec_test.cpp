// Malformed messages get an error and never abort the process.
#include "raft/codec.h"

#include <gmock/gmock.h>

#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

using testing::HasSubstr;

wire::Envelope make_append() {
  wire::Envelope envelope;
  envelope.set_sender_address("peer");
  envelope.set_term(2);
  wire::Append::Entry& entry = *envelope.mutable_append()->add_entries();
  entry.set_term(2);
  entry.set_payload_byte_count(3);
  return envelope;
}

std::string get_decode_error(const wire::Envelope& envelope, std::string_view payload = "abc") {
  return decode_message(encode_message(envelope, std::span(&payload, 1))).error;
}

TEST(RaftCodecTest, NamesTheCauseOfMalformedAppend) {
  wire::Envelope envelope = make_append();
  ASSERT_EQ(get_decode_error(envelope), "");
  EXPECT_THAT(get_decode_error(envelope, "ab"), HasSubstr("declares 3 payload bytes"));
  EXPECT_THAT(get_decode_error(envelope, "abcd"), HasSubstr("1 bytes follow"));
  wire::Append::Entry& entry = *envelope.mutable_append()->mutable_entries(0);
  entry.set_type(to_number(EntryType::membership));
  EXPECT_THAT(get_decode_error(envelope), HasSubstr("invalid membership"));
  entry.set_type(3);
  EXPECT_THAT(get_decode_error(envelope), HasSubstr("unknown type 3"));
  entry.set_term(3);
  EXPECT_THAT(get_decode_error(envelope), HasSubstr("has term 3"));
  envelope.clear_sender_address();
  EXPECT_THAT(get_decode_error(envelope), HasSubstr("sender_address"));
}

TEST(RaftCodecTest, RejectsEveryTruncation) {
  const std::string_view payload = "abc";
  const std::string bytes = encode_message(make_append(), std::span(&payload, 1));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_NE(decode_message(std::string_view(bytes).substr(0, size)).error, "") << "size " << size;
  }
}

TEST(RaftCodecTest, RejectsMembershipWithoutVoterOrWithRepeatedAddress) {
  const Membership valid{{ReplicaId{1}, "a", true}, {ReplicaId{2}, "b", false}};
  EXPECT_EQ(decode_membership(encode_membership(valid)), valid);
  EXPECT_FALSE(decode_membership(encode_membership({valid[1]})));
  EXPECT_FALSE(decode_membership(encode_membership({valid[0], valid[0]})));
}

TEST(RaftCodecTest, ReportsLeaderThatContradictsCommittedEntry) {
  Scenario scenario;
  wire::Envelope envelope = make_append();
  const std::string_view payload = "abc";
  const ReceiveResult result = scenario.get_replica(1).node->receive_message(
      encode_message(envelope, std::span(&payload, 1)), scenario.get_time());
  EXPECT_THAT(result.error, HasSubstr("contradicts"));
}

// Replays real traffic, with one byte changed, to replicas in every role.
TEST(RaftCodecTest, CorruptedMessagesNeverAbort) {
  int error_count = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    ClusterOptions options{.seed = seed, .snapshot_byte_count = 50};
    options.node.max_batch_byte_count = 20;
    options.node.retained_byte_count = 0;
    Scenario scenario(options);
    std::vector<std::pair<int, std::string>> messages;
    scenario.set_filter([&](int, int destination, const Message& message) {
      std::vector<std::string_view> payloads{message.chunk};
      for (const Entry& entry : message.entries) payloads.emplace_back(*entry.payload);
      messages.emplace_back(destination, encode_message(message.envelope, payloads));
      return true;
    });
    scenario.commit_command("saved");
    scenario.restart_replica(2, scenario.make_empty_disk());
    scenario.run_for(scenario.draw_duration(30ms));
    for (int count = 0; count < 100; ++count) {
      auto [destination, bytes] = messages[scenario.draw_number(messages.size())];
      bytes[scenario.draw_number(bytes.size())] = static_cast<char>(scenario.draw_number(12));
      Node& node = *scenario.get_replica(destination).node;
      error_count += node.receive_message(bytes, scenario.get_time()).error.empty() ? 0 : 1;
      std::ignore = node.take_effects(scenario.get_time());
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace nimbara::raft
