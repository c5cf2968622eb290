#include "tests/unit/raft/random_simulation.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/support/environment_variables.h"
#include "tests/unit/raft/planted_bug_scope.h"

namespace nimbara::raft {
namespace {

SimulationCounts run_seed_range(FaultMix mix) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_RAFT_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_RAFT_SEED_COUNT", 200);
  SimulationCounts counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    EXPECT_EQ(run_random_simulation(seed, mix, counts), "") << "seed " << seed;
  }
  fmt::print(
      "{} committed entries, {} terms, {} crashes, {} old disks, {} empty disks, {} removals, "
      "{} snapshots, {} replaced processes, {} forced recoveries, {} forgotten changes\n",
      counts.committed_entry_count, counts.term_count, counts.crash_count, counts.old_disk_count,
      counts.empty_disk_count, counts.removal_count, counts.restored_snapshot_count,
      counts.replaced_process_count, counts.forced_recovery_count, counts.forgotten_change_count);
  return counts;
}

TEST(RaftSimulationTest, StaysSafeAndProgressesUnderRandomFaults) {
  run_seed_range(FaultMix::independent);
}

TEST(RaftSimulationTest, StaysSafeAndProgressesUnderForgottenVotes) {
  run_seed_range(FaultMix::forgotten_votes);
}

TEST(RaftSimulationTest, StaysSafeAndProgressesWithReplacedProcesses) {
  EXPECT_GT(run_seed_range(FaultMix::replaced_processes).replaced_process_count, 0U);
}

TEST(RaftSimulationTest, StaysSafeAndProgressesWithCopiedDisks) {
  EXPECT_GT(run_seed_range(FaultMix::copied_disks).replaced_process_count, 0U);
}

TEST(RaftSimulationTest, StaysSafeAndProgressesUnderForcedRecoveries) {
  EXPECT_GT(run_seed_range(FaultMix::forced_recoveries).forced_recovery_count, 0U);
}

TEST(RaftSimulationTest, StaysSafeAndProgressesUnderForgottenMembershipChanges) {
  EXPECT_GT(run_seed_range(FaultMix::forgotten_changes).forgotten_change_count, 0U);
}

// These seeds end with a backlog that needs more than 30 s to pass through their small window.
TEST(RaftSimulationTest, DrainsLongBacklogAfterHealing) {
  SimulationCounts counts;
  for (const std::uint64_t seed : {4'020, 7'826, 11'391}) {
    EXPECT_EQ(run_random_simulation(seed, FaultMix::independent, counts), "") << "seed " << seed;
  }
}

TEST(RaftSimulationTest, ExercisesEveryFaultAndReplaysFromItsSeed) {
  SimulationCounts counts;
  SimulationCounts repeated_counts;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    ASSERT_EQ(run_random_simulation(seed, FaultMix::independent, counts),
              run_random_simulation(seed, FaultMix::independent, repeated_counts));
  }
  EXPECT_EQ(counts.committed_entry_count, repeated_counts.committed_entry_count);
  EXPECT_EQ(counts.term_count, repeated_counts.term_count);
  EXPECT_GT(counts.old_disk_count, 0U);
  EXPECT_GT(counts.empty_disk_count, 0U);
  EXPECT_GT(counts.removal_count, 0U);
  EXPECT_GT(counts.restored_snapshot_count, 0U);
}

class RaftPlantedBugTest : public testing::TestWithParam<const char*> {};

TEST_P(RaftPlantedBugTest, IsCaughtByRandomSimulation) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const PlantedBugScope scope(GetParam());
  SimulationCounts counts;
  std::string violation;
  for (std::uint64_t seed = 1; seed <= 3'000 && violation.empty(); ++seed) {
    violation = run_random_simulation(seed, FaultMix::independent, counts);
  }
  EXPECT_NE(violation, "");
}

// "commit_old_term_by_counting" is rare under random faults; the figure 8 scenario covers it.
INSTANTIATE_TEST_SUITE_P(Bugs, RaftPlantedBugTest,
                         testing::Values("vote_while_unverified", "commit_before_replication",
                                         "acknowledge_before_sync"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace nimbara::raft
