#include "simulation/admission/fair_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "simulation/admission/overload_detector.h"
#include "simulation/admission/run_timer.h"
#include "simulator/simulated_cluster.h"

namespace nimbara::simulation {
namespace {

// Each player's actions have one type, whose hash is the player's id.
class FairQueueTest : public testing::Test {
 protected:
  void add_player(std::uint64_t id, Duration cost) {
    costs_[ObjectId{id}] = cost;
    queue_.add_player(ObjectId{id}, id);
  }

  // The player queues its next action at once.
  ObjectId run_turn() {
    queue_.start_poll();
    const ObjectId player = queue_.take_next_player().value();
    queue_.record_run(player, to_number(player), costs_.at(player), costs_.at(player),
                      /*has_result=*/true);
    if (const Duration cost = message_costs_[player]; cost != Duration{})
      queue_.charge_player(player, cost);
    queue_.add_player(player, to_number(player));
    return player;
  }

  std::map<std::uint64_t, int> count_turns(int turn_count) {
    std::map<std::uint64_t, int> counts;
    for (int index = 0; index < turn_count; ++index) ++counts[to_number(run_turn())];
    return counts;
  }

  FairQueue queue_;
  std::map<ObjectId, Duration> costs_;
  std::map<ObjectId, Duration> message_costs_;  // Of each action.
};

TEST_F(FairQueueTest, PlayersShareTheTimeAndNotTheTurns) {
  add_player(1, 1ms);
  add_player(2, 10ms);
  const std::map<std::uint64_t, int> counts = count_turns(1'100);
  EXPECT_NEAR(counts.at(2), 100, 2);
}

TEST_F(FairQueueTest, MessagesAreChargedToTheirSender) {
  add_player(1, 1ms);
  add_player(2, 1ms);
  message_costs_[ObjectId{2}] = 1ms;
  const std::map<std::uint64_t, int> counts = count_turns(900);
  EXPECT_NEAR(counts.at(2), 300, 2);
}

// By its virtual time alone, it would wait for 5,000 rounds.
TEST_F(FairQueueTest, PlayerWithALargeDebtWaitsForAFewRounds) {
  for (std::uint64_t id = 1; id <= 100; ++id) add_player(id, 100us);
  std::ignore = count_turns(1'000);
  queue_.charge_player(ObjectId{1}, 500ms);
  EXPECT_GE(count_turns(1'000)[1], 5);
}

TEST_F(FairQueueTest, TurnsEndWithTheBudgetOfAPoll) {
  add_player(1, 30ms);
  std::ignore = run_turn();
  EXPECT_EQ(queue_.take_next_player(), std::nullopt);
  queue_.remove_player(ObjectId{1});
  EXPECT_TRUE(queue_.is_empty());
}

TEST(RunTimerTest, CostExcludesWaitsForACpu) {
  SimulatedCluster cluster(/*seed=*/1);
  SimulatedHost& host = cluster.add_host("node:1", Role::simulation);
  host.cpu_share = 0.25;
  const RunTimer timer(host, /*is_contended=*/true);
  host.consume_cpu(2ms);
  const auto [duration, cost] = timer.measure_run();
  EXPECT_EQ(duration, 8ms);
  EXPECT_EQ(cost, 2ms);
}

class OverloadDetectorTest : public testing::Test {
 protected:
  OverloadDetectorTest() { run_polls(1s, /*busy_time=*/{}); }

  // Each poll lasts 10 ms, and adds `growth` to the pending actions.
  void run_polls(Duration duration, Duration busy_time, std::int64_t growth = 0) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      detector_.record_run(busy_time);
      detector_.add_pending_actions(growth);
      detector_.finish_poll(now_ += 10ms, /*has_cpu_backlog=*/false, /*has_query_backlog=*/false);
    }
  }

  OverloadDetector detector_;
  Instant now_{1h};
};

TEST_F(OverloadDetectorTest, SaturationNeedsAHighUtilizationAndOutlastsAGap) {
  run_polls(10s, /*busy_time=*/7ms);
  EXPECT_EQ(detector_.get_cpu_saturation(), Duration{});
  run_polls(2s, /*busy_time=*/10ms);
  run_polls(100ms, /*busy_time=*/{});
  EXPECT_EQ(detector_.get_cpu_saturation(), 1'600ms);
}

TEST_F(OverloadDetectorTest, BurstIsNotShed) {
  run_polls(1s, /*busy_time=*/10ms, /*growth=*/100);
  run_polls(1'500ms, /*busy_time=*/10ms, /*growth=*/-1);
  EXPECT_FALSE(detector_.can_shed());
}

TEST_F(OverloadDetectorTest, RefusalsTakeATenthOfTheTime) {
  run_polls(3s, /*busy_time=*/10ms, /*growth=*/100);
  Duration shedding_time{};
  for (int poll_index = 0; poll_index < 1'000; ++poll_index) {
    for (; detector_.can_shed(); shedding_time += 10us) detector_.record_shed_action(10us);
    run_polls(10ms, /*busy_time=*/9ms, /*growth=*/100);
  }
  EXPECT_NEAR(to_seconds(shedding_time), 1, 0.05);
}

}  // namespace
}  // namespace nimbara::simulation
