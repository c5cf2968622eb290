// One failure in a city at its peak. No session ends, input waits at most 5 s, and only the clients
// of a failed gateway switch.
#include "tests/simulator/peak_city.h"
#include "tests/support/slow_faults.h"

namespace nimbara {
namespace {

class PeakFailureTest : public testing::Test {
 protected:
  PeakFailureTest() {
    city_.calibrate_gateways(0.6);
    city_.run_load(2s);
  }

  // Runs the load for `duration` with the fault, and then without it. Returns the first report.
  PeakCity::Report run_fault(
      Duration duration, const std::function<void()>& end_fault = [] {}) {
    PeakCity::Report report = city_.run_load(duration);
    RecordProperty("max_latency_ms", static_cast<int>(report.max_latency / 1ms));
    RecordProperty("switch_counts", testing::PrintToString(report.switch_counts));
    EXPECT_LE(report.max_latency, 5s);
    end_fault();
    const PeakCity::Report later_report = city_.run_load(4s);
    RecordProperty("later_p99_latency_ms", static_cast<int>(later_report.p99_latency / 1ms));
    EXPECT_LE(later_report.p99_latency, 250ms);
    return report;
  }

  void TearDown() override {
    for (SimulatedCity::Replica& replica : city_.replicas) {
      if (!replica.host->is_running()) replica.host->restart();
    }
    city_.expect_no_violations();
  }

  // The first player is in the plaza.
  SimulatedHost& get_plaza_node() { return *city_.find_owner(city_.players.front().character); }
  SimulatedHost& get_plaza_gateway() {
    return **std::ranges::find(
        city_.gateways, city_.players.front().get_process().get_client().get_active_address(),
        [](const SimulatedHost* host) { return "ws://" + host->get_address(); });
  }

  PeakCity city_{{.gateway_count = 6, .node_count = 20}};
};

TEST_F(PeakFailureTest, PowerLossOfTheLeader) {
  SimulatedCity::Replica& leader = *city_.find_leader();
  leader.host->cut_power();
  leader.disk->lose_power(/*seed=*/1);
  EXPECT_THAT(run_fault(6s).switch_counts, testing::IsEmpty());
}

TEST_F(PeakFailureTest, PausedHostOfTheLeaderAndThePlazasNodeAndGateway) {
  const std::array hosts{city_.find_leader()->host, &get_plaza_node(), &get_plaza_gateway()};
  const std::size_t session_count = city_.count_sessions(*hosts.back());
  for (SimulatedHost* host : hosts) host->pause();
  PeakCity::Report report = run_fault(6s, [&] {
    for (SimulatedHost* host : hosts) host->resume();
  });
  EXPECT_EQ(report.switch_count, session_count);
}

TEST_F(PeakFailureTest, DestroyedGateway) {
  const std::size_t session_count = city_.count_sessions(get_plaza_gateway());
  get_plaza_gateway().cut_power();
  PeakCity::Report report = run_fault(6s);
  EXPECT_EQ(report.switch_count, session_count);
}

TEST_F(PeakFailureTest, SlowMachineOfTheLeaderAndThePlazasNode) {
  for (SimulatedHost* host : {city_.find_leader()->host, &get_plaza_node()})
    slow_faults.front().apply_to(*host);
  EXPECT_THAT(run_fault(4s).switch_counts, testing::IsEmpty());
}

TEST_F(PeakFailureTest, PowerLossOfATenthOfTheNodes) {
  SimulatedHost& node = get_plaza_node();
  (city_.nodes.front() == &node ? city_.nodes.back() : city_.nodes.front())->cut_power();
  node.cut_power();
  EXPECT_THAT(run_fault(6s).switch_counts, testing::IsEmpty());
}

// The drain compares each client's balance with the log.
TEST(PeakOverloadTest, LeaderLossAmongOverloadedGatewaysLeavesNoOutdatedBalance) {
  PeakCity city({.gateway_count = 4, .node_count = 4});
  city.calibrate_gateways(2);
  city.run_load(4s);
  SimulatedCity::Replica& leader = *city.find_leader();
  leader.host->cut_power();
  EXPECT_GT(city.run_load(8s).p99_latency, 250ms);
  leader.host->restart();
  city.expect_no_violations();
}

}  // namespace
}  // namespace nimbara
