// Restarts from a current, old or empty disk.
#include <gmock/gmock.h>

#include "tests/unit/raft/planted_bug_scope.h"
#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

// Replica 2 lags, replica 1 forgets a committed entry, and the leader dies before it notices.
void lose_disk_and_then_leader(bool is_disk_empty) {
  Scenario scenario;
  const Disk disk = is_disk_empty ? scenario.make_empty_disk() : scenario.get_replica(1).disk;
  scenario.block_link(0, 2);
  scenario.commit_command("saved");
  scenario.crash_replica(0);
  scenario.restart_replica(1, disk);
  scenario.unblock_links();
  EXPECT_FALSE(scenario.run_until([&] { return scenario.find_leader() >= 0; }, 5s));

  scenario.start_replica(0);
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.find_leader(), 0);
}

TEST(RaftVerificationTest, OldDiskAndLeaderLossWaitForTheLeaderToReturn) {
  lose_disk_and_then_leader(/*is_disk_empty=*/false);
}

TEST(RaftVerificationTest, EmptyDiskAndLeaderLossWaitForTheLeaderToReturn) {
  lose_disk_and_then_leader(/*is_disk_empty=*/true);
}

TEST(RaftVerificationTest, CatchesVoteWhileUnverified) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugScope scope("vote_while_unverified");
  EXPECT_THAT([] { lose_disk_and_then_leader(/*is_disk_empty=*/false); },
              testing::ThrowsMessage<SafetyViolation>(testing::HasSubstr("leader completeness")));
}

TEST(RaftVerificationTest, VerifiedReplicaVotesAfterLeaderLoss) {
  Scenario scenario;
  const Disk old_disk = scenario.get_replica(1).disk;
  scenario.commit_command("saved");
  scenario.restart_replica(1, old_disk);
  EXPECT_LT(scenario.wait_until("verification", [&] { return scenario.get_status(1).is_verified; }),
            30ms);
  scenario.crash_replica(0);
  EXPECT_LT(scenario.commit_command("later"), 30ms);
}

TEST(RaftVerificationTest, DeposedLeaderCannotCommitWithReplicaThatForgotItsVote) {
  Scenario scenario;
  const Disk old_disk = scenario.get_replica(1).disk;
  scenario.pause_replica(0);
  scenario.isolate_replica(0);
  scenario.elect_leader(2);
  scenario.commit_command("saved");

  scenario.unblock_links();
  scenario.isolate_replica(2);
  scenario.restart_replica(1, old_disk);
  scenario.resume_replica(0);
  ASSERT_EQ(scenario.get_status(0).can_propose, true);
  scenario.call_node(0, [](Node& node) { node.propose(std::make_shared<std::string>("stale")); });
  scenario.run_for(3s);
  EXPECT_FALSE(scenario.get_status(1).is_verified);

  scenario.unblock_links();
  scenario.wait_for_convergence();
  EXPECT_FALSE(scenario.get_checker().is_committed("stale"));
}

// The unstable quorum of Michael et al.: the vote outlives the voter's memory of it.
TEST(RaftVerificationTest, ForgottenVoteCannotCompleteAnElection) {
  Scenario scenario({.voter_count = 5});
  const Disk old_disk = scenario.get_replica(2).disk;
  const Term term = scenario.get_status(0).term;
  std::string delayed_request;
  bool has_voted = false;
  scenario.set_filter([&](int source, int destination, const Message& message) {
    const wire::Envelope& envelope = message.envelope;
    if (envelope.has_vote_request() && source == 1) delayed_request = encode_message(envelope);
    has_voted = has_voted || envelope.has_vote_grant();
    const bool is_in_next_term = Term{envelope.term()} > term;
    return !is_in_next_term || (source == 1 && destination == 2) || envelope.has_vote_grant();
  });
  scenario.call_node(0, [](Node& node) { node.transfer_leadership(); });
  scenario.wait_until("the vote of replica 2", [&] { return has_voted; });
  scenario.run_for(2ms);
  ASSERT_GT(scenario.get_status(1).term, term);
  scenario.pause_replica(1);
  scenario.block_link(1, 2);

  scenario.restart_replica(2, old_disk);
  scenario.wait_until("verification", [&] { return scenario.get_status(2).is_verified; });
  ASSERT_EQ(scenario.get_status(2).term, term);

  scenario.call_node(3, [&](Node& node) {
    EXPECT_EQ(node.receive_message(delayed_request, scenario.get_time()).error, "");
  });
  scenario.run_for(20ms);
  scenario.resume_replica(1);
  EXPECT_FALSE(scenario.run_until([&] { return scenario.get_status(1).is_leader; }, 100ms));
}

TEST(RaftVerificationTest, VotesOfConsecutiveOldDisksElectNobody) {
  Scenario scenario({.voter_count = 4});
  const Disk first_old_disk = scenario.get_replica(2).disk;
  const Disk second_old_disk = scenario.get_replica(3).disk;
  const Term term = scenario.get_status(0).term;
  scenario.set_filter([&](int source, int destination, const Message& message) {
    return Term{message.envelope.term()} == term || std::set{source, destination} == std::set{1, 2};
  });
  scenario.call_node(0, [](Node& node) { node.transfer_leadership(Successor::next_member); });
  scenario.run_for(15ms);
  ASSERT_GT(scenario.get_status(2).term, term);
  scenario.pause_replica(1);
  scenario.restart_replica(2, first_old_disk);
  scenario.wait_until("verification", [&] { return scenario.get_status(2).is_verified; });
  scenario.commit_command("saved");

  scenario.set_filter({});
  scenario.partition_network({1, 3});
  scenario.run_for(10ms);
  scenario.restart_replica(3, second_old_disk);
  scenario.resume_replica(1);
  EXPECT_FALSE(scenario.run_until([&] { return scenario.get_status(1).is_leader; }, 1s));
}

// Replica 1 acknowledges an entry and forgets it. Replica 2 later forgets the next leader, and
// acknowledges that entry too. The two never held it at the same time.
TEST(RaftVerificationTest, ForgottenAcknowledgementCannotCompleteACommit) {
  Scenario scenario({.voter_count = 4});
  const Disk first_old_disk = scenario.get_replica(1).disk;
  const Disk second_old_disk = scenario.get_replica(2).disk;
  scenario.partition_network({0, 1});
  scenario.propose_command("stale");
  scenario.run_for(10ms);
  scenario.pause_replica(0);
  scenario.partition_network({0});
  scenario.restart_replica(1, first_old_disk);
  scenario.elect_leader(3);
  scenario.commit_command("saved");
  scenario.wait_until("verification", [&] { return scenario.get_status(1).is_verified; });

  scenario.partition_network({0, 2});
  scenario.run_for(10ms);
  scenario.restart_replica(2, second_old_disk);
  scenario.resume_replica(0);
  scenario.run_for(1s);

  scenario.unblock_links();
  scenario.wait_for_convergence();
  EXPECT_FALSE(scenario.get_checker().is_committed("stale"));
}

TEST(RaftVerificationTest, VoteForEarlierIncarnationDoesNotCount) {
  Scenario scenario;
  std::optional<wire::Envelope> grant;
  scenario.set_filter([&](int, int, const Message& message) {
    if (message.envelope.has_vote_grant()) grant = message.envelope;
    return !message.envelope.has_vote_grant();
  });
  scenario.call_node(0, [](Node& node) { node.transfer_leadership(); });
  scenario.wait_until("a vote", [&] { return grant.has_value(); });
  const auto wins_with_vote_for = [&](std::uint64_t incarnation) {
    wire::Envelope envelope = grant.value_or(wire::Envelope{});
    envelope.mutable_vote_grant()->set_candidate_incarnation(incarnation);
    scenario.call_node(1, [&](Node& node) {
      EXPECT_EQ(node.receive_message(encode_message(envelope), scenario.get_time()).error, "");
    });
    return scenario.run_until([&] { return scenario.get_status(1).is_leader; }, 10ms);
  };
  const std::uint64_t incarnation =
      grant.value_or(wire::Envelope{}).vote_grant().candidate_incarnation();
  EXPECT_FALSE(wins_with_vote_for(incarnation + 2));
  EXPECT_TRUE(wins_with_vote_for(incarnation));
}

TEST(RaftVerificationTest, WholeShardRestartNeedsOneVoteMoreThanMajority) {
  for (const auto& [voter_count, required_count] : {std::pair{1, 1}, {2, 2}, {3, 3}, {5, 4}}) {
    Scenario scenario({.voter_count = voter_count});
    scenario.commit_command("saved");
    for (int index = 0; index < voter_count; ++index) scenario.crash_replica(index);
    for (int index = 0; index < required_count; ++index) {
      scenario.run_for(2s);
      ASSERT_EQ(scenario.find_leader(), -1) << index << " of " << voter_count << " replicas run";
      scenario.start_replica(index);
    }
    EXPECT_LT(scenario.commit_command("later"), 1s) << "voter_count " << voter_count;
  }
}

TEST(RaftVerificationTest, LeaderContinuesWhenBothFollowersRestart) {
  Scenario scenario;
  const Term term = scenario.get_status(0).term;
  scenario.restart_replica(1);
  scenario.restart_replica(2);
  scenario.commit_command("later");
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.get_status(0).term, term);
}

TEST(RaftVerificationTest, TwoEmptyDisksElectNobody) {
  Scenario scenario;
  scenario.block_link(0, 2);
  scenario.commit_command("saved");
  scenario.restart_replica(0, scenario.make_empty_disk());
  scenario.restart_replica(1, scenario.make_empty_disk());
  scenario.unblock_links();
  EXPECT_FALSE(scenario.run_until([&] { return scenario.find_leader() >= 0; }));
}

TEST(RaftVerificationTest, FiveVotersRecoverTwoLostDisksAtOnce) {
  Scenario scenario({.voter_count = 5});
  const Disk old_disk = scenario.get_replica(1).disk;
  scenario.commit_command("saved");
  scenario.restart_replica(0, scenario.make_empty_disk());
  scenario.restart_replica(1, old_disk);
  scenario.wait_for_convergence();
  EXPECT_GE(scenario.find_leader(), 2);
}

TEST(RaftVerificationTest, OperatorRecoversShardWithLostVoter) {
  Scenario scenario;
  scenario.commit_command("saved");
  scenario.crash_replica(2);
  scenario.restart_replica(0);
  scenario.restart_replica(1);
  ASSERT_FALSE(scenario.run_until([&] { return scenario.find_leader() >= 0; }));

  for (const int survivor : {0, 1}) {
    scenario.get_replica(survivor).unverified_commit_index.reset();
    scenario.call_node(survivor, [](Node& node) { node.force_verification(); });
  }
  scenario.commit_command("later");
  EXPECT_EQ(scenario.change_membership(scenario.find_leader(), &Node::remove_member, "2"),
            ChangeResult::accepted);
  scenario.wait_for_convergence();
}

TEST(RaftVerificationTest, OperatorRecoversShardFromOneSurvivingDisk) {
  Scenario scenario;
  for (const int index : {0, 1}) {
    scenario.restart_replica(index, scenario.make_empty_disk());
    scenario.get_replica(index).unverified_commit_index.reset();
    scenario.call_node(index, [](Node& node) { node.force_verification(); });
  }
  scenario.commit_command("later");
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.find_leader(), 2);
}

}  // namespace
}  // namespace nimbara::raft
