#include "log_store/dump.h"
#include "tests/system/bench/bot_fixture.h"
#include "tests/unit/raft/planted_bug_scope.h"
#include "tools/checker/driver/checker.h"

namespace nimbara::bench {
namespace {

using testing::ContainsRegex;
using testing::IsEmpty;

Scenario make_light_scenario() {
  Scenario scenario = make_scenario(R"(
placements = [
  { kind = "shop", zone = "square", count = 3 }, { kind = "container", zone = "square", count = 1 },
  { kind = "npc_pedestrian", zone = "square", count = 30 }, { kind = "player_vehicle", zone = "square", count = 2 }]
movement_phases = [{ cohorts = ["players"], window_s = [0, 30], pattern = "wander", zone = "square", speed_mps = [1, 2] }]
coupled_groups = [{ name = "car", pattern = "vehicle", cohort = "players", group_count = 1, riders_per_vehicle = 2, window_s = [0, 30], remount_rate_per_group_hz = 0.2 }]
actions = [{ cohorts = ["players"], window_s = [0, 30], rate_per_player_hz = 1, mix = { buy = 1, trade = 1, give = 1, take = 1, mount = 0.3, grapple = 1 } }])");
  scenario.run.has_light_bots = true;
  return scenario;
}

class LightBotTest : public BotTest {
 protected:
  LightBotTest() { sampled_indexes_ = {4, 5}; }
};

TEST_F(LightBotTest, CompletesActionsWithoutViolationAndSkipsMostUpdates) {
  start_scenario(make_light_scenario());
  const Report report = finish_and_check();
  EXPECT_THAT(list_violations(report), IsEmpty());
  EXPECT_GT(report.metrics.at("view_completeness"), 0.999);
  EXPECT_LT(report.metrics.at("steady_stall_max_ms"), 200);
  using proto::Action;
  for (const auto type : {Action::kBuy, Action::kAcceptTrade, Action::kGive, Action::kTake,
                          Action::kMount, Action::kDismount, Action::kGrapple, Action::kRelease}) {
    EXPECT_GT(count_successes(type), 0) << "type " << type;
  }
  EXPECT_LT(5 * histories_[6].view_update_count, histories_[5].view_update_count);
}

TEST_F(LightBotTest, PlaysTheEveningsMix) {
  Scenario scenario = parse_scenario(std::string(base_scenario_text) + R"(
world_directory = ")" SCENARIO_DIRECTORY R"(/../examples/evening"
network_profiles = [{ name = "cable", player_percent = 100, round_trip_ms = 40 }]
cohorts = [{ name = "players", player_count = 12, spawn_zone = "square", interior_count = 2, channel_size = 4, posture_rate_hz = 1 }]
movement_phases = [{ cohorts = ["players"], window_s = [0, 30], pattern = "stroll", zone = "square" }]
actions = [{ cohorts = ["players"], window_s = [0, 30], rate_per_player_hz = 0.1, chat_byte_count = 80, mix = { channel_chat = 1 } }]
[[script_actions]]
cohorts = ["players"]
window_s = [0, 30]
rate_per_player_hz = 1
calls = [
  { name = "tip", partner = "nearby_player", argument = [1, 5] }, { name = "wire", partner = "any_player" }, { name = "snack" },
  { name = "read_texts", argument = [1, 9] }, { name = "count_neighbors" }, { name = "visit", weight = 0.2, argument = [1, 2] }])");
  scenario.run.has_light_bots = true;
  start_scenario(scenario);
  const Report report = finish_and_check();
  EXPECT_THAT(list_violations(report), IsEmpty());
  EXPECT_NEAR(report.metrics.at("observer_excess_latency_p99_ms"),
              report.metrics.at("observer_latency_p99_ms") - 40, 0.1);
  std::map<std::string, int> success_counts;
  int refusal_count = 0;
  for (const CompletedAction& entry : actions_) {
    const std::string& name =
        entry.action.has_chat() ? entry.action.chat().channel() : entry.action.script().name();
    ++(entry.code == proto::RESULT_OK ? success_counts[name] : refusal_count);
    EXPECT_EQ(entry.action.chat().text().size(), entry.action.has_chat() ? 80 : 0);
  }
  EXPECT_THAT(success_counts, testing::SizeIs(6 + 3)) << "expected 6 calls and 3 channels";
  // Half of the tips would be refused if a bot chose partners in the other interior.
  EXPECT_LT(refusal_count, success_counts["tip"] / 5);
  Authority authority;
  read_dump(disk_, {"/data"}, [&](const proto::DumpEntry& entry) {
    if (entry.has_record()) std::ignore = authority.apply(LogIndex{entry.index()}, entry.record());
  });
  const proto::ShardState state = authority.take_snapshot().to_proto();
  EXPECT_EQ(std::ranges::count_if(state.objects(), &proto::Object::has_posture), 12);
}

TEST_F(LightBotTest, FindsStallOfOneLightBot) {
  start_scenario(make_light_scenario());
  cluster_.run_for(1s);
  cluster_.get_network().block(*gateway_host_, *bot_hosts_[0]);
  cluster_.run_for(6s);
  cluster_.get_network().heal();
  const Report report = finish_and_check();
  EXPECT_GT(report.metrics.at("steady_stall_max_ms"), 6'000);
  EXPECT_THAT(
      list_violations(report),
      Contains(ContainsRegex(fmt::format("client {} ", to_number(histories_[0].character)))));
}

TEST_F(LightBotTest, FindsOneMissingObject) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  const raft::PlantedBugScope bug("view_omits_containers");
  start_scenario(make_light_scenario());
  EXPECT_THAT(list_violations(finish_and_check()),
              Contains(ContainsRegex("P23: object [0-9]+ is missing from the view")));
}

// The simulator is deterministic, so an input that depended on the sample would change the log.
class LogCapture : public BotTest {
 public:
  std::vector<std::string> record_log(std::set<std::size_t> sampled_indexes) {
    sampled_indexes_ = std::move(sampled_indexes);
    run_scenario(make_light_scenario());
    std::vector<std::string> entries;
    read_dump(disk_, {"/data"},
              [&](const proto::DumpEntry& entry) { entries.push_back(entry.SerializeAsString()); });
    return entries;
  }

 private:
  void TestBody() override {}
};

TEST(SecretSampleTest, DoesNotChangeTheLog) {
  const std::vector<std::string> expected_entries = LogCapture().record_log({0, 2, 4, 6, 8, 10});
  EXPECT_GT(expected_entries.size(), 600);
  EXPECT_TRUE(LogCapture().record_log({1, 3, 5, 7, 9, 11}) == expected_entries);
}

}  // namespace
}  // namespace nimbara::bench
