// When an entry counts as committed.
#include <gmock/gmock.h>

#include <algorithm>

#include "tests/unit/raft/planted_bug_scope.h"
#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {
namespace {

auto throws_violation(const char* property) {
  return testing::ThrowsMessage<SafetyViolation>(testing::HasSubstr(property));
}

// Figure 8 of the Raft paper, with its servers S1 to S5 as replicas 0 to 4.
void run_figure_8() {
  ClusterOptions options{.voter_count = 5};
  options.node.max_batch_byte_count = 1;
  Scenario scenario(options);
  const Term first_term = scenario.get_status(0).term;

  // (a) The entry reaches one follower.
  for (const int follower : {2, 3, 4}) scenario.block_link(0, follower);
  scenario.propose_command("old term");
  scenario.run_for(20ms);
  const LogIndex index = scenario.get_status(0).last_index;

  // (b) Replica 4 wins and keeps another entry at that index to itself.
  scenario.isolate_replica(0);
  scenario.elect_leader(4, [](int source, int, const Message& message) {
    return source != 4 || !message.envelope.has_append();
  });

  // (c) Replica 0 wins and copies the old entry, but none of its new term, to a majority.
  scenario.unblock_links();
  scenario.isolate_replica(4);
  scenario.elect_leader(0, [&](int, int, const Message& message) {
    return std::ranges::all_of(message.entries,
                               [&](const Entry& entry) { return entry.term == first_term; });
  });
  scenario.wait_until("the old entry on a majority",
                      [&] { return scenario.get_status(2).synced_index == index; });
  scenario.run_for(100ms);

  // (d) Replica 4 wins again and overwrites it.
  scenario.unblock_links();
  scenario.isolate_replica(0);
  scenario.elect_leader(4);
  scenario.unblock_links();
  scenario.wait_for_convergence();
  EXPECT_FALSE(scenario.get_checker().is_committed("old term"));
}

void propose_on_isolated_leader() {
  Scenario scenario;
  scenario.isolate_replica(0);
  scenario.propose_command("minority");
  scenario.elect_leader(1);
  scenario.unblock_links();
  scenario.wait_for_convergence();
  EXPECT_FALSE(scenario.get_checker().is_committed("minority"));
}

void commit_with_slow_follower_disks() {
  Scenario scenario;
  scenario.get_replica(1).sync_latency = 1s;
  scenario.get_replica(2).sync_latency = 1s;
  const Term term = scenario.get_status(0).term;
  EXPECT_GE(scenario.commit_command("slow"), 1s);
  EXPECT_EQ(scenario.get_status(0).term, term) << "a slow sync must not cause an election";
}

TEST(RaftCommitTest, DoesNotCommitEntryOfOldTermByCounting) { run_figure_8(); }

TEST(RaftCommitTest, IsolatedLeaderCommitsNothing) { propose_on_isolated_leader(); }

TEST(RaftCommitTest, WaitsForSyncOfMajority) { commit_with_slow_follower_disks(); }

TEST(RaftCommitTest, CatchesCommitOfOldTermByCounting) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugScope scope("commit_old_term_by_counting");
  EXPECT_THAT(run_figure_8, throws_violation("leader completeness"));
}

TEST(RaftCommitTest, CatchesCommitBeforeReplication) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugScope scope("commit_before_replication");
  EXPECT_THAT(propose_on_isolated_leader, throws_violation("durability on a majority"));
}

TEST(RaftCommitTest, CatchesAcknowledgementBeforeSync) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugScope scope("acknowledge_before_sync");
  EXPECT_THAT(commit_with_slow_follower_disks, throws_violation("durability on a majority"));
}

TEST(RaftCommitTest, OneSlowDiskDoesNotDelayCommits) {
  for (const int slow_replica : {0, 1}) {
    Scenario scenario;
    scenario.get_replica(slow_replica).sync_latency = 2s;
    scenario.start_load(2500us, 1'000);
    scenario.run_for(1s);
    EXPECT_LT(scenario.commit_command("fast"), 6ms) << "slow_replica " << slow_replica;
  }
}

TEST(RaftCommitTest, LeaderWithDiskBacklogTransfersLeadership) {
  ClusterOptions options;
  options.node.max_unsynced_byte_count = 50'000;
  Scenario scenario(options);
  scenario.get_replica(0).sync_latency = 10s;
  scenario.start_load(5ms, 1'000);
  scenario.run_for(1s);
  EXPECT_GT(scenario.find_leader(), 0);
}

}  // namespace
}  // namespace nimbara::raft
