// Metrics, timed promises and the verdict, on the example's scripted times.
#include <gmock/gmock.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "tests/unit/checker/example_run.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::optional<double> measure_metric(ExampleRun run, Criterion criterion) {
  criterion.max = 0;
  run.scenario.pass.criteria = {std::move(criterion)};
  return run.check_all().criteria.at(0).value;
}

double measure_completeness(const ViewFilter& filter_view) {
  return make_example_run(filter_view).check_all().metrics.at("view_completeness");
}

TEST(TimingTest, MeasuresCorrectRun) {
  const Report report = make_example_run().check_all();
  EXPECT_THAT(list_violations(report), IsEmpty());
  EXPECT_EQ(report.verdict, RunVerdict::pass);
  const MetricValues& metrics = report.metrics;
  EXPECT_EQ(metrics.at("move_latency_p99_ms"), 25);
  EXPECT_EQ(metrics.at("transaction_latency_p99_ms"), 25);
  EXPECT_EQ(metrics.at("observer_latency_p99_ms"), 25);
  EXPECT_EQ(metrics.at("generator_lag_p99_ms"), 1);
  EXPECT_EQ(metrics.at("stall_max_ms"), 350);
  EXPECT_EQ(metrics.at("steady_stall_max_ms"), 50);
  EXPECT_EQ(metrics.at("view_completeness"), 1);
  EXPECT_EQ(metrics.at("view_age_max_ms"), 5);
  EXPECT_NEAR(metrics.at("clock_rate_min"), 1, 0.002);
  // 10.9 steady seconds: 217 steps of 4 objects, 8 creations and 4 more changes by the trade.
  EXPECT_NEAR(metrics.at("saved_state_changes_per_s"), (217 * 4 + 8 + 4) / 10.9, 0.001);
  EXPECT_EQ(metrics.at("client_downlink_max_bytes_per_s"), 2000);
  EXPECT_EQ(metrics.at("issued_transaction_count"), 1);
  EXPECT_EQ(metrics.at("peak_planned_handoffs_per_s"), 2);
  EXPECT_EQ(metrics.at("group_handoff_count"), 1);
  EXPECT_EQ(metrics.at("false_takeover_count"), 0);
  EXPECT_EQ(metrics.at("system_cpu_cores_mean"), 0.5);
  EXPECT_EQ(metrics.at("system_memory_peak_mib"), 79);
  EXPECT_EQ(report.faults.at(0).metrics.at("owned_object_count_at_kill"), 4);
  EXPECT_EQ(report.faults.at(0).metrics.at("object_recovery_max_ms"), 340);
}

TEST(TimingTest, DividesCpuTimeOfEachRoleByOnlinePlayers) {
  ExampleRun run = make_example_run();
  for (ResourceSample& sample : run.history.harness.resource_samples) {
    const Duration node_cpu_time = sample.processes.at(0).cpu_time;
    sample.processes.push_back({{Role::gateway, 0}, node_cpu_time / 5});
    sample.processes.push_back({{Role::gateway, 1}, node_cpu_time / 5});
  }
  const MetricValues metrics = run.check_all().metrics;
  // Two players are online, and the node uses half a core.
  EXPECT_NEAR(metrics.at("simulation_cpu_us_per_player_second"), 250'000, 1);
  EXPECT_NEAR(metrics.at("gateway_cpu_us_per_player_second"), 100'000, 1);
  EXPECT_EQ(metrics.at("replica_cpu_us_per_player_second"), 0);
  EXPECT_NEAR(metrics.at("system_cpu_us_per_player_second"), 350'000, 1);
}

// Among the 320 moves of the load, six wait for the takeover: from 325 ms down to 75 ms.
TEST(TimingTest, ReportsPercentileWithFaultWindows) {
  const MetricValues metrics = make_example_run().check_all().metrics;
  EXPECT_EQ(metrics.at("move_latency_p99_ms_all_samples"), 175);
  EXPECT_EQ(metrics.at("observer_latency_p99_ms_all_samples"), 175);
}

TEST(TimingTest, ReportsUnmetCoverage) {
  const Report report = make_example_run().check_all();
  EXPECT_EQ(report.promises[7].status, PromiseStatus::held);
  EXPECT_EQ(report.promises[0].status, PromiseStatus::not_exercised);
  EXPECT_THAT(report.promises[0].unmet_coverage, HasSubstr("majority"));
}

TEST(TimingTest, AppliesFilters) {
  const ExampleRun run = make_example_run();
  EXPECT_EQ(measure_metric(run, {.metric = "stall_max_ms", .window_s = Range{0, 5}}), 50);
  EXPECT_EQ(measure_metric(run, {.metric = "stall_max_ms", .faults = {"kill"}}), 350);
  EXPECT_EQ(measure_metric(run, {.metric = "stall_max_ms", .cohorts = {"partners"}}), 25);
  EXPECT_EQ(measure_metric(run, {.metric = "stall_max_ms", .scope = Scope::same_owner}), 25);
  EXPECT_EQ(measure_metric(run, {.metric = "stall_max_ms", .scope = Scope::cross_owner}),
            std::nullopt);
  EXPECT_EQ(measure_metric(run, {.metric = "peak_zone_player_count", .zone = "corner"}), 2);
  EXPECT_EQ(
      measure_metric(
          run, {.metric = "peak_zone_player_count", .window_s = Range{5, 9}, .zone = "corner"}),
      1);
  EXPECT_EQ(measure_metric(run, {.metric = "peak_group_member_count", .group = "carriages"}), 2);
  EXPECT_EQ(
      measure_metric(run, {.metric = "group_handoff_count", .excluded_causes = {"transaction"}}),
      0);
  EXPECT_EQ(measure_metric(run, {.metric = "partition_count_ratio", .window_s = Range{10, 12}}),
            0.5);
}

TEST(TimingTest, CountsTakeoverAndSlowClockWithoutFault) {
  ExampleRun run = make_example_run();
  run.history.harness.faults.clear();
  const Report report = run.check_all();
  EXPECT_EQ(report.metrics.at("false_takeover_count"), 1);
  EXPECT_NEAR(report.metrics.at("clock_rate_min"), 0.94, 0.002);
  EXPECT_THAT(list_violated_promises(report), ElementsAre(24));
}

TEST(TimingTest, CountsLeaderChanges) {
  ExampleRun run = make_example_run();
  EXPECT_EQ(run.check_all().metrics.at("leader_change_count"), 0);
  const std::uint64_t first_index = run.find_step_entry(takeover_step + 1).index();
  for (proto::DumpEntry& entry : run.log) {
    if (entry.index() >= first_index) entry.set_term(3);
  }
  EXPECT_EQ(run.check_all().metrics.at("leader_change_count"), 1);
}

TEST(TimingTest, ExtendsWindowToRestartOnlyForMultipleFailure) {
  ExampleRun run = make_example_run();
  InjectedFault& fault = run.history.harness.faults[0];
  fault.restart_time = fault.start_time;
  fault.start_time = fault.end_time = fault.start_time - 5s;
  EXPECT_EQ(run.check_all().metrics.at("false_takeover_count"), 1);
  fault.exceeds_single_failure = true;
  EXPECT_EQ(run.check_all().metrics.at("false_takeover_count"), 0);
}

TEST(TimingTest, IgnoresGapAfterRequestedClose) {
  ExampleRun run = make_example_run();
  std::vector<ConnectionEvent>& events = run.history.clients[0].connection_events;
  events.push_back({ConnectionEventType::close_requested, get_step_time(kill_step - 1)});
  run.history.clients[0].moves.erase(run.history.clients[0].moves.begin() + kill_step,
                                     run.history.clients[0].moves.begin() + takeover_step);
  events.push_back({ConnectionEventType::login_scheduled, get_step_time(takeover_step)});
  events.push_back({ConnectionEventType::logged_in, get_step_time(takeover_step)});
  EXPECT_EQ(run.check_all().metrics.at("stall_max_ms"), 50);
}

TEST(TimingTest, CountsGapUntilRequestedClose) {
  ExampleRun run = make_example_run();
  ClientHistory& walker = run.history.clients[0];
  walker.moves.erase(walker.moves.begin() + kill_step, walker.moves.begin() + takeover_step);
  walker.connection_events.insert(
      walker.connection_events.end(),
      {{ConnectionEventType::close_requested, get_step_time(kill_step + 6)},
       {ConnectionEventType::login_scheduled, get_step_time(takeover_step)},
       {ConnectionEventType::logged_in, get_step_time(takeover_step)}});
  EXPECT_EQ(run.check_all().metrics.at("stall_max_ms"), 295);
}

TEST(TimingTest, PermitsSlowClockOnlyOnOverloadedNode) {
  ExampleRun run = make_example_run();
  run.history.harness.faults.clear();
  run.history.harness.overloads = {{get_step_time(0), get_step_time(last_step), {}}};
  EXPECT_THAT(list_violated_promises(run.check_all()), ElementsAre(9));
  run.history.harness.overloads[0].members = {door_id};
  EXPECT_THAT(list_violations(run.check_all()), IsEmpty());
}

// The walker waits 350 ms between its last step on the first node and its first on the second.
TEST(TimingTest, AttributesWaitOfCrossingToOverloadedNodeOnEitherSide) {
  ExampleRun run = make_example_run();
  run.history.harness.faults.clear();
  run.history.harness.load_start_time = get_step_time(kill_step - 1);
  const std::uint64_t index = run.find_step_entry(kill_step).index();
  proto::DumpEntry checkpoint;
  checkpoint.set_index(index);
  checkpoint.mutable_checkpoint();
  run.log.insert(std::ranges::upper_bound(run.log, index, {}, &proto::DumpEntry::index),
                 checkpoint);
  const auto list_timing_violations = [&](const OverloadRecord& overload) {
    run.history.harness.overloads = {overload};
    std::vector<int> numbers = list_violated_promises(run.check_all());
    std::erase(numbers, 3);  // The added checkpoint is empty.
    return numbers;
  };
  const Instant start_time = get_step_time(0);
  EXPECT_THAT(list_timing_violations({start_time, start_time, {}}), ElementsAre(9, 19));
  EXPECT_THAT(list_timing_violations({start_time, get_step_time(kill_step) - 5s, {door_id}}),
              IsEmpty());
  EXPECT_THAT(
      list_timing_violations({get_step_time(kill_step), get_step_time(last_step), {vehicle_id}}),
      IsEmpty());
}

TEST(TimingTest, DetectsGapAtCheckpoint) {
  ExampleRun run = make_example_run();
  run.find_step_entry(checkpoint_step + 1)
      .mutable_record()
      ->set_wall_time_us(run.find_step_entry(checkpoint_step + 6).record().wall_time_us());
  EXPECT_THAT(run.check_all().promises[18].violations, Contains(HasSubstr("gap of 300 ms")));
}

TEST(TimingTest, DetectsOmittedVisibleObject) {
  const Report report = make_example_run([](int /*step*/, ObservedState& state) {
                          return state.id != door_id;
                        }).check_all();
  EXPECT_THAT(list_violated_promises(report), ElementsAre(23));
  EXPECT_THAT(report.promises[22].violations, Contains(HasSubstr("object 6 is missing")));
}

TEST(TimingTest, RequiresEachTiersRate) {
  const auto send_every = [](ObjectId id, int interval) {
    return [=](int step, ObservedState& state) { return state.id != id || step % interval == 0; };
  };
  EXPECT_LT(measure_completeness(send_every(walker_id, 2)), 0.9);
  EXPECT_EQ(measure_completeness(send_every(npc_id, 4)), 1);
  EXPECT_LT(measure_completeness(send_every(npc_id, 5)), 0.99);
  EXPECT_EQ(measure_completeness(send_every(vehicle_id, 10)), 1);
  EXPECT_LT(measure_completeness(send_every(vehicle_id, 11)), 0.99);
}

MetricValues collect_miss_counts(const ExampleRun& run) {
  MetricValues values = run.check_all().metrics;
  std::erase_if(values,
                [](const auto& entry) { return !entry.first.starts_with("view_miss_count"); });
  return values;
}

TEST(TimingTest, CountsMissesByTier) {
  EXPECT_EQ(collect_miss_counts(make_example_run()), (MetricValues{{"view_miss_count", 0}}));
  for (const auto& [object, tier] :
       {std::pair{walker_id, "near"}, {npc_id, "mid"}, {vehicle_id, "far"}}) {
    const MetricValues counts =
        collect_miss_counts(make_example_run([id = object](int step, ObservedState& state) {
          return state.id != id || step % 11 == 0;
        }));
    const std::string tier_metric = std::string("view_miss_count:") + tier;
    EXPECT_GT(counts.at(tier_metric + ":coalesced"), 10) << tier;
    EXPECT_GE(counts.at(tier_metric), counts.at(tier_metric + ":coalesced")) << tier;
    EXPECT_GE(counts.at("view_miss_count"), counts.at(tier_metric)) << tier;
  }
}

TEST(TimingTest, CountsMissesByCause) {
  constexpr int missed_step = 50;
  const auto omit_steps = [](int step_count) {
    return make_example_run([=](int step, ObservedState& state) {
      return state.id != walker_id || step < missed_step || step >= missed_step + step_count;
    });
  };
  ExampleRun run = omit_steps(1);
  const double total_count = collect_miss_counts(run).at("view_miss_count");
  EXPECT_EQ(collect_miss_counts(run).at("view_miss_count:near:coalesced"), total_count);

  run.find_step_entry(missed_step)
      .mutable_record()
      ->set_wall_time_us(run.find_step_entry(missed_step + 1).record().wall_time_us() - 1'000);
  EXPECT_EQ(collect_miss_counts(run).at("view_miss_count:near:late_step"), total_count);

  for (ClientHistory& client : run.history.clients) {
    client.connection_events.push_back(
        {ConnectionEventType::gateway_switched, get_step_time(missed_step)});
  }
  EXPECT_EQ(collect_miss_counts(run).at("view_miss_count:near:switch"), total_count);

  EXPECT_GT(collect_miss_counts(omit_steps(30)).at("view_miss_count:near:late"), 0);
  const ExampleRun doorless_run =
      make_example_run([](int /*step*/, ObservedState& state) { return state.id != door_id; });
  EXPECT_GT(collect_miss_counts(doorless_run).at("view_miss_count:mid:absent"), 0);
}

TEST(TimingTest, GivesMissingUpdateInfiniteObserverLatency) {
  const Report report = make_example_run([](int step, ObservedState& state) {
                          return state.id != walker_id || step < 300;
                        }).check_all();
  EXPECT_TRUE(std::isinf(report.metrics.at("observer_latency_p99_ms")));
  EXPECT_GT(nlohmann::json::parse(format_json(report))["metrics"]["observer_latency_p99_ms"],
            1e300);
}

TEST(TimingTest, DetectsLateResult) {
  ExampleRun run = make_example_run();
  run.history.clients[1].results[0].time += 5s;
  EXPECT_THAT(list_violated_promises(run.check_all()), ElementsAre(8, 15));
}

TEST(TimingTest, PermitsLostConnectionOnlyToFaultedGateway) {
  ExampleRun run = make_example_run();
  run.history.clients[0].connection_events.push_back(
      {ConnectionEventType::connection_lost, get_step_time(kill_step + 1), 1});
  EXPECT_THAT(list_violated_promises(run.check_all()), Contains(6));
  run.history.harness.faults[0].targets.push_back({Role::gateway, 1, "gateway-1"});
  EXPECT_THAT(list_violations(run.check_all()), IsEmpty());
}

TEST(TimingTest, DetectsResultWhileMajorityIsStopped) {
  ExampleRun run = make_example_run();
  run.history.harness.faults.push_back({.name = "pause",
                                        .type = FaultAction::pause,
                                        .targets = {{Role::replica, 0}},
                                        .start_time = get_step_time(20),
                                        .end_time = get_step_time(30)});
  EXPECT_THAT(list_violations(run.check_all()), IsEmpty());
  run.history.harness.faults.back().targets.push_back({Role::replica, 1});
  EXPECT_THAT(list_violated_promises(run.check_all()), ElementsAre(1));
}

TEST(TimingTest, DetectsObjectsAtReclaimDeadline) {
  ExampleRun run = make_example_run();
  InjectedFault& fault = run.history.harness.faults[0];
  fault.type = FaultAction::reclaim;
  fault.notice = 1s;
  fault.start_time -= fault.notice;
  EXPECT_THAT(run.check_all().promises[24].violations, Contains(HasSubstr("owns 4 objects")));
}

TEST(TimingTest, CountsRejectionOfValidAction) {
  ExampleRun run = make_example_run();
  proto::Transaction& trade = *run.find_batch(trade_step).mutable_transactions(0);
  trade.mutable_operations()->DeleteSubrange(2, 2);
  trade.mutable_operations(0)->mutable_record_result()->mutable_result()->set_code(
      proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(run.check_all().metrics.at("unjustified_rejection_fraction"), 1);
  // The offer was missing at this send, which is no cause for that code.
  run.history.clients[1].actions[0].send_time = get_step_time(offer_step - 1);
  EXPECT_EQ(run.check_all().metrics.at("unjustified_rejection_fraction"), 1);
}

TEST(TimingTest, RemovesInjectedWallClockStep) {
  ExampleRun run = make_example_run();
  for (proto::DumpEntry& entry : run.log) {
    if (entry.index() < 50 || !entry.has_record()) continue;
    entry.mutable_record()->set_wall_time_us(entry.record().wall_time_us() + 60'000'000);
  }
  EXPECT_THAT(list_violated_promises(run.check_all()), Contains(17));
  run.history.harness.faults.push_back(
      {.name = "step", .type = FaultAction::step_wall_clock, .wall_clock_offset = 60s});
  EXPECT_THAT(list_violations(run.check_all()), IsEmpty());
}

TEST(TimingTest, DecidesVerdictByLevel) {
  const auto check_with = [](CriterionLevel level) {
    ExampleRun run = make_example_run();
    run.scenario.pass.criteria = {{.level = level, .metric = "stall_max_ms", .max = 100}};
    return run.check_all();
  };
  EXPECT_EQ(check_with(CriterionLevel::validity).verdict, RunVerdict::inconclusive);
  EXPECT_EQ(check_with(CriterionLevel::required).verdict, RunVerdict::fail);
  EXPECT_EQ(check_with(CriterionLevel::advisory).verdict, RunVerdict::pass);

  const Report report = check_with(CriterionLevel::target);
  const nlohmann::json json = nlohmann::json::parse(format_json(report));
  EXPECT_EQ(json["verdict"], "fail");
  EXPECT_EQ(json["promises"]["P8"], "held");
  EXPECT_EQ(json["criteria"][0]["value"], 350);
  EXPECT_EQ(json["criteria"][0]["passed"], false);
  EXPECT_EQ(json["faults"][0]["stall_max_ms"], 350);
  EXPECT_THAT(format_table(report), HasSubstr("FAILED target"));
}

}  // namespace
}  // namespace nimbara::bench
