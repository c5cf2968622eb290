// Each excuse covers only the delay, the interval and the inputs that it explains.
#include <gmock/gmock.h>

#include "authority/apply/authority.h"
#include "tests/unit/checker/example_run.h"
#include "tools/checker/checks/client_facts.h"
#include "tools/checker/checks/run_context.h"

namespace nimbara::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class ExcuseTest : public testing::Test {
 protected:
  // The walker receives nothing for `duration` from stall_start_.
  void stall_walker(Duration duration) {
    for (OwnUpdate& update : walker_.own_updates) {
      if (update.time > stall_start_) update.time = std::max(update.time, stall_start_ + duration);
    }
  }

  void add_multiple_failure(Role role, std::uint32_t index, Duration offset, Duration duration) {
    run_.history.harness.faults.push_back({.type = FaultAction::pause,
                                           .targets = {{role, index}},
                                           .start_time = stall_start_ + offset,
                                           .end_time = stall_start_ + offset + duration,
                                           .exceeds_single_failure = true});
  }

  [[nodiscard]] bool is_violated(int promise_number) const {
    return run_.check_all().promises[promise_number - 1].status == PromiseStatus::violated;
  }

  ExampleRun run_ = make_example_run();
  ClientHistory& walker_ = run_.history.clients[0];
  Instant stall_start_ = get_step_time(40);
};

TEST_F(ExcuseTest, ProfileExcusesOnlyItsDelay) {
  stall_walker(8s);
  walker_.impairment = {500us, 500us};
  EXPECT_TRUE(is_violated(8));
  walker_.impairment = {1400ms, 1400ms};
  EXPECT_TRUE(is_violated(8));
  walker_.impairment = {1600ms, 1600ms};
  EXPECT_FALSE(is_violated(8));
}

TEST_F(ExcuseTest, ReclaimOfReplicasIsAnOutageOnlyIfTheyAreAMajority) {
  const Timeline timeline{.shard_maps = std::vector<std::vector<SavedMap>>(1)};
  History history;
  history.harness.faults = {{.type = FaultAction::reclaim,
                             .targets = {{Role::replica, 0}},
                             .start_time = stall_start_,
                             .end_time = stall_start_ + 3s,
                             .notice = 3s}};
  const auto has_fault_window = [&] {
    Findings findings;
    return RunContext(history, timeline, /*shard_replica_count=*/3, findings)
        .overlaps_fault_window({stall_start_, stall_start_ + 1s});
  };
  EXPECT_FALSE(has_fault_window());
  history.harness.faults.front().targets.push_back({Role::replica, 1});
  EXPECT_TRUE(has_fault_window());
}

TEST_F(ExcuseTest, ProfileExcusesNothingAfterItsEnd) {
  stall_start_ = get_step_time(140);
  stall_walker(8s);
  walker_.impairment = {1600ms, 1600ms, 0, 1s};
  EXPECT_TRUE(is_violated(8));
}

TEST_F(ExcuseTest, DownlinkLimitExcusesOnlyTimeOfReceivedBytes) {
  stall_walker(8s);  // With 2,000 bytes per second.
  walker_.impairment.downlink_limit_bytes_per_s = 1'000'000;
  EXPECT_TRUE(is_violated(8));
  walker_.impairment.downlink_limit_bytes_per_s = 2'000;
  EXPECT_FALSE(is_violated(8));
}

TEST_F(ExcuseTest, OnlyLongSilenceOfProfileExcusesLostConnection) {
  walker_.connection_events.push_back({ConnectionEventType::connection_lost, get_step_time(310)});
  walker_.impairment = {500us, 500us};
  EXPECT_TRUE(is_violated(6));
  walker_.impairment = {500us, 14s};
  EXPECT_FALSE(is_violated(6));
}

TEST_F(ExcuseTest, ShortRoundTripExcusesNoMissingObject) {
  ExampleRun run = make_example_run([](int, ObservedState& state) { return state.id != door_id; });
  run.history.clients[1].impairment = {500us, 500us};
  EXPECT_THAT(list_violations(run.check_all()), Contains(HasSubstr("object 6 is missing")));
}

// The observer reads 2,000 bytes per second, and receives the NPC's first update after 12.5 s.
std::vector<std::string> check_slow_reader(std::vector<std::uint32_t> downlink_bytes_per_second,
                                           std::optional<Duration> impairment_duration = {}) {
  ExampleRun run = make_example_run(
      [](int step, ObservedState& state) { return state.id != npc_id || step >= 250; });
  run.history.harness.faults.clear();  // A fault window would excuse the absence.
  ClientHistory& observer = run.history.clients[1];
  observer.impairment = {.downlink_limit_bytes_per_s = 2'000, .duration = impairment_duration};
  observer.downlink_bytes_per_second = std::move(downlink_bytes_per_second);
  return run.check_all().promises[22].violations;
}

// During a gateway switch, the former connection's short messages overtake the new one's fragment.
TEST_F(ExcuseTest, DownlinkLimitExcusesPartialMessageOfSecondConnection) {
  EXPECT_THAT(check_slow_reader({2'000, 1'000, 1'000, 1'000, 1'000, 1'000, 1'000, 1'000, 1'000,
                                 10'000, 2'000, 2'000, 2'000}),
              Not(Contains(HasSubstr("object 5 is missing"))));
}

TEST_F(ExcuseTest, LaterBytesWithinDownlinkLimitExcuseNoMissingObject) {
  EXPECT_THAT(check_slow_reader({2'000, 1'000, 1'000, 1'000, 1'000, 1'000, 1'000, 1'000, 1'000,
                                 2'000, 2'000, 2'000, 2'000, 2'000, 2'000, 2'000, 2'000}),
              Contains(HasSubstr("object 5 is missing")));
}

TEST_F(ExcuseTest, BurstAfterImpairmentExcusesNoEarlierMissingObject) {
  std::vector<std::uint32_t> byte_counts(15, 100);
  byte_counts.resize(17, 100'000);
  EXPECT_THAT(check_slow_reader(byte_counts, 15'500ms), Contains(HasSubstr("object 5 is missing")));
}

// Two fragments complete in second 21, and the impairment ends in second 22.
TEST_F(ExcuseTest, PartialMessagesExcuseAtMostTwoFragments) {
  ExampleRun run = make_example_run();
  const Instant start_time = run.history.harness.load_start_time;
  ClientHistory& observer = run.history.clients[1];
  observer.impairment = {.downlink_limit_bytes_per_s = 2'048, .duration = 22'500ms};
  observer.downlink_start_time = start_time;
  observer.downlink_bytes_per_second.assign(23, 1);
  observer.downlink_bytes_per_second[21] = 16'384;
  observer.downlink_bytes_per_second[22] = 100'000;
  const ClientFacts facts(observer, ObjectNumber{}, run.history.harness);

  EXPECT_NEAR(to_seconds(facts.get_round_trip_delay({start_time, start_time + 19'500ms})), 8, 0.1);
}

TEST_F(ExcuseTest, MultipleFailureExcusesStallThatItCauses) {
  stall_walker(8s);
  add_multiple_failure(Role::gateway, 0, 0s, 4s);
  EXPECT_FALSE(is_violated(8));
}

TEST_F(ExcuseTest, MultipleFailureExcusesOnlyFiveSecondsAfterItsEnd) {
  stall_walker(8s);
  add_multiple_failure(Role::gateway, 0, 0s, 2s);
  EXPECT_TRUE(is_violated(8));
}

TEST_F(ExcuseTest, LaterMultipleFailureExcusesOnlyItsDuration) {
  stall_walker(8s);
  add_multiple_failure(Role::gateway, 0, 4800ms, 50ms);
  EXPECT_TRUE(is_violated(8));
}

TEST_F(ExcuseTest, MultipleFailureExcusesNoUnaffectedClient) {
  stall_walker(8s);
  walker_.connection_events.push_back({ConnectionEventType::connection_lost, get_step_time(50)});
  add_multiple_failure(Role::gateway, 1, 0s, 8s);
  add_multiple_failure(Role::replica, 1, 0s, 8s);
  EXPECT_TRUE(is_violated(6));
  EXPECT_TRUE(is_violated(8));
}

TEST_F(ExcuseTest, RequestedCloseExcusesNoEarlierWait) {
  stall_walker(8s);
  walker_.connection_events.push_back({ConnectionEventType::close_requested, stall_start_ + 7s});
  EXPECT_TRUE(is_violated(8));
  walker_.connection_events.back().time = stall_start_ + 4s;
  EXPECT_FALSE(is_violated(8));
}

TEST_F(ExcuseTest, ExcessOfRateLimitExcusesNoMove) {
  stall_walker(8s);
  for (std::uint64_t sequence = 2; sequence < 200; ++sequence) {
    walker_.actions.push_back({sequence, get_step_time(300), get_step_time(300)});
    walker_.results.push_back({sequence, get_step_time(301)});
  }
  EXPECT_THAT(run_.check_all().promises[7].violations, Contains(HasSubstr("move 41")));
}

TEST_F(ExcuseTest, DetectsLoginWithoutResult) {
  walker_.connection_events.push_back({ConnectionEventType::close_requested, get_step_time(200)});
  EXPECT_FALSE(is_violated(8));
  walker_.connection_events.push_back({ConnectionEventType::login_scheduled, get_step_time(200)});
  EXPECT_TRUE(is_violated(8));
}

TEST_F(ExcuseTest, DetectsLateLogin) {
  auto& events = walker_.connection_events;
  events.push_back({ConnectionEventType::close_requested, stall_start_});
  events.push_back({ConnectionEventType::login_scheduled, stall_start_});
  events.push_back({ConnectionEventType::logged_in, stall_start_ + 5s});
  EXPECT_FALSE(is_violated(8));
  events.back().time += 1ms;
  EXPECT_THAT(run_.check_all().promises[7].violations,
              ElementsAre(HasSubstr("has no result for 5001 ms")));
  add_multiple_failure(Role::gateway, 1, 0s, 1s);
  EXPECT_TRUE(is_violated(8));
  add_multiple_failure(Role::gateway, 0, 0s, 1s);
  EXPECT_FALSE(is_violated(8));
}

TEST_F(ExcuseTest, PartitionThatChangesNothingNeedsNoRecovery) {
  run_.history.harness.faults.push_back({.type = FaultAction::partition,
                                         .targets = {{Role::simulation, 1, "node-3"}},
                                         .start_time = get_step_time(130),
                                         .end_time = get_step_time(300)});
  proto::Record& record = *run_.find_step_entry(280).mutable_record();
  record.set_wall_time_us(record.wall_time_us() + 2'000);
  const Report report = run_.check_all();
  EXPECT_THAT(list_violations(report), IsEmpty());
  EXPECT_EQ(report.faults.at(1).metrics.at("object_recovery_max_ms"), 52);
}

TEST_F(ExcuseTest, DetectsLongSilenceOfPartitionedNode) {
  run_.history.harness.faults.push_back({.type = FaultAction::partition,
                                         .targets = {{Role::simulation, 1, "node-3"}},
                                         .start_time = get_step_time(130),
                                         .end_time = get_step_time(250)});
  proto::Record& record = *run_.find_step_entry(131).mutable_record();
  record.set_wall_time_us(record.wall_time_us() + 6'000'000);
  EXPECT_THAT(run_.check_all().promises[17].violations, Contains(HasSubstr("6050 ms to recover")));
}

TEST_F(ExcuseTest, OnlyFaultOfItsNodeOrLeaderExcusesRejectedRecord) {
  run_.find_step_entry(last_step).set_verdict(proto::VERDICT_STALE_EPOCH);
  stall_start_ = get_step_time(last_step - 1);
  add_multiple_failure(Role::gateway, 1, 0s, 0s);
  const auto has_rejection = Contains(HasSubstr("rejected a record of open session"));
  EXPECT_THAT(list_violations(run_.check_all()), has_rejection);
  run_.history.harness.faults.back().targets = {{Role::simulation, 1, "node-3"}};
  EXPECT_THAT(list_violations(run_.check_all()), Not(has_rejection));
}

TEST(FrameTest, DetectsRiderThatLagsBehindItsVehicle) {
  const ExampleRun run = make_example_run(
      [](int step, ObservedState& state) { return state.id != rider_id || step != 50; });
  EXPECT_THAT(list_violated_promises(check_safety(run.history, run.make_dumps(), true)),
              ElementsAre(11));
}

TEST(FrameTest, DetectsStaleObjectOutsideRequiredView) {
  ExampleRun run = make_example_run(
      [](int step, ObservedState& state) { return state.id != npc_id || step < 5; });
  for (proto::CreateWorld* world :
       {&run.history.harness.initial_world, run.log[0].mutable_record()->mutable_create_world()}) {
    world->mutable_definition()->mutable_view()->set_mid_radius_m(40);
  }
  EXPECT_THAT(run.check_all().promises[22].violations, ElementsAre(HasSubstr("object 5 is stale")));

  run.history.harness.faults.push_back({.type = FaultAction::pause,
                                        .targets = {{Role::gateway, 0}},
                                        .start_time = get_step_time(300),
                                        .end_time = get_step_time(301)});
  EXPECT_THAT(run.check_all().promises[22].violations, ElementsAre(HasSubstr("object 5 is stale")))
      << "a later fault excuses the stale object";

  run.history.harness.faults.push_back({.type = FaultAction::pause,
                                        .targets = {{Role::gateway, 0}},
                                        .start_time = get_step_time(50),
                                        .end_time = get_step_time(51)});
  EXPECT_THAT(run.check_all().promises[22].violations, ElementsAre(HasSubstr("object 5 is stale")))
      << "two faults excuse the time between their windows";
  run.history.harness.faults.back().end_time = get_step_time(210);
  EXPECT_THAT(run.check_all().promises[22].violations, IsEmpty());
}

TEST(FrameTest, RequiresUpdatesOfObjectThatStoppedForOneStep) {
  constexpr int stop_step = 260;
  constexpr std::int32_t step_length = 205;
  ExampleRun run = make_example_run([](int step, ObservedState& state) {
    if (state.id != npc_id || step < stop_step) return true;
    state.position.x -= step_length;
    return step > stop_step + 40;
  });
  for (const int step : {stop_step, stop_step + 1}) {
    const MovementRow row{npc_id, Epoch{3}, {step == stop_step ? -step_length : step_length, 0, 0}};
    run.find_batch(step).mutable_slices()->rbegin()->set_rows(encode_movement({&row, 1}));
  }
  EXPECT_THAT(run.check_all().promises[22].violations,
              ElementsAre(HasSubstr("of the required view updates")));
}

}  // namespace
}  // namespace nimbara::bench
