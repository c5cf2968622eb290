#include <gtest/gtest.h>

#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

TEST(RaftMembershipTest, EmptyReplicaJoinsAsNonVoterAndIsPromoted) {
  Scenario scenario({.spare_count = 1});
  scenario.start_replica(3);
  scenario.wait_until("the addition", [&] { return scenario.get_membership().size() == 4; });
  EXPECT_FALSE(scenario.get_membership().back().is_voter);
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.get_membership().back(),
            (Member{scenario.get_replica(3).disk.id, "3", true, Transition::none,
                    scenario.get_replica(3).node->get_incarnation()}));
}

TEST(RaftMembershipTest, EmptyReplicaReplacesTheMemberAtItsAddress) {
  Scenario scenario;
  Membership expected_membership = scenario.get_membership();
  const Disk disk = scenario.make_empty_disk();
  expected_membership[1].id = disk.id;
  scenario.restart_replica(1, disk);
  expected_membership[1].incarnation = scenario.get_replica(1).node->get_incarnation();
  const Node& leader = *scenario.get_replica(0).node;
  scenario.wait_until("the new id",
                      [&] { return leader.describe_members()[1].member.id == disk.id; });
  EXPECT_FALSE(leader.describe_members()[1].member.is_voter);
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.get_membership(), expected_membership);
}

TEST(RaftMembershipTest, LeaderRecordsIdsThatBootstrapOmitted) {
  Cluster cluster({});
  Membership expected_membership = cluster.get_checker().get_membership();
  for (int index = 0; index < 3; ++index) {
    Disk disk = cluster.get_replica(index).disk;
    for (Member& member : disk.stored.base.membership) member.id = {};
    cluster.restart_replica(index, disk);
    expected_membership[index].incarnation = cluster.get_replica(index).node->get_incarnation();
  }
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_replica(1).node->get_membership(), expected_membership);
}

TEST(RaftMembershipTest, AbsentNonVoterIsNotPromotedAndDoesNotCount) {
  Scenario scenario({.spare_count = 1});
  ASSERT_EQ(scenario.change_membership(0, &Node::add_member, "3"), ChangeResult::accepted);
  scenario.crash_replica(2);
  scenario.run_for(2s);
  scenario.commit_command("later");
  EXPECT_EQ(scenario.get_membership().back(), (Member{{}, "3", false}));
}

// After the restart every voter is needed. Replica 0 alone has the promotion of replica 3, so it
// needs that vote; replica 3 alone has an entry of a later term, so it refuses.
TEST(RaftMembershipTest, NonVoterWithNewestLogEndsDeadlockAfterWholeShardRestart) {
  Scenario scenario({.spare_count = 1});
  const Node& first_leader = *scenario.get_replica(0).node;
  const auto is_promoted = [&] {
    const Membership& membership = first_leader.get_membership();
    return membership.size() == 4 && membership.back().is_voter;
  };
  scenario.set_filter(
      [&](int source, int, const Message&) { return source != 0 || !is_promoted(); });
  scenario.start_replica(3);
  scenario.wait_until("the promotion", is_promoted);
  scenario.run_for(10ms);
  scenario.crash_replica(0);

  Disk disk_without_new_entry = scenario.get_replica(1).disk;
  scenario.elect_leader(1, [](int, int destination, const Message& message) {
    return destination != 2 || !message.envelope.has_append();
  });
  scenario.run_for(10ms);
  disk_without_new_entry.stored.term = scenario.get_status(1).term;
  scenario.restart_replica(1, disk_without_new_entry);
  for (const int index : {0, 2, 3}) scenario.restart_replica(index);
  scenario.set_filter({});

  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.find_leader(), 3);
}

TEST(RaftMembershipTest, RemovedReplicaNeitherRejoinsNorDisrupts) {
  Scenario scenario({.voter_count = 4});
  const Term term = scenario.get_status(0).term;
  ASSERT_EQ(scenario.change_membership(0, &Node::remove_member, "3"), ChangeResult::accepted);
  scenario.run_for(5s);
  scenario.restart_replica(3);
  scenario.run_for(5s);
  EXPECT_EQ(scenario.get_membership().size(), 3U);
  EXPECT_EQ(scenario.get_status(0).term, term);
}

TEST(RaftMembershipTest, RefusesChangesWithTheirCause) {
  Scenario scenario({.spare_count = 2});
  EXPECT_EQ(scenario.change_membership(1, &Node::add_member, "3"), ChangeResult::not_leader);
  EXPECT_EQ(scenario.change_membership(0, &Node::add_member, ""), ChangeResult::invalid_address);
  EXPECT_EQ(scenario.change_membership(0, &Node::remove_member, "0"),
            ChangeResult::target_is_leader);
  scenario.crash_replica(2);
  scenario.run_for(5ms);
  EXPECT_EQ(scenario.change_membership(0, &Node::remove_member, "1"),
            ChangeResult::quorum_unavailable);
  EXPECT_EQ(scenario.change_membership(0, &Node::add_member, "3"), ChangeResult::accepted);
  EXPECT_EQ(scenario.change_membership(0, &Node::add_member, "4"),
            ChangeResult::change_in_progress);
}

TEST(RaftMembershipTest, ReportsAStalledDiskAndNoLagOfTheOtherReplicas) {
  Scenario scenario;
  scenario.get_replica(2).sync_latency = 1h;
  scenario.commit_command("first");
  scenario.run_for(5s);
  const std::vector<MemberStatus> members = scenario.get_replica(0).node->describe_members();
  EXPECT_GT(members[2].sync_lag, 4s);
  EXPECT_GT(members[2].replication_lag, 4s);
  EXPECT_LT(members[1].replication_lag, 1s);
  for (const int index : {0, 1, 2}) EXPECT_LT(scenario.get_status(index).replication_lag, 1s);
}

TEST(RaftMembershipTest, RefusesARemovalThatNeedsAStalledDisk) {
  for (const int stalled_index : {0, 2}) {
    Scenario scenario;
    scenario.get_replica(stalled_index).sync_latency = 1h;
    scenario.commit_command("first");
    scenario.run_for(3s);
    EXPECT_GT(scenario.get_status(stalled_index).sync_lag, 2s);
    EXPECT_EQ(scenario.get_status(1).sync_lag, 0s);
    EXPECT_EQ(scenario.change_membership(0, &Node::remove_member, "1"),
              ChangeResult::quorum_unavailable);
  }
}

TEST(RaftMembershipTest, NewLeaderRemovesOnlyTheVoterWithAStalledDisk) {
  Scenario scenario;
  scenario.get_replica(2).sync_latency = 1h;
  scenario.commit_command("first");
  scenario.call_node(0, [](Node& node) { ASSERT_TRUE(node.transfer_leadership()); });
  scenario.run_for(200ms);
  EXPECT_EQ(scenario.change_membership(1, &Node::remove_member, "0"),
            ChangeResult::quorum_unavailable);
  EXPECT_EQ(scenario.change_membership(1, &Node::remove_member, "2"), ChangeResult::accepted);
}

TEST(RaftMembershipTest, RefusesMoreThanMaxMemberCount) {
  Scenario scenario({.voter_count = max_member_count, .spare_count = 1});
  EXPECT_EQ(scenario.change_membership(0, &Node::add_member, std::to_string(max_member_count)),
            ChangeResult::too_many_members);
}

}  // namespace
}  // namespace nimbara::raft
