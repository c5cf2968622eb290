// The city serves soon after an outage of a whole shard or of every process.
#include <gtest/gtest-spi.h>

#include "tests/simulator/open_loop_load.h"

namespace nimbara {
namespace {

constexpr Duration action_interval = 107ms;

class OutageTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  OutageTest() { city_.cluster.run_for(6s); }

  std::vector<ObjectId> add_characters() {
    std::vector<ObjectId> characters(12);
    for (int index = 0; index < std::ssize(characters); ++index)
      characters[index] = builder_.add_character(make_pose(40 * index + 20, index * 130 % 500), 0);
    return characters;
  }
  [[nodiscard]] std::vector<SimulatedHost*> list_servers() const {
    std::vector<SimulatedHost*> hosts = city_.nodes;
    hosts.insert(hosts.end(), city_.gateways.begin(), city_.gateways.end());
    for (const SimulatedCity::Replica& replica : city_.replicas) hosts.push_back(replica.host);
    return hosts;
  }
  double measure_stall_s() {
    const double stall_s = load_.run_load(6s, action_interval).longest_wait_s;
    RecordProperty("stall_ms", static_cast<int>(stall_s * 1'000));
    return stall_s;
  }

  WorldBuilder builder_ = make_uniform_world();
  std::vector<ObjectId> characters_ = add_characters();
  ScriptedCity city_{GetParam(), builder_.get_world(), characters_, /*node_count=*/8};
  OpenLoopLoad load_{city_, make_action({}, "dismount {}")};
};

// Real processes also need time to load their data.
TEST_P(OutageTest, RestartOfEveryProcessWaitsForNoTimeout) {
  for (SimulatedHost* host : list_servers()) host->kill();
  for (SimulatedHost* host : list_servers()) {
    host->step_wall_clock(48h);  // The tokens expire.
    host->restart();
  }
  EXPECT_LT(measure_stall_s(), 0.8);
  city_.expect_no_violations();
}

// Expected to fail: a known issue of README.md. As in scenarios/full_restart.toml, the replicas
// start after 3 s. The election, the sessions and one takeover per node then follow each other.
TEST_P(OutageTest, KnownDefectLateRestartOfEveryProcessOnBusyCpusExceedsFiveSeconds) {
  const auto measure_restart_s = [&] {
    for (SimulatedHost* host : list_servers()) host->kill();
    for (SimulatedHost* host : city_.nodes) host->restart();
    for (SimulatedHost* host : city_.gateways) host->restart();
    std::ignore = load_.run_load(3s, /*interval=*/1s);
    for (const SimulatedCity::Replica& replica : city_.replicas) replica.host->restart();
    return load_.run_load(10s, /*interval=*/1s).longest_wait_s;
  };
  EXPECT_LT(measure_restart_s(), 5);
  for (SimulatedHost* host : list_servers()) host->receive_duration = 4ms;
  EXPECT_LT(load_.run_load(6s, /*interval=*/1s).longest_wait_s, 5);
  const double stall_s = measure_restart_s();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stall_s, 5), "stall_s");
}

TEST_P(OutageTest, BusyShardServesSoonAfterAPauseOfNinetySeconds) {
  for (const SimulatedCity::Player& player : city_.players)
    city_.run_command(player, [](SimulatedPlayer& process) { process.send_move({100, 0, 0}); });
  for (SimulatedHost* host : list_servers()) host->clock_read_duration = 50us;
  for (const SimulatedCity::Replica& replica : city_.replicas) replica.host->pause();
  OpenLoopLoad(load_).run_load(90s, 2s);
  for (const SimulatedCity::Replica& replica : city_.replicas) replica.host->resume();
  const Instant resume_time = city_.cluster.get_scheduler().get_time();
  city_.wait_until(
      "the results of the backlog",
      [&] {
        return std::ranges::all_of(city_.players, [](const SimulatedCity::Player& player) {
          return player.get_process().has_all_results();
        });
      },
      5s);
  RecordProperty("backlog_ms", (city_.cluster.get_scheduler().get_time() - resume_time) / 1ms);
  EXPECT_LT(measure_stall_s(), 1);
  city_.expect_no_violations();
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutageTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace nimbara
