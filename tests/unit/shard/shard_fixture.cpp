#include "tests/unit/shard/shard_fixture.h"

#include <google/protobuf/util/message_differencer.h>

namespace nimbara::shard {

testing::Matcher<const proto::FromReplica&> has_fields(const std::string& text) {
  return testing::Truly([expected = parse_text<proto::FromReplica>(text)](const auto& message) {
    google::protobuf::util::MessageDifferencer differencer;
    differencer.set_scope(google::protobuf::util::MessageDifferencer::PARTIAL);
    return differencer.Compare(expected, message);
  });
}

ShardTest::ShardTest(ShardServiceOptions service_options) : options(std::move(service_options)) {
  change_term();
  west = connect_peer(Role::simulation);
  east = connect_peer(Role::simulation);
  gateway = connect_peer(Role::gateway);
  send_text(west, "attach { session: 2 }");
  send_text(east, "attach { session: 3 }");
  send_text(west, "heartbeat {}");
  send_text(east, "heartbeat {}");
  environment.sent_messages.clear();
}

ConnectionId ShardTest::connect_peer(Role role, const std::string& credential_name) {
  const ConnectionId connection = environment.add_connection();
  service.handle_connect(connection, {role, credential_name});
  poll_service();
  send_text(connection, fmt::format("hello {{ protocol_version: {} }}", peer_protocol_version));
  EXPECT_THAT(take_replies(connection), testing::ElementsAre(has_fields("leader_status {}")));
  return connection;
}

void ShardTest::send_message(ConnectionId connection, const proto::ToReplica& message) {
  const std::string bytes = message.SerializeAsString();
  if (!environment.deliver_to_stage(connection, bytes)) service.handle_message(connection, bytes);
  advance_time(0s);
}

void ShardTest::send_text(ConnectionId connection, const std::string& text) {
  send_message(connection, parse_text<proto::ToReplica>(text));
}

std::vector<proto::FromReplica> ShardTest::take_replies(ConnectionId connection) {
  std::vector<proto::FromReplica> replies;
  for (const std::string& bytes : environment.take_messages(connection)) {
    EXPECT_TRUE(replies.emplace_back().ParseFromString(bytes));
  }
  return replies;
}

void ShardTest::expect_refusal(ConnectionId connection, const std::string& expected_reason) {
  poll_service();
  const std::vector<proto::FromReplica> replies = take_replies(connection);
  ASSERT_FALSE(replies.empty()) << expected_reason;
  EXPECT_THAT(replies.back().refusal().reason(), testing::HasSubstr(expected_reason));
  EXPECT_TRUE(environment.closed_connections.contains(connection));
}

ApplyResult ShardTest::commit_record(const proto::Record& record) {
  ApplyResult result = apply_record(record);
  service.handle_applied(authority.get_metadata().index, record, result);
  advance_time(0s);
  return result;
}

void ShardTest::commit_proposals() {
  while (!log.proposals.empty()) {
    const proto::Record record = std::move(log.proposals.front());
    log.proposals.pop_front();
    commit_record(record);
  }
}

void ShardTest::commit_batch(std::uint32_t session, const std::vector<std::string>& operations) {
  const ApplyResult result = commit_record(make_batch(session, operations));
  EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
}

void ShardTest::commit_handoff(std::uint64_t object, std::uint32_t destination) {
  const ApplyResult result = commit_record(make_session_record(
      to_number(get_object(object).session),
      fmt::format("handoff {{ covered_slot: 77 groups {{ destination: {} members {{ object: {} "
                  "epoch: {} }} }} }}",
                  destination, object, to_number(get_object(object).epoch))));
  EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
}

void ShardTest::change_term() {
  log.proposals.clear();
  term = get_successor(term);
  service.handle_leadership({term, /*is_leader=*/false});
  service.handle_leadership({term, /*is_leader=*/true});
  poll_service();
  environment.sent_messages.clear();
}

void ShardTest::advance_time(Duration duration) {
  environment.now += duration;
  poll_service();
}

Instant ShardTest::poll_service() {
  if (has_single_polls) {
    return std::min(
        {service.poll(), environment.poll_stage("relay"), environment.poll_stage("feed")});
  }
  return environment.run_stages([this] { return service.poll(); });
}

bool ShardTest::answer_probe(bool has_node) {
  log.replica =
      parse_text<proto::ReplicaStatus>("address: 'follower' is_voter: true is_verified: true");
  if (const auto dial = environment.latest_dials.extract(log.replica.address())) {
    proto::FromReplica message;
    message.mutable_probe_reply()->set_has_gateway(true);
    message.mutable_probe_reply()->set_has_node(has_node);
    service.handle_connect(dial.mapped(), {Role::replica, ""});
    service.handle_message(dial.mapped(), message.SerializeAsString());
  }
  const std::optional<LeadershipTransfer> transfer = service.get_leader_selector().take_transfer();
  return transfer && transfer->address == log.replica.address();
}

}  // namespace nimbara::shard
