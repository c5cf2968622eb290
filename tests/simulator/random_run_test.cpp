#include "tests/simulator/random_run.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "core/check.h"
#include "core/planted_bugs.h"
#include "tests/support/environment_variables.h"

namespace nimbara {
namespace {

RandomRunResult expect_clean_run(std::uint64_t seed, bool has_users = false) {
  RandomRunResult result = simulate_random_run(seed, has_users);
  EXPECT_TRUE(result.violations.empty()) << fmt::format(
      "seed {}: {}\n{}", seed, fmt::join(result.violations, "\n"), result.fault_description);
  return result;
}

constexpr std::uint64_t default_random_seed_count = 300;
constexpr std::uint64_t seed_group_count = 30;

// The parameter is the seed modulo seed_group_count, so that the groups can run in parallel.
class RandomFaultsSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomFaultsSeedTest, ViolateNoPromise) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count =
      read_environment_number("NIMBARA_SEED_COUNT", default_random_seed_count);
  bool has_seed = false;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    if (seed % seed_group_count != GetParam()) continue;
    has_seed = true;
    expect_clean_run(seed);
  }
  if (!has_seed) GTEST_SKIP() << "NIMBARA_SEED_COUNT leaves this group no seed";
}

INSTANTIATE_TEST_SUITE_P(Simulator, RandomFaultsSeedTest,
                         testing::Range<std::uint64_t>(0, seed_group_count),
                         testing::PrintToStringParamName());

// The parameter is the shard count, which selects a third of the seeds.
class RandomFaultsTest : public testing::TestWithParam<std::size_t> {};

// Repeats the runs of RandomFaultsSeedTest until they have saved each kind of event.
TEST_P(RandomFaultsTest, ExerciseEveryEvent) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count =
      read_environment_number("NIMBARA_SEED_COUNT", default_random_seed_count);
  if (seed_count < default_random_seed_count) GTEST_SKIP() << "NIMBARA_SEED_COUNT is too low";
  std::vector<std::string> names{"handoff",
                                 "takeover",
                                 "change_map",
                                 "wake",
                                 "VERDICT_SESSION_CLOSED",
                                 "BATCH_CATCH_UP",
                                 "BATCH_EARLY_STEP",
                                 "BATCH_ACTIONS",
                                 "accept_trade",
                                 "buy",
                                 "take",
                                 "mount",
                                 "grapple",
                                 "remote_give",
                                 "attach_object",
                                 "delete_object",
                                 "set_script_cost",
                                 "split_stack",
                                 "merge_stacks",
                                 "script",
                                 "script_timer",
                                 "chat",
                                 "level_edit",
                                 "script_eviction",
                                 "instance_cut",
                                 "claim_key"};
  if (GetParam() > 1) {
    names.insert(names.end(), {"seal", "sealing_wake", "imported_root", "imported_coupling",
                               "repeated_import", "deletion_notice", "imported_message", "lend",
                               "stopped_loan", "link", "sealing_batch"});
  }
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !names.empty(); ++seed) {
    if (get_seed_shard_count(seed) != GetParam()) continue;
    auto event_counts = simulate_random_run(seed).event_counts;
    std::erase_if(names, [&](const std::string& name) { return event_counts[name] > 0; });
  }
  EXPECT_THAT(names, testing::IsEmpty()) << "these events are not exercised";
}

// It has a tenth of the seeds.
TEST_P(RandomFaultsTest, ViolateNoPromiseWithRacingUsers) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count =
      read_environment_number("NIMBARA_SEED_COUNT", default_random_seed_count);
  std::map<std::string, std::size_t> event_counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + std::max(seed_count / 10, 3UL);
       ++seed) {
    if (get_seed_shard_count(seed) != GetParam()) continue;
    for (const auto& [name, count] : expect_clean_run(seed, /*has_users=*/true).event_counts)
      event_counts[name] += count;
  }
  if (seed_count < default_random_seed_count) return;
  for (const char* name : {"erasure", "replacement", "delete_character", "copy_user"})
    EXPECT_GT(event_counts[name], 0U) << name << " is not exercised";
}

INSTANTIATE_TEST_SUITE_P(Simulator, RandomFaultsTest, testing::Values(1, 2, 4),
                         testing::PrintToStringParamName());

TEST(SimulatorTest, SeedReplaysExactly) {
  for (std::uint64_t seed = 6; seed <= 8; ++seed) {
    const std::size_t expected_hash = simulate_random_run(seed).log_hash;
    EXPECT_NE(simulate_random_run(seed + 3).log_hash, expected_hash);
    EXPECT_EQ(simulate_random_run(seed).log_hash, expected_hash);
  }
}

struct PlantedBug {
  const char* name;
  const char* expected_message;
  std::size_t shard_count = 1;
  // The suffix of the violations that are a side effect of the bug.
  const char* ignored_suffix = nullptr;
};

// Ends the process at the first violation, as a failed invariant check does.
void abort_on_first_violation(const PlantedBug& bug) {
  plant_bug(bug.name);
  for (std::uint64_t seed = 1; seed <= 3'000; ++seed) {
    if (get_seed_shard_count(seed) != bug.shard_count) continue;
    std::vector<std::string> violations = simulate_random_run(seed).violations;
    std::erase_if(violations, [&](const std::string& violation) {
      return bug.ignored_suffix != nullptr && violation.ends_with(bug.ignored_suffix);
    });
    NIMBARA_CHECK(violations.empty(), "seed {}: {}", seed, fmt::join(violations, "\n"));
  }
}

void PrintTo(const PlantedBug& bug, std::ostream* output) { *output << bug.name; }

class PlantedBugDeathTest : public testing::TestWithParam<PlantedBug> {};

// The bugs of consensus alone are in tests/unit/raft, whose simulator covers far more elections.
TEST_P(PlantedBugDeathTest, IsCaught) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs the CMake option NIMBARA_PLANTED_BUGS";
  EXPECT_DEATH(abort_on_first_violation(GetParam()), GetParam().expected_message);
}

INSTANTIATE_TEST_SUITE_P(
    Simulator, PlantedBugDeathTest,
    testing::Values(
        // It keeps a closed session's steps, also in a run that has no stale batch.
        PlantedBug{"no_fencing", "P4: |is rejected with", 1, "differ in latest_steps"},
        PlantedBug{"no_input_deduplication", "P14: "},
        PlantedBug{"checkpoint_cuts_a_trade", "P3: "},
        PlantedBug{"hand_off_half_a_group", "P11: |is not in the store"},
        PlantedBug{"loan_restores_old_balance", "P3: .*balance|P13: ", 2},
        PlantedBug{"teleport_without_seal", "P23: .*over 256 m", 2},
        PlantedBug{"unseal_on_timeout", "P12: .*(released before its import|never sealed)", 2},
        PlantedBug{"forgotten_tombstone", "P14: |P3: .*tombstones", 2},
        PlantedBug{"outbox_dropped_before_import", "P13: .*released before its import", 2},
        PlantedBug{"release_ignores_epoch", "P3: .*sealed_groups|never imported", 2}));

}  // namespace
}  // namespace nimbara
