#include "log/pipeline/recent_grants.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SessionTest : public ShardTest {
 protected:
  void send_record(ConnectionId connection, const proto::Record& record) {
    proto::ToReplica message;
    *message.mutable_session_record() = record.session_record();
    send_message(connection, message);
  }

  void send_payment(std::uint64_t target) {
    commit_batch(2, {fmt::format("send_message {{ id: {} sender: 1 target: {} amount: 9 }}",
                                 make_id(2, 1), target)});
  }
};

TEST_F(SessionTest, RefusesMessagesOfAnotherRole) {
  for (const auto& [role, text] :
       std::vector<std::pair<Role, std::string>>{{Role::gateway, "attach {}"},
                                                 {Role::gateway, "session_record {}"},
                                                 {Role::gateway, "status_request {}"},
                                                 {Role::gateway, "remove_replica {}"},
                                                 {Role::simulation, "account_request {}"},
                                                 {Role::simulation, "status_request {}"},
                                                 {Role::administrator, "inputs {}"},
                                                 {Role::administrator, "heartbeat {}"},
                                                 {Role::administrator, ""}}) {
    const ConnectionId connection = connect_peer(role);
    send_text(connection, text);
    expect_refusal(connection, "may not send");
  }
  EXPECT_THAT(log.proposals, IsEmpty());
}

TEST_F(SessionTest, AdministratorMayRemoveAReplica) {
  const ConnectionId administrator = connect_peer(Role::administrator);
  send_text(administrator, R"(remove_replica { address: "a:1" })");
  EXPECT_THAT(log.removed_addresses, ElementsAre("a:1"));
  EXPECT_THAT(take_replies(administrator), ElementsAre(has_fields("remove_replica_reply {}")));
}

TEST_F(SessionTest, RefusesBadFirstMessages) {
  for (const auto& [bytes, reason] : std::vector<std::pair<std::string, std::string>>{
           {"\xff\xff", "not a valid ToReplica"},
           {std::string(17 << 20, 'x'), "the limit is"},
           {parse_text<proto::ToReplica>("inputs {}").SerializeAsString(), "must be a PeerHello"},
           {parse_text<proto::ToReplica>("hello { protocol_version: 9 }").SerializeAsString(),
            "protocol_version is 9; this replica supports 6"}}) {
    const ConnectionId connection = environment.add_connection();
    service.handle_connect(connection, {Role::gateway, "gateway"});
    service.handle_message(connection, bytes);
    expect_refusal(connection, reason);
  }
}

TEST_F(SessionTest, RefusesAnotherNodesSession) {
  const ConnectionId other = connect_peer(Role::simulation, "other");
  send_text(other, "attach { session: 2 }");
  expect_refusal(other, "another credential");

  send_record(east, make_batch(2, {}));
  expect_refusal(east, "expected session 3");
}

TEST_F(SessionTest, RetriedOpenGetsTheSameSession) {
  const ConnectionId node = connect_peer(Role::simulation, "machine");
  for (int attempt = 0; attempt < 2; ++attempt) {
    send_text(node, R"(attach { node_name: "a" nonce: 44 })");
    commit_proposals();
    EXPECT_THAT(take_replies(node), ElementsAre(has_fields("attached { session: 4 }")));
    change_term();
  }
  EXPECT_EQ(authority.find_open_session(SessionId{4})->credential_name(), "machine");
}

TEST_F(SessionTest, RecordIsSavedOnlyOnceApplied) {
  advance_time(30ms);
  send_record(west, make_batch(2, {}));
  ASSERT_EQ(log.proposals.size(), 1U);
  EXPECT_EQ(log.proposals.front().wall_time_us(), 42'000'000);
  EXPECT_EQ(log.proposals.front().world_time_us(), 30'000);
  EXPECT_THAT(take_replies(west), IsEmpty());

  commit_proposals();
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("saved { sequence: 1 }")));
}

TEST_F(SessionTest, StaleWriterIsRejectedByTheStateMachine) {
  const proto::Record stale_batch = make_batch(2, {"mint { object: 1 balance: 1 }"});
  commit_record(
      parse_text<proto::Record>("takeover { session: 2 " + make_single_map(2, 3, 3) + "}"));
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("session_closed { session: 2 }")));
  EXPECT_THAT(take_replies(east),
              ElementsAre(has_fields("map { version: 2 }"), has_fields("grant {}")));

  send_record(west, stale_batch);
  ASSERT_EQ(log.proposals.size(), 1U);
  EXPECT_EQ(commit_record(log.proposals.front()).verdict, proto::VERDICT_SESSION_CLOSED);
  EXPECT_THAT(take_replies(west), IsEmpty());
}

TEST_F(SessionTest, RejectionClosesTheSessionAndCausesATakeover) {
  send_record(west, make_batch(2, {"mint { object: 5 balance: 1 }"}));
  commit_proposals();
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("session_closed { session: 2 }")));
  EXPECT_EQ(get_object(1).session, SessionId{3});
}

TEST_F(SessionTest, DisconnectCausesATakeoverUnlessTheNodeHasResumed) {
  const ConnectionId second = connect_peer(Role::simulation);
  send_text(second, "attach { session: 2 }");
  service.handle_disconnect(west);
  advance_time(0s);
  EXPECT_THAT(log.proposals, IsEmpty());

  service.handle_disconnect(second);
  advance_time(0s);
  commit_proposals();
  EXPECT_EQ(get_object(1).session, SessionId{3});
}

// The Attach of a connection that the node has abandoned arrives after that of its current one.
TEST_F(SessionTest, DelayedAttachClosesTheDisplacedConnection) {
  send_text(connect_peer(Role::simulation), "attach { session: 2 }");

  expect_refusal(west, "session 2 is attached on another connection");
}

TEST_F(SessionTest, GrantHasContentsAndPrecedesPendingMessages) {
  commit_batch(3, {fmt::format("send_message {{ id: {} sender: 5 target: 1 }}", make_id(3, 1))});
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("message { target: 1 }")));
  take_replies(east);

  commit_handoff(1, 2);
  EXPECT_THAT(take_replies(east),
              ElementsAre(has_fields("grant { covered_slot: 77 objects { id: 1 epoch: 3 } "
                                     "objects { id: 11 } objects { id: 12 } }"),
                          has_fields("message { target: 1 }")));
}

TEST_F(SessionTest, GrantHasTheWholeState) {
  commit_batch(2, {R"(update { object: 2 controller_state: "c" server_state: "s" public_state: "p"
                      pose { instance: 1 position { z: 2 } velocity { y: 3 } heading: 4 } })",
                   "mint { object: 2 balance: 5 }", "change_login { character: 2 nonce: 6 }"});
  commit_handoff(2, 2);
  const std::vector<proto::FromReplica> replies = take_replies(east);
  ASSERT_THAT(replies, ElementsAre(has_fields("grant { objects { id: 2 } }")));
  EXPECT_EQ(replies[0].grant().objects(0).DebugString(), to_proto(get_object(2)).DebugString());
}

TEST_F(SessionTest, ResumeSendsOnlyMissedGrantsAndPendingMessages) {
  const std::string attach = fmt::format("attach {{ session: 3 last_grant_index: {} }}",
                                         to_number(get_object(5).grant_index));
  change_term();
  commit_batch(3, {});
  commit_handoff(2, 2);
  send_payment(5);
  send_record(east, make_batch(3, {}));
  EXPECT_THAT(log.proposals, IsEmpty());

  send_text(east, attach);
  send_text(east, attach);
  const std::vector<proto::FromReplica> replies = take_replies(east);
  ASSERT_THAT(replies, ElementsAre(has_fields("attached { session: 3 last_sequence: 1 }"),
                                   has_fields("grant { objects { id: 2 } }"),
                                   has_fields("message { target: 5 amount: 9 }")));
  EXPECT_EQ(replies[1].grant().objects_size(), 1);

  send_text(west, "attach { session: 9 }");
  EXPECT_THAT(take_replies(west), ElementsAre(has_fields("session_closed { session: 9 }")));
}

TEST_F(SessionTest, NewLeaderWakesTheTargetOfAPendingMessage) {
  send_payment(6);
  ASSERT_EQ(log.proposals.size(), 1U);
  change_term();
  send_text(east, "attach { session: 3 last_grant_index: 4 }");
  commit_proposals();
  EXPECT_THAT(take_replies(east),
              ElementsAre(has_fields("attached {}"), has_fields("grant { objects { id: 6 } }"),
                          has_fields("message { target: 6 }")));

  commit_handoff(6, 0);
  commit_proposals();
  EXPECT_EQ(get_object(6).session, SessionId{3});
}

class IsolationTest : public SessionTest {
 protected:
  bool run_until_transfer_request(Duration timeout, const std::function<void()>& run_peers) {
    for (const Instant end = environment.now + timeout; environment.now < end;) {
      run_peers();
      advance_time(50ms);
      if (answer_probe(follower_has_node_)) return true;
    }
    return false;
  }

  bool follower_has_node_ = false;
};

TEST_F(IsolationTest, OtherRecordsDoNotHideSilentNodes) {
  follower_has_node_ = true;
  send_text(west,
            "session_record { session: 2 sequence: 1 batch { header { partition: 1 tick: 1 } } }");
  int account_count = 0;
  EXPECT_TRUE(run_until_transfer_request(1500ms, [&] {
    commit_proposals();
    send_text(gateway, "subscribe {}");
    send_text(gateway, fmt::format("account_request {{ account: 'a{}' }}", ++account_count));
  }));
}

TEST_F(IsolationTest, SilentGatewaysCauseATransferInEachTerm) {
  const auto send_probe = [&] { send_text(gateway, "subscribe {}"); };
  EXPECT_FALSE(run_until_transfer_request(3s, send_probe));
  advance_time(10s);
  EXPECT_FALSE(answer_probe() || run_until_transfer_request(300ms, [] {}))
      << "the leader itself was paused";
  EXPECT_TRUE(run_until_transfer_request(700ms, [&] { send_text(gateway, "inputs {}"); }));

  change_term();
  EXPECT_TRUE(run_until_transfer_request(1100ms, [] {}));
  send_probe();
  service.handle_disconnect(gateway);
  EXPECT_TRUE(run_until_transfer_request(2s, [] {}));
}

TEST_F(IsolationTest, GatewayThatReadsABacklogCausesNoTransfer) {
  send_text(gateway, "subscribe {}");
  EXPECT_FALSE(run_until_transfer_request(3s, [&] { send_text(gateway, "feed_receipt {}"); }));
  EXPECT_TRUE(run_until_transfer_request(1100ms, [] {}));
}

TEST_F(IsolationTest, NodesThatWaitForASlowLogCauseNoTransfer) {
  follower_has_node_ = true;
  const auto send_probe = [&] { send_text(gateway, "subscribe {}"); };
  send_record(west, make_batch(2, {}));
  EXPECT_FALSE(run_until_transfer_request(3s, [&] {
    send_probe();
    send_text(west, "heartbeat {}");
  }));
  EXPECT_TRUE(run_until_transfer_request(1100ms, send_probe));
}

TEST_F(IsolationTest, NodeThatWaitsForItsSessionCausesNoTransfer) {
  follower_has_node_ = true;
  const ConnectionId node = connect_peer(Role::simulation);
  EXPECT_FALSE(run_until_transfer_request(5s, [&] {
    send_text(gateway, "subscribe {}");
    for (const proto::FromReplica& message : take_replies(node)) {
      if (message.has_presence_request()) send_text(node, "presence_reply {}");
    }
  }));
}

TEST_F(SessionTest, NewLeaderRepeatsAGrantThatIsNoLongerRecent) {
  const LogIndex adopted_index = authority.get_metadata().index;
  commit_handoff(1, /*destination=*/2);
  for (std::size_t count = 0; count < max_recent_grant_count; ++count) {
    commit_handoff(2, /*destination=*/2);
    commit_handoff(2, /*destination=*/1);
  }
  change_term();
  send_text(east,
            fmt::format("attach {{ session: 3 last_grant_index: {} }}", to_number(adopted_index)));
  const std::vector<proto::FromReplica> replies = take_replies(east);
  ASSERT_THAT(replies, ElementsAre(has_fields("attached {}"), has_fields("grant {}")));
  EXPECT_EQ(replies[1].grant().objects(0).id(), 1U);
}

TEST_F(SessionTest, WorldClockKeepsItsPhaseOnANewLeader) {
  service.handle_leadership({Term{2}, /*is_leader=*/false});
  const auto commit_at = [&](std::int64_t world_time_us) {
    proto::Record record = make_batch(2, {});
    record.set_world_time_us(world_time_us);
    commit_record(record);
  };
  commit_at(9'000'000);
  advance_time(300ms);
  commit_at(9'050'000);  // Applied late, after the election.
  service.handle_leadership({Term{3}, /*is_leader=*/true});
  take_replies(west);

  send_text(west, "heartbeat { send_time_ns: 5 }");
  EXPECT_THAT(
      take_replies(west),
      ElementsAre(has_fields("heartbeat_reply { send_time_ns: 5 world_time_us: 9300000 }")));
}

TEST_F(SessionTest, ServesAfterFailedTransferOnlyOnceEarlierProposalsAreApplied) {
  proto::ToReplica message;
  *message.mutable_session_record() = make_batch(2, {}).session_record();
  send_message(west, message);
  advance_time(100ms);
  ASSERT_THAT(log.proposals, testing::Not(IsEmpty()));

  service.handle_leadership({term, /*is_leader=*/false});
  service.handle_leadership({term, /*is_leader=*/true});
  advance_time(0s);
  const auto has_leader = has_fields("leader_status { is_leader: true }");
  EXPECT_THAT(take_replies(gateway), testing::Not(testing::Contains(has_leader)));

  commit_proposals();
  EXPECT_THAT(take_replies(gateway), ElementsAre(has_leader));
}

TEST_F(SessionTest, FollowerOnlyReportsStatus) {
  service.handle_leadership({Term{2}, /*is_leader=*/false, {"a:1"}});
  advance_time(0s);
  const std::vector<proto::FromReplica> replies = take_replies(gateway);
  ASSERT_THAT(replies,
              ElementsAre(has_fields(R"(leader_status { term: 2 replica_addresses: "a:1" })")));
  EXPECT_FALSE(replies[0].leader_status().is_leader());
  send_text(gateway, R"(account_request { account: "ada" })");
  EXPECT_THAT(log.proposals, IsEmpty());

  commit_record(
      parse_text<proto::Record>("takeover { session: 2 " + make_single_map(2, 3, 3) + "}"));
  const ConnectionId administrator = connect_peer(Role::administrator);
  send_text(administrator, "status_request { includes_objects: true }");
  EXPECT_THAT(take_replies(administrator), ElementsAre(has_fields(R"(status {
    term: 2 object_count: 8 replicas {} nodes { session: 3 object_count: 7 }
    partitions { root_count: 4 } events { type: "takeover" } events { type: "merge" }
    objects { ids: [1, 2, 3, 4, 5] x: [-100, -200, 10, -10, 100] } })")));
}

}  // namespace
}  // namespace nimbara::shard
