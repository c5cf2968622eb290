// Each role in turn is offered twice its capacity, or more.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "tests/simulator/open_loop_load.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr Duration action_interval = 107ms;

class CapacityTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  CapacityTest() {
    for (const ObjectId character : characters_)
      city_.add_player(character, /*is_privileged=*/false);
    city_.cluster.run_for(6s);
    load_.emplace(city_, script::make_script_action("work"));
  }

  proto::CreateWorld make_world() {
    WorldBuilder builder = make_uniform_world();
    for (ObjectId& id : characters_) id = builder.add_character(make_pose(50, 50), 0);
    for (const double position_m : {100, 400})
      builder.add_wandering_npc(make_pose(position_m, position_m), 1'000);
    proto::CreateWorld world = builder.get_world();
    world.mutable_definition()->set_content(
        script::make_content("nimbara.define_action('work', function(actor)"
                             " for _ = 1, 2000 do end nimbara.mint_money(actor, 1) end)"
                             " nimbara.define_action('mint', function(actor)"
                             " nimbara.mint_money(actor, 1) end)")
            .SerializeAsString());
    return world;
  }

  [[nodiscard]] double get_clock_rate() const {
    return city_.players[0].get_process().get_client().get_clock_rate();
  }

  // Returns the lowest mean rate of a partition's steps after `start_index`.
  [[nodiscard]] double measure_clock_rate(LogIndex start_index) const {
    std::map<std::uint32_t, std::vector<std::uint64_t>> slots_by_partition;
    for (const proto::DumpEntry& entry : city_.get_log().get_dump()) {
      const proto::BatchHeader& header = entry.record().session_record().batch().header();
      if (LogIndex{entry.index()} > start_index && header.slot() != 0 &&
          header.type() == proto::BATCH_STEP)
        slots_by_partition[header.partition()].push_back(header.slot());
    }
    double rate = 1;
    for (const auto& [partition, slots] : slots_by_partition) {
      rate = std::min(rate, static_cast<double>(slots.size()) /
                                static_cast<double>(slots.back() - slots.front() + 1));
    }
    return rate;
  }

  // Counts the actions that a partition has refused although its latest step was not at the floor.
  [[nodiscard]] int count_refusals_above_floor() const {
    constexpr std::uint64_t floor_slot_count = 9;
    std::map<std::uint32_t, std::pair<std::uint64_t, std::uint64_t>> latest_slots;
    int refusal_count = 0;
    for (const proto::DumpEntry& entry : city_.get_log().get_dump()) {
      const proto::Batch& batch = entry.record().session_record().batch();
      auto& [previous_slot, slot] = latest_slots[batch.header().partition()];
      for (const proto::Transaction& transaction : batch.transactions()) {
        if (transaction.result() == proto::RESULT_RATE_LIMITED &&
            slot - previous_slot < floor_slot_count)
          ++refusal_count;
      }
      if (batch.header().slot() != 0 && batch.header().type() == proto::BATCH_STEP)
        previous_slot = std::exchange(slot, batch.header().slot());
    }
    return refusal_count;
  }

  // Returns the `cost` of all `hosts` at which the busiest would need `cpu_count` CPUs for the
  // healthy run's work.
  Duration calibrate_cost(const std::vector<SimulatedHost*>& hosts, Duration SimulatedHost::*cost,
                          double cpu_count) {
    constexpr Duration unit_cost = 100ns;
    constexpr Duration calibration_duration = 4s;
    const auto measure_cpu_time = [&](Duration value) {
      std::vector<Duration> start_times;
      for (SimulatedHost* host : hosts) {
        host->*cost = value;
        start_times.push_back(host->get_cpu_time());
      }
      load_->run_load(calibration_duration, action_interval);
      Duration max_time{};
      for (std::size_t index = 0; index < hosts.size(); ++index)
        max_time = std::max(max_time, hosts[index]->get_cpu_time() - start_times[index]);
      return max_time;
    };
    const Duration base_time = measure_cpu_time({});
    Duration value = unit_cost;
    double utilization = 0;
    while (utilization < 0.05) {
      value *= 4;
      utilization =
          to_seconds(measure_cpu_time(value) - base_time) / to_seconds(calibration_duration);
    }
    return from_seconds(to_seconds(value) * cpu_count / utilization);
  }

  // Offers `hosts` twice their capacity. Returns the report of the overload, and sets
  // overloaded_clock_rate_.
  OpenLoopLoad::Report run_overload(const std::vector<SimulatedHost*>& hosts,
                                    Duration SimulatedHost::*cost) {
    const Duration value = calibrate_cost(hosts, cost, /*cpu_count=*/2);
    const Term term = city_.find_leader()->find_process()->get_raft_status().term;
    const SessionId last_session = city_.get_authority().get_metadata().last_session;

    for (SimulatedHost* host : hosts) host->*cost = value;
    const LogIndex start_index = city_.get_log().get_last_index();
    OpenLoopLoad::Report report = load_->run_load(30s, action_interval);
    overloaded_clock_rate_ = measure_clock_rate(start_index);
    RecordProperty("longest_wait_ms", static_cast<int>(report.longest_wait_s * 1'000));
    RecordProperty("clock_rate_percent", static_cast<int>(overloaded_clock_rate_ * 100));
    EXPECT_LE(report.longest_wait_s, 5);
    EXPECT_GE(overloaded_clock_rate_, 0.1);

    for (SimulatedHost* host : hosts) host->*cost = {};
    EXPECT_LE(load_->run_load(5s, action_interval).longest_wait_s, 5);
    EXPECT_EQ(get_clock_rate(), 1);
    const OpenLoopLoad::Report recovered = load_->run_load(2s, action_interval);
    EXPECT_LT(recovered.longest_wait_s, 0.1);
    EXPECT_THAT(recovered.result_counts, testing::ElementsAre(testing::Key(proto::RESULT_OK)));
    EXPECT_EQ(city_.find_leader()->find_process()->get_raft_status().term, term);
    EXPECT_EQ(city_.get_authority().get_metadata().last_session, last_session);
    city_.expect_no_violations();
    return report;
  }

  void start_fourfold_overload(const std::vector<SimulatedHost*>& hosts) {
    const Duration cost = calibrate_cost(hosts, &SimulatedHost::receive_duration, /*cpu_count=*/4);
    for (SimulatedHost* host : hosts) host->receive_duration = cost;
  }

  [[nodiscard]] std::vector<SimulatedHost*> list_replica_hosts() const {
    std::vector<SimulatedHost*> hosts;
    hosts.reserve(city_.replicas.size());
    for (const SimulatedCity::Replica& replica : city_.replicas) hosts.push_back(replica.host);
    return hosts;
  }

  std::array<ObjectId, 20> characters_{};
  ScriptedCity city_{GetParam(), make_world(), {}};
  std::optional<OpenLoopLoad> load_;
  double overloaded_clock_rate_ = 0;
};

TEST_P(CapacityTest, OverloadedLogSlowsTheClock) {
  const auto report = run_overload(list_replica_hosts(), &SimulatedHost::receive_duration);
  EXPECT_THAT(report.result_counts, testing::ElementsAre(testing::Key(proto::RESULT_OK)));
  EXPECT_LT(overloaded_clock_rate_, 0.9);
}

TEST_P(CapacityTest, OverloadedGatewaysServeEveryAction) {
  const auto report = run_overload(city_.gateways, &SimulatedHost::receive_duration);
  EXPECT_LT(overloaded_clock_rate_, 0.9);
  EXPECT_THAT(report.result_counts, testing::ElementsAre(testing::Key(proto::RESULT_OK)));
}

TEST_P(CapacityTest, GatewaysWithCostlyFramesServeEveryAction) {
  const auto report = run_overload(city_.gateways, &SimulatedHost::send_duration);
  EXPECT_THAT(report.result_counts, testing::ElementsAre(testing::Key(proto::RESULT_OK)));
}

// Every player keeps sending twice its share, so no order of service could bound the waits.
TEST_P(CapacityTest, OverloadedNodeRefusesTheExcessActions) {
  auto counts =
      run_overload(city_.nodes, &SimulatedHost::script_instruction_duration).result_counts;
  EXPECT_GT(counts[proto::RESULT_RATE_LIMITED], 0);
  EXPECT_GT(counts[proto::RESULT_OK], counts[proto::RESULT_RATE_LIMITED] * 0.9);
  EXPECT_EQ(counts.size(), 2);
  EXPECT_EQ(count_refusals_above_floor(), 0);
}

// 20 players send 30 actions of 20 ms each.
TEST_P(CapacityTest, BurstOfActionsSlowsTheClockAndIsServedWhole) {
  for (SimulatedHost* node : city_.nodes) node->script_instruction_duration = 10us;
  const LogIndex start_index = city_.get_log().get_last_index();
  auto counts = load_->run_load(30ms, /*interval=*/1ms).result_counts;
  ASSERT_THAT(counts, testing::IsEmpty());
  city_.cluster.run_for(10s);
  EXPECT_LT(measure_clock_rate(start_index), 0.3);
  city_.cluster.run_for(10s);
  EXPECT_EQ(get_clock_rate(), 1);
  counts = load_->run_load(action_interval, action_interval).result_counts;
  EXPECT_GE(counts[proto::RESULT_OK], 600);
  EXPECT_EQ(counts.size(), 1);
}

// The others need eight times the node's capacity. The bystander sends as many actions as each of
// them, which take no script time.
TEST_P(CapacityTest, PlayerWithinItsFairShareIsNotRefused) {
  for (SimulatedHost* node : city_.nodes) node->script_instruction_duration = 25us;
  const SimulatedCity::Player& bystander = city_.players[0];
  std::vector<std::uint64_t> sequences;
  for (int round = 0; round < 200; ++round) {
    sequences.push_back(city_.send_action(bystander, script::make_script_action("mint")));
    for (const SimulatedCity::Player& player : city_.players | std::views::drop(1))
      ASSERT_NE(city_.send_action(player, script::make_script_action("work")), 0U);
    city_.cluster.run_for(action_interval);
    if (round >= 30) {
      ASSERT_EQ(bystander.get_process().find_result(sequences[round - 30]), proto::RESULT_OK)
          << "round " << round;
    }
  }
  // The player's share of the node serves some of its actions.
  const auto is_refused = [&](std::uint64_t sequence) {
    return city_.players[1].get_process().find_result(sequence) == proto::RESULT_RATE_LIMITED;
  };
  EXPECT_GT(std::ranges::count_if(std::views::iota(131, 151), is_refused), 10);
  EXPECT_EQ(count_refusals_above_floor(), 0);
}

TEST_P(CapacityTest, FourTimesTheLogsCapacityKeepsFiveSecondsAndTheLeader) {
  const SimulatedCity::Replica& leader = *city_.find_leader();
  const Term term = leader.find_process()->get_raft_status().term;
  const SessionId last_session = city_.get_authority().get_metadata().last_session;
  start_fourfold_overload(list_replica_hosts());
  EXPECT_LE(load_->run_load(20s, action_interval).longest_wait_s, 5);
  EXPECT_EQ(leader.find_process()->get_raft_status().term, term);
  EXPECT_EQ(city_.get_authority().get_metadata().last_session, last_session);
}

// The backlog of the first second is expected to take longer: a known issue of README.md.
TEST_P(CapacityTest, FourTimesTheGatewaysCapacitySettlesBelowFiveSeconds) {
  start_fourfold_overload(city_.gateways);
  const double first_wait_s = load_->run_load(14s, action_interval).longest_wait_s;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(first_wait_s, 5), "first_wait_s");
  EXPECT_LE(load_->run_load(10s, action_interval).longest_wait_s, 5);
}

// Each player sends too rarely for its own counts to show an excess. An action takes 200 ms, so the
// node serves each of the 20 players once in 4 s.
TEST_P(CapacityTest, OverloadByPlayersWithLowRatesIsShed) {
  for (SimulatedHost* node : city_.nodes) node->script_instruction_duration = 100us;
  for (const Duration interval : {3s, 1s}) {
    const OpenLoopLoad::Report report = load_->run_load(60s, interval);
    EXPECT_LE(report.longest_wait_s, 5) << interval / 1ms << " ms";
    EXPECT_GT(report.result_counts.at(proto::RESULT_OK), 250) << interval / 1ms << " ms";
  }
  EXPECT_LE(load_->run_load(15s, /*interval=*/8s).longest_wait_s, 5) << "after the overload";
  EXPECT_EQ(count_refusals_above_floor(), 0);
}

// The burst takes one round of 5.7 s, in which the bystander has no turn.
TEST_P(CapacityTest, PlayerWithoutATurnIsNotRefusedDuringABurst) {
  for (SimulatedHost* node : city_.nodes) node->script_instruction_duration = 150us;
  for (const SimulatedCity::Player& player : city_.players | std::views::drop(1))
    ASSERT_NE(city_.send_action(player, script::make_script_action("work")), 0U);
  std::vector<std::uint64_t> sequences;
  for (int count = 0; count < 24; ++count) {
    city_.cluster.run_for(250ms);
    sequences.push_back(city_.send_action(city_.players[0], make_action({}, "dismount {}")));
  }
  for (const std::uint64_t sequence : sequences)
    EXPECT_NE(city_.wait_for_result(city_.players[0], sequence), proto::RESULT_RATE_LIMITED);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CapacityTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace nimbara
