// Three sites with round trips of 30, 50 and 80 ms. Replica N is at site N.
#include "tests/simulator/open_loop_load.h"

namespace nimbara {
namespace {

constexpr Duration action_interval = 107ms;
constexpr int site_count = 3;
constexpr int player_site = site_count;  // It has no distance to any other.

// The parameters are a site and a seed.
class SitesTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  // Without `server_site`, each site has two nodes and a gateway.
  void start_city(std::optional<int> server_site) {
    WorldBuilder builder = make_uniform_world();
    std::vector<ObjectId> characters;
    for (const double x_m : {40, 180, 320, 460}) {
      for (const double y_m : {80, 250, 420})
        characters.push_back(builder.add_character(make_pose(x_m, y_m), 0));
    }
    city_ = std::make_unique<ScriptedCity>(
        std::get<1>(GetParam()), builder.get_world(), std::vector<ObjectId>{},
        CityOptions{.node_count = 6, .gateway_count = site_count});
    SimulatedNetwork& network = city_->cluster.get_network();
    network.set_round_trip(0, 1, 30ms);
    network.set_round_trip(1, 2, 50ms);
    network.set_round_trip(0, 2, 80ms);
    for (int site = 0; site < site_count; ++site) add_server(*city_->replicas[site].host, site);
    for (const auto& hosts : {city_->nodes, city_->gateways}) {
      for (int index = 0; SimulatedHost * host : hosts)
        add_server(*host, server_site.value_or(index++ % site_count));
    }
    // The restart discards the round trips from before the placement.
    for (SimulatedHost* host : servers_) host->kill();
    for (SimulatedHost* host : servers_) host->restart();
    for (const ObjectId character : characters)
      city_->add_player(character).host->site = player_site;
    city_->cluster.run_for(20s);
    load_.emplace(*city_, make_action({}, "dismount {}"));
  }

  void add_server(SimulatedHost& host, int site) {
    host.site = site;
    servers_.push_back(&host);
  }
  [[nodiscard]] Term get_term() {
    return city_->find_leader()->find_process()->get_raft_status().term;
  }
  // Expects a stable leadership at the full clock rate.
  OpenLoopLoad::Report run_steady_load(const std::string& name) {
    const Term term = get_term();
    OpenLoopLoad::Report report = load_->run_load(15s, action_interval);
    EXPECT_EQ(get_term(), term);
    for (const SimulatedCity::Player& player : city_->players)
      EXPECT_EQ(player.get_process().get_client().get_clock_rate(), 1);
    RecordProperty(name + "_leader_site", city_->find_leader()->host->site);
    RecordProperty(name + "_mean_ms", static_cast<int>(report.mean_wait_s * 1'000));
    RecordProperty(name + "_max_ms", static_cast<int>(report.longest_wait_s * 1'000));
    return report;
  }

  const int site_ = std::get<0>(GetParam());
  std::unique_ptr<ScriptedCity> city_;
  std::vector<SimulatedHost*> servers_;
  std::optional<OpenLoopLoad> load_;
};

TEST_P(SitesTest, LeaderMovesToTheSiteOfTheNodesAndGateways) {
  start_city(site_);
  EXPECT_EQ(city_->find_leader()->host->site, site_);
  // The wait for the step, and a commit with the nearest site.
  EXPECT_LT(run_steady_load("healthy").longest_wait_s, 0.13);
}

TEST_P(SitesTest, LostSiteStallsInputBriefly) {
  start_city(std::nullopt);
  run_steady_load("healthy");
  for (SimulatedHost* host : servers_) {
    if (host->site == site_) host->cut_power();
  }
  const double stall_s = load_->run_load(15s, action_interval).longest_wait_s;
  RecordProperty("stall_ms", static_cast<int>(stall_s * 1'000));
  EXPECT_LT(stall_s, 1.5);
  EXPECT_LT(run_steady_load("degraded").longest_wait_s, 0.4);

  for (SimulatedHost* host : servers_) {
    if (host->site == site_) host->restart();
  }
  EXPECT_LT(load_->run_load(15s, action_interval).longest_wait_s, 1.5);
  city_->expect_no_violations();
}

INSTANTIATE_TEST_SUITE_P(, SitesTest,
                         testing::Combine(testing::Range(0, site_count), testing::Values(1, 2, 3)));

}  // namespace
}  // namespace nimbara
