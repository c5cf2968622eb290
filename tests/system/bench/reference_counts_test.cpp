// Derives a scenario's pass.reference_counts in the simulator, where bots never lag:
//
//   NIMBARA_SCENARIO=FILE bench_tests --gtest_also_run_disabled_tests --gtest_filter='Reference*'
#include "tests/system/bench/bot_fixture.h"
#include "tools/checker/rules/game_rules.h"
#include "tools/scenario/parser.h"

namespace nimbara::bench {
namespace {

using ReferenceCountTest = BotTest;

// It takes minutes for thousands of players. No bot targets an NPC, so the run omits them.
TEST_F(ReferenceCountTest, DISABLED_MatchesSimulatedRun) {
  const char* file = std::getenv("NIMBARA_SCENARIO");
  ASSERT_NE(file, nullptr) << "NIMBARA_SCENARIO is not set";
  Scenario scenario = load_scenario(file);
  scenario.deployment.shard_count = 1;
  for (const proto::Kind kind : {proto::KIND_NPC_PEDESTRIAN, proto::KIND_NPC_VEHICLE}) {
    scenario.objects.erase(kind);
    std::erase_if(scenario.placements, [&](const Placement& entry) { return entry.kind == kind; });
  }
  run_scenario(scenario);
  const Instant start_time = workload_->to_instant(0);
  std::map<std::string, std::int64_t> counts;
  for (const ClientHistory& history : histories_) {
    counts["move"] += std::ranges::count_if(
        history.moves, [&](const MoveInput& move) { return move.scheduled_time >= start_time; });
  }
  for (const CompletedAction& entry : actions_) {
    if (entry.input.scheduled_time < start_time || entry.action.has_offer_trade() ||
        is_privileged(entry.action))
      continue;
    ++counts[entry.action.has_accept_trade()
                 ? "trade"
                 : std::string(get_action_name(entry.action.type_case()))];
  }
  for (const auto& [name, count] : counts) {
    if (count < 200) continue;
    EXPECT_NEAR(scenario.pass.reference_counts[name], count, 0.02 * count)
        << fmt::format(R"({{ action_class = "{}", count = {} }},)", name, count);
  }
}

}  // namespace
}  // namespace nimbara::bench
