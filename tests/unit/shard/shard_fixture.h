// A ShardService on the real state machine, with a scripted clock, network and log.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "log/replica/shard_service.h"
#include "tests/support/inline_stage_host.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::shard {

class RecordingEnvironment final : public InlineStageHost {
 public:
  Instant get_time() override { return now; }
  WallTime get_wall_time() override { return WallTime{42s}; }
  std::uint64_t draw_random_number() override { return 1; }
  ConnectionId dial(const std::string& address) override {
    return latest_dials[address] = add_connection();
  }
  void send(ConnectionId connection, std::string message) override {
    sent_messages[connection].push_back(std::move(message));
  }
  void close(ConnectionId connection) override { closed_connections.insert(connection); }
  std::size_t get_queued_byte_count(ConnectionId connection) override {
    return queued_byte_counts[connection];
  }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> /*work*/,
                         std::function<void()> /*completion*/) override {
    ADD_FAILURE() << "unexpected background work";
  }
  void consume_cpu(Duration duration) override { now += duration; }

  ConnectionId add_connection() { return last_connection = get_successor(last_connection); }
  std::vector<std::string> take_messages(ConnectionId connection) {
    return std::exchange(sent_messages[connection], {});
  }

  Instant now{1h};
  ConnectionId last_connection{};
  std::map<ConnectionId, std::vector<std::string>> sent_messages;
  std::map<ConnectionId, std::size_t> queued_byte_counts;
  std::set<ConnectionId> closed_connections;
  std::map<std::string, ConnectionId> latest_dials;  // By address.
};

class RecordingLog final : public RecordLog {
 public:
  void propose(std::string record) override { proposals.emplace_back().ParseFromString(record); }
  [[nodiscard]] bool has_unapplied_proposals() const override { return !proposals.empty(); }
  void describe_replication(proto::Status& status) const override {
    *status.add_replicas() = replica;
  }
  proto::RemoveReplicaReply remove_replica(const std::string& address) override {
    removed_addresses.push_back(address);
    return {};
  }

  proto::ReplicaStatus replica;
  std::deque<proto::Record> proposals;
  std::vector<std::string> removed_addresses;
};

// Matches a message that has at least the fields of `text`.
testing::Matcher<const proto::FromReplica&> has_fields(const std::string& text);

// The world of AuthorityTest, led by this replica. `west` is attached to session 2 and `east` to 3.
class ShardTest : public AuthorityTest {
 protected:
  explicit ShardTest(ShardServiceOptions service_options = {});

  ConnectionId connect_peer(Role role, const std::string& credential_name = "");
  void send_message(ConnectionId connection, const proto::ToReplica& message);
  void send_text(ConnectionId connection, const std::string& text);
  std::vector<proto::FromReplica> take_replies(ConnectionId connection);
  void expect_refusal(ConnectionId connection, const std::string& expected_reason);

  // Applies the record as if it had been proposed earlier.
  ApplyResult commit_record(const proto::Record& record);
  void commit_proposals();
  void commit_batch(std::uint32_t session, const std::vector<std::string>& operations);
  void commit_handoff(std::uint64_t object, std::uint32_t destination);
  void change_term();
  // Polls the service and its stages until all are idle, and returns when the next one is due.
  Instant poll_service();
  void advance_time(Duration duration);
  // Acts as a follower that has a gateway. Returns whether the leader transfers to it.
  bool answer_probe(bool has_node = false);

  RecordingEnvironment environment;
  RecordingLog log;
  ShardServiceOptions options;
  ShardService service{environment, authority, log, options};
  // Makes poll_service poll each stage at most once, so that their work spans several records.
  bool has_single_polls = false;
  Term term{};
  ConnectionId west{};
  ConnectionId east{};
  ConnectionId gateway{};
};

}  // namespace nimbara::shard

namespace nimbara::proto {
inline void PrintTo(const FromReplica& message, std::ostream* stream) {
  *stream << message.ShortDebugString();
}
}  // namespace nimbara::proto
