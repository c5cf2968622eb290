#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AdministrationTest : public ShardTest {
 protected:
  AdministrationTest() { take_replies(administrator); }

  void request_revocation(const std::string& name) {
    send_text(administrator,
              "proposal { request: 7 record { revoke_credential { name: '" + name + "' } } }");
  }

  std::string take_rejection_detail() {
    const std::vector<proto::FromReplica> replies = take_replies(administrator);
    return replies.size() == 1 ? replies[0].proposal_reply().rejection_detail() : "no reply";
  }

  ConnectionId administrator = connect_peer(Role::administrator, "operator");
};

TEST_F(AdministrationTest, AnswersProposalOnlyAfterItIsApplied) {
  request_revocation("worker");
  EXPECT_THAT(take_replies(administrator), IsEmpty());

  commit_proposals();

  EXPECT_THAT(take_replies(administrator),
              ElementsAre(has_fields("proposal_reply { request: 7 }")));
  EXPECT_THAT(authority.take_snapshot().to_proto().revoked_credentials(), ElementsAre("worker"));
}

TEST_F(AdministrationTest, AnswersProposalThatIsTheFirstRecordOfALeadership) {
  change_term();
  administrator = connect_peer(Role::administrator, "operator");
  request_revocation("worker");
  ASSERT_EQ(log.proposals.size(), 1);
  ASSERT_TRUE(log.proposals.front().is_leader_start());

  commit_proposals();

  EXPECT_THAT(take_replies(administrator), Contains(has_fields("proposal_reply { request: 7 }")));
}

TEST_F(AdministrationTest, RefusesRecordsOfOtherRoles) {
  send_text(administrator, "proposal { record { takeover { session: 2 } } }");

  EXPECT_THAT(take_rejection_detail(), HasSubstr("may not propose"));
  EXPECT_THAT(log.proposals, IsEmpty());
}

TEST_F(AdministrationTest, RefusesRevocationOfOwnCredential) {
  request_revocation("operator");

  EXPECT_THAT(take_rejection_detail(), HasSubstr("can't revoke itself"));
}

TEST_F(AdministrationTest, RevocationEndsConnectionsAndRefusesNewOnes) {
  const ConnectionId worker = connect_peer(Role::simulation, "worker");
  take_replies(worker);

  request_revocation("worker");
  commit_proposals();

  expect_refusal(worker, "credential 'worker' is revoked");
  const ConnectionId second_worker = environment.add_connection();
  service.handle_connect(second_worker, {Role::simulation, "worker"});
  expect_refusal(second_worker, "credential 'worker' is revoked");
  EXPECT_FALSE(environment.closed_connections.contains(west));
}

TEST_F(AdministrationTest, RevocationSurvivesCheckpoint) {
  request_revocation("worker");
  commit_proposals();

  const Authority restored(authority.take_snapshot().to_proto());

  EXPECT_THAT(restored.get_metadata().revoked_credentials, ElementsAre("worker"));
}

TEST_F(AdministrationTest, ForwardsDrainRequestToTheNamedNode) {
  const ConnectionId worker = connect_peer(Role::simulation, "worker");
  send_text(worker, "attach { node_name: 'spot-1' nonce: 99 }");
  commit_proposals();

  send_text(administrator, "drain_node { node_name: 'spot-1' }");
  send_text(administrator, "drain_node { node_name: 'spot-2' }");

  EXPECT_THAT(take_replies(worker), Contains(has_fields("drain_node { node_name: 'spot-1' }")));
  const std::vector<proto::FromReplica> replies = take_replies(administrator);
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(replies[0].drain_node().node_name(), "spot-1");
  EXPECT_EQ(replies[1].drain_node().node_name(), "");
}

TEST_F(AdministrationTest, RepeatsTheDrainReplyAfterTheNamedNodeAcknowledgesIt) {
  const ConnectionId worker = connect_peer(Role::simulation, "worker");
  send_text(worker, "attach { node_name: 'spot-1' nonce: 99 }");
  commit_proposals();
  send_text(west, "drain_node { node_name: 'spot-1' }");
  EXPECT_THAT(take_replies(worker),
              testing::Not(Contains(has_fields("drain_node { node_name: 'spot-1' }"))));
  send_text(administrator, "drain_node { node_name: 'spot-1' }");
  send_text(west, "drain_node {}");
  EXPECT_EQ(take_replies(administrator).size(), 1);

  send_text(worker, "drain_node {}");

  EXPECT_THAT(take_replies(administrator),
              Contains(has_fields("drain_node { node_name: 'spot-1' }")));
}

// The fixture's two nodes have the empty name. No heartbeat reports their drain.
TEST_F(AdministrationTest, RefusesToDrainTheLastServingNode) {
  const ConnectionId worker = connect_peer(Role::simulation, "worker");
  send_text(worker, "attach { node_name: 'last' nonce: 99 }");
  commit_proposals();
  send_text(administrator, "drain_node {}");
  ASSERT_THAT(take_replies(west), Contains(has_fields("drain_node {}")));

  send_text(administrator, "drain_node { node_name: 'last' }");

  EXPECT_THAT(take_replies(worker), testing::Not(Contains(has_fields("drain_node {}"))));
  EXPECT_THAT(take_replies(administrator).back().drain_node().refusal(),
              testing::HasSubstr("'last' is the last serving node of shard 0"));
}

TEST_F(AdministrationTest, RefusalOfADrainSaysThatAllNodesShareTheName) {
  send_text(administrator, "drain_node {}");

  EXPECT_THAT(take_replies(administrator).back().drain_node().refusal(),
              HasSubstr("the 2 serving nodes of shard 0 are all named ''"));
}

TEST_F(AdministrationTest, RefusesRevocationOfTheReplicasCredential) {
  connect_peer(Role::replica, "replica-1234");
  request_revocation("replica-1234");

  EXPECT_THAT(take_rejection_detail(), HasSubstr("the replicas' credential can't be revoked"));
}

// Release 0.5.0 accepted it.
TEST_F(AdministrationTest, SavedRevocationDisconnectsNoReplica) {
  request_revocation("replica-1234");
  commit_proposals();

  EXPECT_FALSE(
      environment.closed_connections.contains(connect_peer(Role::replica, "replica-1234")));
}

}  // namespace
}  // namespace nimbara::shard
