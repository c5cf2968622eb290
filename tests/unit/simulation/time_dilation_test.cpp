#include "tests/unit/simulation/node_fixture.h"

namespace nimbara::simulation {
namespace {

// The west node runs two partitions, each with an NPC that moves at 10 m/s.
class TimeDilationTest : public NodeFixture {
 protected:
  TimeDilationTest() {
    start_cluster();
    const SessionId session = get_session("west");
    install_map({{west_partition, session, 500}, {PartitionId{3}, session}}, get_session("east"));
    cluster_.run_for(200ms);
  }

  ObjectId add_northbound_npc(double x_m) {
    proto::Route route;
    route.set_speed_mm_per_s(10'000);
    *route.add_waypoints() = to_proto(make_pose(x_m, 999).position);
    return add_object(game::make_npc(proto::KIND_NPC_VEHICLE, {}, make_pose(x_m, 0), route));
  }

  void set_script_cost(Duration cost) {
    const std::string text =
        fmt::format("set_script_cost {{ cost_us: {} }}", to_microseconds(cost));
    ASSERT_EQ(run_action(admin_, make_action(scripted_npc_, text)), proto::RESULT_OK);
    cluster_.run_for(1s);
  }

  // Returns the displacement over 5 s, divided by that at the full clock rate.
  double measure_clock_rate(ObjectId npc) {
    const std::int32_t start_y = get_object(npc).pose.position.y;
    cluster_.run_for(5s);
    return to_meters(get_object(npc).pose.position.y - start_y) / 50;
  }

  [[nodiscard]] proto::PartitionLoad get_west_load() const {
    return get_leader().get_heartbeats().at(get_session("west")).loads(0);
  }

  const ObjectId admin_ = add_character(100, 100);
  const ObjectId scripted_npc_ = add_northbound_npc(100);
  const ObjectId other_npc_ = add_northbound_npc(900);
};

TEST_F(TimeDilationTest, ScriptCostBelowOneStepKeepsTheFullRate) {
  set_script_cost(45ms);
  EXPECT_NEAR(measure_clock_rate(scripted_npc_), 1, 0.011);
}

TEST_F(TimeDilationTest, OverloadSlowsOnlyItsPartitionAndIsReported) {
  set_script_cost(125ms);
  EXPECT_NEAR(measure_clock_rate(scripted_npc_), 0.4, 0.011);
  EXPECT_NEAR(measure_clock_rate(other_npc_), 1, 0.011);
  EXPECT_NEAR(get_west_load().clock_rate_permille(), 400, 25);
  EXPECT_EQ(ObjectId{get_west_load().costliest_object()}, scripted_npc_);
  EXPECT_FALSE(get_west_load().is_shedding());
}

TEST_F(TimeDilationTest, RateStaysAboveTheFloorAndRecovers) {
  set_script_cost(1s);
  const double floor_rate = measure_clock_rate(scripted_npc_);
  EXPECT_GT(floor_rate, 0.10);
  EXPECT_LT(floor_rate, 0.125);
  EXPECT_TRUE(get_west_load().is_shedding());
  EXPECT_GE(get_west_load().step_cost_us(), 1'000'000U);
  EXPECT_LT(get_leader().get_max_heartbeat_gap(), 55ms);

  set_script_cost(0s);
  EXPECT_NEAR(measure_clock_rate(scripted_npc_), 1, 0.011);
  EXPECT_EQ(get_west_load().clock_rate_permille(), 1000U);
}

TEST_F(TimeDilationTest, ShortPauseIsCaughtUpAndALongOneIsSkipped) {
  for (const auto& [pause, expected_step_count] : {std::pair{150ms, 23}, std::pair{2000ms, 21}}) {
    const std::size_t step_count = count_batches(west_partition, proto::BATCH_STEP);
    west_host_.pause();
    cluster_.run_for(pause);
    west_host_.resume();
    cluster_.run_for(1s);
    EXPECT_NEAR(count_batches(west_partition, proto::BATCH_STEP) - step_count, expected_step_count,
                1);
  }
}

}  // namespace
}  // namespace nimbara::simulation
