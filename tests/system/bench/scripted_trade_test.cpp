// The example city's trade on real processes, and the checker's verdict on broken versions of it.
#include "tools/scenario/scripted_trade.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "tests/support/temporary_directory.h"
#include "tests/system/bench/smoke_report.h"
#include "tools/checker/evidence/trade_ledger.h"
#include "tools/harness/bench_command.h"

namespace nimbara::bench {
namespace {

namespace fs = std::filesystem;

constexpr const char* short_scenario = R"(
format_version = 1
name = "broken_trade"
seed = 1
world_directory = "city"
uses_scripted_trades = true
run = { duration_s = 4, drain_s = 2 }
deployment = { simulation_node_count = 1, log_replica_count = 1, gateway_count = 1 }
city = { width_m = 200, height_m = 200 }
objects = { player_character = 8, item = 80 }
inventory = { shop_fraction = 0, player_fraction = 1, container_fraction = 0 }
zones = [{ name = "market", center_m = [100, 100], radius_m = 4 }]
cohorts = [{ name = "traders", player_count = 8, spawn_zone = "market" }]
actions = [{ cohorts = ["traders"], window_s = [0, 4], rate_per_player_hz = 2, mix = { trade = 1 } }]
pass = { promises = "all" }
)";

class ScriptedTradeTest : public testing::Test {
 protected:
  int run_scenario(const fs::path& scenario_file) {
    const fs::path report_file = directory_.get_path() / "report.json";
    const int exit_code = run_bench({.scenario_file = scenario_file,
                                     .report_file = report_file,
                                     .executable = NIMBARA_EXECUTABLE});
    report_ = nlohmann::json::parse(std::ifstream(report_file));
    return exit_code;
  }

  // Returns the violations of item conservation with `statement` of trade.lua replaced.
  std::string run_broken_trade(const std::string& statement, const std::string& replacement) {
    const fs::path city = directory_.get_path() / "city";
    fs::create_directory(city);
    for (const char* name : {"world.toml", "world", "scripts"}) {
      fs::copy(fs::path(SCENARIO_DIRECTORY) / "../examples/city" / name, city / name,
               fs::copy_options::recursive);
    }
    std::ostringstream text;
    text << std::ifstream(city / "scripts/trade.lua").rdbuf();
    std::string source = text.str();
    std::ofstream(city / "scripts/trade.lua")
        << source.replace(source.find(statement), statement.size(), replacement);
    std::ofstream(directory_.get_path() / "scenario.toml") << short_scenario;
    EXPECT_NE(run_scenario(directory_.get_path() / "scenario.toml"), 0);
    return report_.at("violations").at("P13").dump();
  }

  TemporaryDirectory directory_;
  nlohmann::json report_;
};

TEST_F(ScriptedTradeTest, HoldsSafetyPromisesAcrossABorderDuringKills) {
  const int exit_code = run_scenario(SCENARIO_DIRECTORY "/script_smoke.toml");
  expect_correct_smoke_run(report_, exit_code);
  EXPECT_EQ(report_.at("metrics").at("server_crash_count"), 0);
}

TEST_F(ScriptedTradeTest, CheckerFindsAPaymentWithoutItsItem) {
  EXPECT_THAT(run_broken_trade("nimbara.transfer_item(offer.item, seller, buyer, 1)", ""),
              testing::HasSubstr("saved other effects than its own"));
}

TEST_F(ScriptedTradeTest, CheckerFindsMoneyThatAnotherHandlerCreates) {
  EXPECT_THAT(
      run_broken_trade(
          "local MAX_PRICE",
          "nimbara.on_login(function(player) nimbara.mint_money(player, 1) end) local MAX_PRICE"),
      testing::HasSubstr("changes cash, items or links without an action"));
}

TEST(TradeLedgerTest, RefusesASecondAcceptance) {
  constexpr ObjectId seller{1};
  constexpr ObjectId buyer{2};
  proto::Action offer;
  offer.set_target(to_number(buyer));
  offer.mutable_offer_trade()->set_requested_cash(7);
  TradeLedger ledger;
  ASSERT_TRUE(ledger.record_success(seller, 5, make_scripted_offer(offer)));

  const proto::Action acceptance = make_scripted_acceptance(1);
  ASSERT_NE(ledger.find_offer(buyer, acceptance), nullptr);
  EXPECT_EQ(ledger.find_offer(buyer, acceptance)->terms.requested_cash(), 7);
  EXPECT_EQ(ledger.find_offer(seller, acceptance), nullptr);
  EXPECT_EQ(ledger.find_offer(buyer, make_scripted_acceptance(2)), nullptr);
  EXPECT_TRUE(ledger.record_success(buyer, 1, acceptance));
  EXPECT_FALSE(ledger.record_success(buyer, 2, acceptance));
}

}  // namespace
}  // namespace nimbara::bench
