// P4: a test peer submits stale writes and checkpoints to a real replica over TLS.
#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "core/planted_bugs.h"
#include "log/replica/replica_peers.h"
#include "log_client/log_link.h"
#include "net/files.h"
#include "protocol/codec/rules_version.h"
#include "protocol/replica.pb.h"
#include "raft/codec.h"
#include "tests/system/process/planted_bug_variable.h"
#include "tests/system/process/test_city.h"

namespace nimbara {
namespace {

using nlohmann::json;

// One TLS connection to the city's first replica, with the credential of `role`.
class PeerConnection final : private PassiveProcess {
 public:
  PeerConnection(const TestCity& city, Role role)
      : host_(loop_.add_host({.credentials = city.directory.load_credentials(role),
                              .handshake_timeout = wait_timeout})) {
    loop_.call_function([&] {
      host_.start(*this);
      connection_ = host_.dial(city.directory.load_deployment().replica_addresses.front());
    });
    wait_until("the TLS handshake is done",
               [&] { return loop_.call_function([&] { return is_connected_; }); });
  }
  ~PeerConnection() override {
    loop_.call_function([&] { host_.stop(); });
  }

  void send_messages(const std::vector<std::string>& messages) {
    loop_.call_function([&] {
      for (const std::string& message : messages) host_.send(connection_, message);
      host_.request_poll();
    });
  }
  void send_request(const proto::ToReplica& request) {
    send_messages({request.SerializeAsString()});
  }

  std::vector<proto::FromReplica> take_replies() {
    return loop_.call_function([&] { return std::exchange(replies_, {}); });
  }
  bool is_closed() {
    return loop_.call_function([&] { return is_closed_; });
  }

 private:
  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {
    is_connected_ = true;
  }
  void handle_message(ConnectionId /*connection*/, std::string_view bytes) override {
    proto::FromReplica reply;
    if (reply.ParseFromString(std::string(bytes))) replies_.push_back(std::move(reply));
  }
  void handle_disconnect(ConnectionId /*connection*/) override { is_closed_ = true; }

  LoopThread loop_;
  net::Host& host_;
  ConnectionId connection_{};
  bool is_connected_ = false;
  bool is_closed_ = false;
  std::vector<proto::FromReplica> replies_;
};

// A simulation node that writes only the door, and only when the test says so. It sends heartbeats
// only inside wait_for_reply.
class TestNode {
 public:
  // Returns once the node owns `door`.
  TestNode(const TestCity& city, ObjectId door) : connection_(city, Role::simulation) {
    proto::ToReplica request;
    request.mutable_hello()->set_protocol_version(peer_protocol_version);
    connection_.send_request(request);
    request.mutable_attach()->set_node_name("test-node");
    request.mutable_attach()->set_nonce(1);
    connection_.send_request(request);
    session_ = wait_for_reply(proto::FromReplica::kAttached).attached().session();
    const proto::Grant grant = wait_for_reply(proto::FromReplica::kGrant).grant();
    for (const proto::Object& object : grant.objects()) {
      if (object.id() == to_number(door)) door_ = object;
    }
  }

  [[nodiscard]] std::uint32_t get_session() const { return session_; }
  [[nodiscard]] std::uint64_t get_granted_epoch() const { return door_.epoch(); }

  // Submits a batch that sets the door's name.
  void rename_door(const std::string& name, std::uint64_t epoch) {
    proto::ToReplica request;
    proto::SessionRecord& record = *request.mutable_session_record();
    record.set_session(session_);
    record.set_sequence(++sequence_);
    proto::Batch& batch = *record.mutable_batch();
    batch.mutable_header()->set_type(proto::BATCH_ACTIONS);
    batch.mutable_header()->set_partition(door_.partition());
    batch.mutable_header()->set_tick(door_.tick() + sequence_);
    proto::Fence& fence = *batch.add_fences();
    fence.set_object(door_.id());
    fence.set_epoch(epoch);
    proto::PublicState state;
    state.set_name(name);
    proto::Operation::Update& update =
        *batch.add_transactions()->add_operations()->mutable_update();
    update.set_object(door_.id());
    update.set_public_state(state.SerializeAsString());
    connection_.send_request(request);
  }

  proto::FromReplica wait_for_reply(proto::FromReplica::TypeCase type, bool is_silent = false) {
    wait_until(fmt::format("FromReplica field {} arrives", static_cast<int>(type)), [&] {
      proto::ToReplica request;
      request.mutable_heartbeat();
      if (!is_silent && session_ != 0) connection_.send_request(request);
      std::ranges::move(connection_.take_replies(), std::back_inserter(replies_));
      while (!replies_.empty() && replies_.front().type_case() != type) replies_.pop_front();
      return !replies_.empty();
    });
    proto::FromReplica reply = std::move(replies_.front());
    replies_.pop_front();
    return reply;
  }

 private:
  PeerConnection connection_;
  std::deque<proto::FromReplica> replies_;
  std::uint32_t session_ = 0;
  std::uint64_t sequence_ = 0;
  proto::Object door_;
};

struct StaleWriteOutcome {
  json dump_line;               // The line of the stale batch.
  std::string shown_door_name;  // In a client's view, after that batch was applied.
  bench::PromiseResult p4_result;
};

// With one replica, no leader change interrupts the test node. Its first batch is valid and names
// the door "current", so the second differs only in being stale.
class StaleWriter {
 public:
  StaleWriter() {
    node_.rename_door("current", node_.get_granted_epoch());
    node_.wait_for_reply(proto::FromReplica::kSaved);
  }

  StaleWriteOutcome submit_after_takeover() {
    node_.wait_for_reply(proto::FromReplica::kSessionClosed, /*is_silent=*/true);
    start_node_and_players();
    node_.rename_door("stale", node_.get_granted_epoch());
    return collect_outcome(wait_for_dump_line());
  }

  StaleWriteOutcome submit_old_epoch() {
    node_.rename_door("stale", node_.get_granted_epoch() - 1);
    node_.wait_for_reply(proto::FromReplica::kSessionClosed, /*is_silent=*/true);
    start_node_and_players();
    return collect_outcome(wait_for_dump_line());
  }

 private:
  TestNode start_test_node() {
    city_.start_servers();
    return {city_, world_.door};
  }

  void start_node_and_players() {
    city_.get_cluster().add_process(Role::simulation);
    city_.players.log_in(world_.characters);
  }

  json wait_for_dump_line() {
    json match;
    wait_until("nimbara dump prints the test node's second record", [&] {
      std::istringstream lines(
          city_.commands
              .run_nimbara({"dump", city_.directory.get_data_directory(0), "--archive-directory",
                            city_.directory.get_archive_directory(0)})
              .output);
      for (std::string line; std::getline(lines, line);) {
        match = json::parse(line, nullptr, /*allow_exceptions=*/false);
        if (!match.is_object()) continue;
        const json record = match.value("/record/session_record"_json_pointer, json::object());
        if (record.value("session", 0U) == node_.get_session() && record["sequence"] == "2") {
          return true;
        }
      }
      return false;
    });
    return match;
  }

  StaleWriteOutcome collect_outcome(json dump_line) {
    city_.players.wait_for_progress();
    std::optional<std::string> name;
    wait_until("the door is in view", [&] {
      city_.players.read_client(world_.characters[0], [&](const Client& client) {
        const ViewObject* door = client.find_object(world_.door);
        if (door != nullptr) name = door->details->public_state.name();
      });
      return name.has_value();
    });
    return {std::move(dump_line), *name, city_.collect_evidence().report.promises[3]};
  }

  TestWorld world_;
  TestCity city_{world_, {.replica_count = 1, .simulation_node_count = 0}};
  TestNode node_ = start_test_node();
};

void expect_rejection(const StaleWriteOutcome& outcome, const std::string& expected_verdict) {
  EXPECT_EQ(outcome.dump_line.at("is_rejected"), true) << outcome.dump_line;
  EXPECT_EQ(outcome.dump_line.at("verdict"), expected_verdict);
  EXPECT_EQ(outcome.shown_door_name, "current");
  EXPECT_THAT(outcome.p4_result.violations, testing::IsEmpty());
}

void expect_detected_acceptance(const StaleWriteOutcome& outcome) {
  EXPECT_EQ(outcome.dump_line.at("is_rejected"), false) << outcome.dump_line;
  EXPECT_EQ(outcome.p4_result.status, bench::PromiseStatus::violated);
}

TEST(PromiseTest, P4BatchAfterATakeoverIsRejected) {
  expect_rejection(StaleWriter().submit_after_takeover(), "VERDICT_SESSION_CLOSED");
}

TEST(PromiseTest, P4BatchWithAnOldEpochInAnOpenSessionIsRejected) {
  expect_rejection(StaleWriter().submit_old_epoch(), "VERDICT_STALE_EPOCH");
}

TEST(PlantedBugTest, P4TestDetectsNoFencingAfterATakeover) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugVariable bug("no_fencing");
  expect_detected_acceptance(StaleWriter().submit_after_takeover());
}

TEST(PlantedBugTest, P4TestDetectsNoFencingOfAnOldEpoch) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugVariable bug("no_fencing");
  expect_detected_acceptance(StaleWriter().submit_old_epoch());
}

constexpr std::uint64_t foreign_term = 1'000;

// Returns a replica's handshake, and `envelope` as a message of a leader in foreign_term.
std::vector<std::string> encode_leader_messages(raft::wire::Envelope envelope,
                                                std::string_view payload = {}) {
  proto::ReplicaHello hello;
  hello.set_protocol_version(peer_protocol_version);
  hello.set_address(make_loopback_address(Role::replica));
  hello.add_member_addresses(hello.address());
  envelope.set_sender_address(hello.address());
  envelope.set_sender_id(1);
  envelope.set_sender_incarnation(1);
  envelope.set_is_sender_verified(true);
  envelope.set_term(foreign_term);
  return {hello.SerializeAsString(), raft::encode_message(envelope, std::array{payload})};
}

std::vector<std::string> encode_append() {
  raft::wire::Envelope envelope;
  envelope.mutable_append()->mutable_header()->set_sequence(1);
  return encode_leader_messages(envelope);
}

std::vector<std::string> encode_checkpoint() {
  proto::ShardState state;
  state.set_index(1);
  const std::string bytes = state.SerializeAsString();
  raft::wire::Membership membership;
  raft::wire::Membership::Member& member = *membership.add_members();
  member.set_id(1);
  member.set_address(make_loopback_address(Role::replica));
  member.set_is_voter(true);
  raft::wire::Envelope envelope;
  raft::wire::SnapshotChunk& chunk = *envelope.mutable_snapshot_chunk();
  chunk.mutable_header()->set_sequence(1);
  chunk.set_transfer_id(1);
  chunk.set_index(state.index());
  chunk.set_term(1);
  chunk.set_membership(membership.SerializeAsString());
  chunk.set_total_byte_count(bytes.size());
  return encode_leader_messages(envelope, bytes);
}

TEST(ReplicaHandshakeTest, OtherProtocolVersionIsRefusedWithBothVersions) {
  TestCity city({}, {.replica_count = 1});
  city.start_servers();
  proto::ReplicaHello hello;
  hello.set_protocol_version(99);

  PeerConnection connection(city, Role::replica);
  connection.send_messages({hello.SerializeAsString()});

  wait_until("the replica closes the connection", [&] { return connection.is_closed(); });
  EXPECT_THAT(net::read_file(city.directory.get_log_file("replica-0")),
              testing::HasSubstr("it has protocol version 99, not 6"));
}

TEST(PromiseTest, P4CheckpointAndRaftMessageNeedAReplicaCredential) {
  const TestWorld world;
  TestCity city(world, {.replica_count = 1});
  city.start_under_load();

  for (const std::vector<std::string>& messages : {encode_checkpoint(), encode_append()}) {
    ASSERT_EQ(raft::decode_message(messages.back()).error, "");
    PeerConnection connection(city, Role::simulation);
    connection.send_messages(messages);
    wait_until("the replica closes the connection", [&] { return connection.is_closed(); });
    EXPECT_THAT(connection.take_replies(),
                testing::ElementsAre(testing::Property(&proto::FromReplica::has_refusal, true)));
    EXPECT_LT(city.fetch_status().term(), foreign_term);
  }

  // The control: with a replica's credential, the same message raises the term.
  PeerConnection connection(city, Role::replica);
  connection.send_messages(encode_append());
  wait_until("the term exceeds foreign_term",
             [&] { return city.fetch_status().term() > foreign_term; });
  city.finish_and_check();
}

}  // namespace
}  // namespace nimbara
