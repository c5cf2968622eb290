// A player's latency while the leader's machine is slow, and the report of that machine.
#include "tests/simulator/scripted_city.h"
#include "tests/support/slow_faults.h"

namespace nimbara {
namespace {

using testing::Pair;

class SlowLeaderCityTest : public testing::TestWithParam<SlowFault> {};

TEST_P(SlowLeaderCityTest, ActionsAreFastAfterThreeSecondsAndTheMetricsNameTheMachine) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(100, 100), 0);
  const ObjectId door = builder.add_root(proto::KIND_DOOR, make_pose(101, 100));
  ScriptedCity city(1, builder.get_world(), {character});
  city.cluster.run_for(2s);
  SimulatedHost& slow_host = *city.find_leader()->host;

  GetParam().apply_to(slow_host);
  city.cluster.run_for(3s);

  for (int count = 0; count < 20; ++count) {
    const Instant start_time = city.cluster.get_scheduler().get_time();
    ASSERT_EQ(city.run_action(city.players[0], make_action(door, "toggle_door {}")),
              proto::RESULT_OK);
    EXPECT_LT((city.cluster.get_scheduler().get_time() - start_time) / 1ms, 70);
    city.cluster.run_for(113ms);
  }
  const SimulatedCity::Replica& leader = *city.find_leader();
  const std::vector<Metric> metrics = leader.find_process()->report_health().metrics;
  const auto expected_labels =
      testing::ElementsAre(Pair("role", "replica"), Pair("name", slow_host.get_address()),
                           Pair("action", "leadership transfer to " + leader.options.address));
  EXPECT_THAT(metrics, testing::Contains(testing::Field(&Metric::labels, expected_labels)));
  SlowFault{}.apply_to(slow_host);
  city.expect_no_violations();
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowLeaderCityTest, testing::ValuesIn(slow_faults),
                         testing::PrintToStringParamName());

TEST(HealthyCityTest, NoMachineIsEverReportedAsSlow) {
  WorldBuilder builder = make_uniform_world();
  const ObjectId character = builder.add_character(make_pose(100, 100), 0);
  ScriptedCity city(1, builder.get_world(), {character});
  city.cluster.run_for(30s);
  EXPECT_THAT(
      city.find_leader()->find_process()->report_health().metrics,
      testing::Contains(testing::AllOf(testing::Field(&Metric::name, "log_slow_episodes_total"),
                                       testing::Field(&Metric::value, 0))));
}

}  // namespace
}  // namespace nimbara
