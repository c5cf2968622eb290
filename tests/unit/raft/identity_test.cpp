// A replica counts only under the id that the membership records, also while that changes.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

void start_forced_replica(Scenario& scenario, int replica_index) {
  scenario.get_replica(replica_index).is_recovery_forced = true;
  scenario.restart_replica(replica_index, scenario.make_empty_disk());
}

auto count_voters(Scenario& scenario, int replica_index) {
  return std::ranges::count_if(scenario.get_replica(replica_index).node->get_membership(),
                               &Member::is_voter);
}

// Returns the message of the SafetyViolation that `steps` throws, or an empty string.
std::string catch_violation(const std::function<void()>& steps) {
  try {
    steps();
    return "";
  } catch (const SafetyViolation& violation) {
    return violation.what();
  }
}

// The partition starts at each stage of the replacement, and after it. The safety checker throws if
// both sides commit.
TEST(RaftIdentityTest, ReplacedProcessAndItsSuccessorNeverBothCompleteQuorums) {
  for (Duration delay{}; delay < 120ms; delay += 1ms) {
    Scenario scenario;
    scenario.replace_running_replica(2);
    scenario.run_for(delay);
    scenario.route_to_replaced_process({1});
    scenario.partition_network({0, 2});
    scenario.propose_command("during the partition");
    scenario.run_for(3s);

    scenario.crash_replica(scenario.get_replaced_index());
    scenario.unblock_links();
    scenario.wait_for_convergence();
  }
}

TEST(RaftIdentityTest, ForcedRecoveryWaitsForTheSurvivorWithTheNewestLog) {
  Scenario scenario({.voter_count = 5});
  scenario.crash_replica(1);
  scenario.commit_command("saved");
  scenario.run_for(10ms);
  scenario.isolate_replica(2);
  for (const int index : {1, 2}) scenario.restart_replica(index);
  for (const int index : {0, 3, 4}) start_forced_replica(scenario, index);
  EXPECT_FALSE(scenario.run_until([&] { return scenario.find_leader() >= 0; }));

  scenario.unblock_links();
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.find_leader(), 2);
}

TEST(RaftIdentityTest, ForcedRecoveryPrefersASurvivorThatTheLaggingOneDoesNotKnow) {
  Scenario scenario({.spare_count = 2});
  scenario.crash_replica(1);
  for (const int index : {3, 4}) scenario.start_replica(index);
  scenario.run_for(1s);
  ASSERT_EQ(count_voters(scenario, 3), 5);

  scenario.isolate_replica(3);
  for (const int index : {1, 3}) scenario.restart_replica(index);
  for (const int index : {0, 2, 4}) start_forced_replica(scenario, index);
  scenario.run_for(200ms);
  scenario.unblock_links();

  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.find_leader(), 3);
}

TEST(RaftIdentityTest, ForcedRecoveryWaitsForASurvivorThatStallsAfterItsHandshake) {
  Scenario scenario({.spare_count = 2});
  scenario.crash_replica(1);
  for (const int index : {3, 4}) scenario.start_replica(index);
  scenario.run_for(1s);
  ASSERT_EQ(count_voters(scenario, 3), 5);

  scenario.isolate_replica(3);
  for (const int index : {1, 3}) scenario.restart_replica(index);
  for (const int index : {0, 2, 4}) {
    start_forced_replica(scenario, index);
    scenario.call_node(index, [](Node& node) {
      node.force_verification({"0", "1", "2", "3", "4"});
      for (const char* address : {"0", "1", "2", "3", "4"})
        node.handle_connection_established(address);
    });
  }
  EXPECT_FALSE(scenario.run_until([&] { return scenario.find_leader() >= 0; }));

  scenario.unblock_links();
  scenario.wait_for_convergence();
  EXPECT_EQ(scenario.find_leader(), 3);
}

TEST(RaftIdentityTest, OnlyTheElectionOfAForcedRecoverySkipsTheLostTerms) {
  for (const bool are_disks_empty : {true, false}) {
    Scenario scenario;
    const std::array old_disks{scenario.get_replica(0).disk, scenario.get_replica(1).disk};
    // No replica can learn the term of the lost disks.
    const Term lost_term{to_number(scenario.get_status(0).term) + 10'000};

    scenario.restart_replica(2);
    for (const int index : {0, 1}) {
      scenario.get_replica(index).is_recovery_forced = true;
      scenario.restart_replica(index,
                               are_disks_empty ? scenario.make_empty_disk() : old_disks.at(index));
    }
    scenario.wait_for_convergence();
    const Term recovered_term = scenario.get_status(2).term;
    EXPECT_GT(to_number(recovered_term), to_number(lost_term));

    scenario.crash_replica(scenario.find_leader());
    scenario.commit_command("after a failover");
    EXPECT_LT(to_number(scenario.get_status(scenario.find_leader()).term),
              to_number(recovered_term) + 10);
  }
}

TEST(RaftIdentityTest, OldDiskOfASoleVoterAwaitsItsSeeds) {
  Scenario scenario({.voter_count = 1, .spare_count = 2});
  const Disk old_disk = scenario.get_replica(0).disk;
  for (const int index : {1, 2}) scenario.start_replica(index);
  scenario.wait_until("the promotions", [&] { return count_voters(scenario, 0) == 3; });
  scenario.commit_command("saved");
  scenario.isolate_replica(0);

  const std::string violation = catch_violation([&] {
    scenario.restart_replica(0, old_disk);
    scenario.run_for(3s);
  });

  ASSERT_EQ(violation, "");
  scenario.unblock_links();
  scenario.wait_for_convergence();
}

// Returns the safety violation within 20 s of a restart on the disk from before the growth.
std::string restart_former_sole_voter(bool is_seed_running) {
  Scenario scenario({.voter_count = 1, .spare_count = 2});
  const Disk old_disk = scenario.get_replica(0).disk;
  for (const int index : {1, 2}) scenario.start_replica(index);
  scenario.wait_until("the promotions", [&] { return count_voters(scenario, 0) == 3; });
  scenario.commit_command("saved");
  for (const int index : {1, 2}) scenario.crash_replica(index);
  return catch_violation([&] {
    scenario.restart_replica(0, old_disk);
    if (is_seed_running) scenario.start_replica(1);
    scenario.run_for(20s);
  });
}

TEST(RaftIdentityTest, OldDiskOfASoleVoterAwaitsAConnectedSeedWithoutATimeout) {
  EXPECT_EQ(restart_former_sole_voter(/*is_seed_running=*/true), "");
}

TEST(RaftIdentityTest, OldDiskOfASoleVoterAwaitsUnreachableSeeds) {
  EXPECT_EQ(restart_former_sole_voter(/*is_seed_running=*/false), "");
}

// Replica 0 must be the leader.
void check_partition_between_copies(Scenario& scenario) {
  const Disk copied_disk = scenario.get_replica(2).disk;
  scenario.replace_running_replica(2);
  scenario.restart_replica(2, copied_disk);
  scenario.wait_until("the verification", [&] { return scenario.get_status(2).is_verified; });
  scenario.route_to_replaced_process({1});
  scenario.partition_network({0, 2});

  const std::string violation = catch_violation([&] {
    scenario.propose_command("during the partition");
    scenario.run_for(3s);
  });

  ASSERT_EQ(violation, "");
  scenario.route_to_replaced_process({});
  scenario.crash_replica(scenario.get_replaced_index());
  scenario.unblock_links();
  scenario.wait_for_convergence();
}

TEST(RaftIdentityTest, OnlyOneCopyOfADiskCountsAsVerified) {
  Scenario scenario;
  check_partition_between_copies(scenario);
}

TEST(RaftIdentityTest, CopyOfADiskSupersedesAProcessAfterItsForcedRecovery) {
  Scenario scenario;
  scenario.get_replica(2).is_recovery_forced = true;
  scenario.restart_replica(2);
  scenario.run_for(1s);
  ASSERT_EQ(scenario.find_leader(), 0);
  check_partition_between_copies(scenario);
}

TEST(RaftIdentityTest, SupersededProcessIsVerifiedAgain) {
  Scenario scenario;
  const Disk copied_disk = scenario.get_replica(2).disk;
  scenario.replace_running_replica(2);
  scenario.restart_replica(2, copied_disk);
  scenario.wait_until("the verification", [&] { return scenario.get_status(2).is_verified; });

  scenario.crash_replica(2);
  scenario.route_to_replaced_process({0, 1});
  scenario.run_for(3s);
  scenario.crash_replica(1);

  scenario.commit_command("with the original process");
}

TEST(RaftIdentityTest, SoleVoterAwaitsItsRemovedSeedsUntilItsRecoveryIsForced) {
  Scenario scenario;
  for (const int index : {1, 2}) {
    ASSERT_EQ(scenario.change_membership(0, &Node::remove_member, std::to_string(index)),
              ChangeResult::accepted);
    scenario.run_for(1s);
    scenario.crash_replica(index);
  }

  scenario.restart_replica(0);
  scenario.run_for(20s);
  EXPECT_FALSE(scenario.get_status(0).is_leader);

  scenario.get_replica(0).is_recovery_forced = true;
  scenario.restart_replica(0);
  scenario.commit_command("after the restart");
}

// The disk, the seeds and the input equal those of the previous test.
TEST(RaftIdentityTest, OldDiskOfASoleVoterAwaitsAnAddressThatWasAddedAgain) {
  Scenario scenario({.voter_count = 2});
  ASSERT_EQ(scenario.change_membership(0, &Node::remove_member, "1"), ChangeResult::accepted);
  scenario.run_for(1s);
  const Disk old_disk = scenario.get_replica(0).disk;
  scenario.restart_replica(1, scenario.make_empty_disk());
  scenario.wait_until("the promotion", [&] { return count_voters(scenario, 0) == 2; });
  scenario.commit_command("saved");

  const std::string violation = catch_violation([&] {
    scenario.restart_replica(0, old_disk);
    scenario.run_for(3s);
  });

  ASSERT_EQ(violation, "");
  scenario.wait_for_convergence();
}

// Expected to fail: a limit of docs/internals/consensus.md. The disk, the seeds and the input equal
// those of a restart before the growth.
TEST(RaftIdentityTest, KnownDefectOldDiskOfASoleVoterElectsItselfWithoutASeed) {
  Scenario scenario({.voter_count = 1, .spare_count = 2});
  const Disk old_disk = scenario.get_replica(0).disk;
  for (const int index : {1, 2}) scenario.start_replica(index);
  scenario.wait_until("the promotions", [&] { return count_voters(scenario, 0) == 3; });
  scenario.commit_command("saved");
  for (const int index : {1, 2}) scenario.crash_replica(index);
  scenario.get_replica(0).has_seeds = false;

  const std::string violation = catch_violation([&] {
    scenario.restart_replica(0, old_disk);
    scenario.run_for(3s);
  });

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "leader completeness");
}

// Expected to fail: a limit of docs/internals/consensus.md. No disk has the entry any more.
TEST(RaftIdentityTest, KnownDefectOldDiskAndEmptyDiskLoseAnEntryWithoutAnError) {
  Scenario scenario;
  const Disk old_disk = scenario.get_replica(0).disk;
  scenario.crash_replica(2);
  scenario.commit_command("saved");

  const std::string violation = catch_violation([&] {
    scenario.restart_replica(0, old_disk);
    scenario.restart_replica(1, scenario.make_empty_disk());
    scenario.start_replica(2);
    scenario.run_for(3s);
  });

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "leader completeness");
}

// Both shards restart from the same three disks, so no replica can act differently in them. The
// one without the command has lost only one disk, and must recover by itself.
TEST(RaftIdentityTest, OldDiskAndEmptyDiskLeaveNoTraceOfAnEntry) {
  const auto describe_remaining_disks = [](bool has_command) {
    Scenario scenario;
    const Disk old_disk = scenario.get_replica(0).disk;
    scenario.crash_replica(2);
    if (has_command) scenario.commit_command("saved");
    for (const int index : {0, 1}) scenario.crash_replica(index);
    std::vector<std::string> descriptions;
    for (const Disk& disk :
         {has_command ? old_disk : scenario.get_replica(0).disk, scenario.get_replica(2).disk}) {
      descriptions.push_back(fmt::format("{} {} {}", to_number(disk.id),
                                         to_number(disk.stored.term),
                                         to_number(disk.stored.base.index)));
      for (const Entry& entry : disk.stored.entries)
        descriptions.push_back(fmt::format("{} {}", to_number(entry.term), *entry.payload));
    }
    return descriptions;
  };

  EXPECT_EQ(describe_remaining_disks(true), describe_remaining_disks(false));
}

TEST(RaftIdentityTest, OldDiskFromTwoVotersLosesNothingAfterAPromotion) {
  Scenario scenario({.voter_count = 2, .spare_count = 1});
  const Disk old_disk = scenario.get_replica(0).disk;
  scenario.set_filter([&](int, int destination, const Message&) {
    return destination != 1 || count_voters(scenario, 0) == 2;
  });
  scenario.start_replica(2);
  scenario.wait_until("the promotion", [&] { return count_voters(scenario, 0) == 3; });
  scenario.propose_command("after the promotion");
  scenario.run_for(100ms);

  scenario.set_filter({});
  scenario.isolate_replica(2);
  scenario.restart_replica(0, old_disk);
  scenario.run_for(3s);
  scenario.unblock_links();
  scenario.wait_for_convergence();
}

TEST(RaftIdentityTest, OldDiskLosesNothingDuringARemovalThatLeavesTwoVoters) {
  Scenario scenario;
  const Disk old_disk = scenario.get_replica(1).disk;
  scenario.partition_network({0});
  ASSERT_EQ(scenario.change_membership(0, &Node::remove_member, "2"), ChangeResult::accepted);
  scenario.run_for(2s);
  scenario.commit_command("saved");

  scenario.partition_network({2});
  scenario.restart_replica(1, old_disk);
  EXPECT_FALSE(scenario.run_until([&] { return scenario.get_status(0).is_leader; }));
  scenario.unblock_links();
  scenario.wait_for_convergence();
}

TEST(RaftIdentityTest, FourVotersServeWithOneLostAndOneRestarted) {
  for (const int restarted_index : {0, 1, 3}) {
    Scenario scenario({.spare_count = 1});
    scenario.crash_replica(2);
    scenario.start_replica(3);
    scenario.wait_until("the fourth voter", [&] {
      const auto members = scenario.get_replica(0).node->describe_members();
      return members.size() == 4 && members.back().member.is_voter;
    });
    scenario.restart_replica(restarted_index);
    EXPECT_LT(scenario.commit_command("later"), 1s);
  }
}

TEST(RaftIdentityTest, RemovalOfALostFourthVoterSurvivesARestart) {
  for (const int restarted_index : {1, 3}) {
    Scenario scenario({.voter_count = 4});
    scenario.crash_replica(2);
    ASSERT_EQ(scenario.change_membership(0, &Node::remove_member, "2"), ChangeResult::accepted);
    scenario.restart_replica(restarted_index);
    EXPECT_LT(scenario.commit_command("later"), 1s);
  }
}

TEST(RaftIdentityTest, ReplicaThatIsRemovedDuringItsCatchUpRejoinsOnlyWithANewDisk) {
  Scenario scenario({.spare_count = 1});
  scenario.block_link(0, 3);
  scenario.start_replica(3);
  scenario.wait_until("the addition", [&] { return scenario.get_membership().size() == 4; });
  ASSERT_EQ(scenario.change_membership(0, &Node::remove_member, "3"), ChangeResult::accepted);
  scenario.unblock_links();
  scenario.run_for(2s);
  EXPECT_EQ(scenario.get_membership().size(), 3U);

  for (const int index : {0, 1, 2, 3}) {
    scenario.save_checkpoint(index);
    scenario.restart_replica(index);
  }
  scenario.run_for(3s);
  EXPECT_EQ(scenario.get_membership().size(), 3U);

  scenario.restart_replica(3, scenario.make_empty_disk());
  scenario.wait_until("the second addition", [&] { return scenario.get_membership().size() == 4; });
}

}  // namespace
}  // namespace nimbara::raft
