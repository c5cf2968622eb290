#include <gmock/gmock.h>
#include <sys/wait.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "net/files.h"
#include "operations/launcher/deployment.h"
#include "operations/launcher/process_spawner.h"
#include "protocol/game.pb.h"
#include "tests/support/error_matchers.h"
#include "tests/support/report_checks.h"
#include "tests/support/temporary_directory.h"
#include "tests/system/bench/smoke_report.h"
#include "tests/system/bench/test_scenario.h"
#include "tools/checker/evidence/dump_stream.h"
#include "tools/harness/bench_command.h"
#include "tools/harness/core_plan.h"
#include "tools/harness/downlink_limiter.h"
#include "tools/harness/link_proxy.h"
#include "tools/harness/target_resolver.h"
#include "tools/history/history.h"

namespace nimbara::bench {
namespace {

using testing::ElementsAre;

TEST(CorePlanTest, ScalesRequestedCountsDownToDisjointSets) {
  const CorePlan plan(
      {.system_core_count = 24, .generator_core_count = 8, .cores_per_simulation_node = 2},
      {4, 5, 6, 7});
  EXPECT_THAT(plan.get_system_cpus(), ElementsAre(4, 5, 6));
  EXPECT_THAT(plan.get_generator_cpus(), ElementsAre(7));
  EXPECT_THAT(plan.get_process_cpus({Role::simulation, 1}), ElementsAre(6, 4));
  EXPECT_THAT(plan.get_process_cpus({Role::gateway, 1}), ElementsAre(4, 5, 6));
}

TEST(CorePlanTest, GivesEachBotThreadItsOwnCpusAndTheHarnessTheRest) {
  const GeneratorCores cores = divide_generator_cpus({1, 2, 3, 4, 5, 6, 7}, 300);
  EXPECT_THAT(cores.bot_thread_cpus, ElementsAre(ElementsAre(6, 7), ElementsAre(4, 5)));
  EXPECT_THAT(cores.harness_cpus, ElementsAre(1, 2, 3));
  const GeneratorCores shared_cores = divide_generator_cpus({1, 2}, 5'000);
  EXPECT_THAT(shared_cores.bot_thread_cpus, ElementsAre(ElementsAre(2), ElementsAre(1)));
  EXPECT_THAT(shared_cores.harness_cpus, ElementsAre(1, 2));
  const GeneratorCores large_cores = divide_generator_cpus({1, 2, 3, 4, 5, 6, 7, 8}, 5'000);
  EXPECT_THAT(large_cores.bot_thread_cpus, testing::SizeIs(7));
  EXPECT_THAT(large_cores.harness_cpus, ElementsAre(1));
}

TEST(LinkProxyTest, ListsOnlyRequestedPeersAndDirection) {
  const ProcessId leader{Role::replica, 0};
  const ProcessId follower{Role::replica, 1};
  const ProcessId gateway{Role::gateway, 0};
  const Fault fault{.peers = PartitionPeers::log_replicas,
                    .direction = PartitionDirection::inbound};
  EXPECT_THAT(list_affected_links(fault, {leader}, {leader, follower, gateway}),
              ElementsAre(DirectedLink{follower, leader}));
  EXPECT_THAT(list_affected_links({}, {leader, follower}, {leader, follower, gateway}),
              testing::SizeIs(4));
}

TEST(DownlinkLimiterTest, AppliesLowerRatePausesAndEndOfImpairment) {
  const NetworkProfile profile{.downlink_limit_bytes_per_s = 4'000,
                               .read_limit_bytes_per_s = 1'000,
                               .read_pause_period_s = 10,
                               .read_pause_duration_s = 3,
                               .impairment_end_s = 21};
  DownlinkLimiter limiter(profile, 0);
  EXPECT_EQ(limiter.reserve_time(-1, 500), -1);
  EXPECT_NEAR(limiter.reserve_time(4, 500), 4.5, 0.01);
  EXPECT_NEAR(limiter.reserve_time(4, 500), 5, 0.01);
  EXPECT_NEAR(limiter.reserve_time(9.8, 500), 13, 0.01);
  EXPECT_EQ(limiter.reserve_time(20, 500), 21);
  EXPECT_EQ(limiter.reserve_time(22, 500), 22);
}

TEST(DumpStreamTest, ContinuesWipedDiskAtCheckpointOfItsSuccessor) {
  const auto make_entry = [](std::uint64_t index, std::uint64_t term) {
    proto::DumpEntry entry;
    entry.set_index(index);
    entry.set_term(term);
    return entry;
  };
  proto::DumpEntry checkpoint = make_entry(2, 7);
  checkpoint.mutable_checkpoint();
  const DumpStream stream =
      concatenate_dumps(make_dump_stream({make_entry(1, 1), make_entry(2, 1), make_entry(3, 1)}),
                        make_dump_stream({checkpoint, make_entry(3, 8)}));
  std::vector<std::uint64_t> terms;
  while (const std::optional<proto::DumpEntry> entry = stream()) terms.push_back(entry->term());
  EXPECT_THAT(terms, ElementsAre(1, 1, 7, 8));
}

class TargetResolverTest : public testing::Test {
 protected:
  // Node i has session i + 2. Node 0 has the most objects in the park, and node 1 the most players.
  TargetResolverTest() {
    for (std::size_t index = 0; index < observation_.simulation_node_count; ++index) {
      proto::Status::Node& node = *observation_.status.add_nodes();
      node.set_session(index + 2);
      node.set_node_name(get_process_name({Role::simulation, index}));
      node.set_moving_object_count(index == 2 ? 90 : 10);
    }
    for (int count = 0; count < 3; ++count) add_object(proto::KIND_NPC_PEDESTRIAN, 2, {600, 300});
    add_object(proto::KIND_PLAYER_CHARACTER, 3, {600, 300});
    for (int count = 0; count < 2; ++count) add_object(proto::KIND_PLAYER_CHARACTER, 4, {10, 10});
    proto::ReplicaStatus& leader = *observation_.status.add_replicas();
    leader.set_address("b");
    leader.set_is_leader(true);
  }

  void add_object(proto::Kind kind, std::uint32_t session, Point position) {
    proto::Status::Objects& objects = *observation_.status.mutable_objects();
    objects.add_ids(objects.ids_size() + 1);
    objects.add_kinds(kind);
    objects.add_sessions(session);
    objects.add_x(to_quanta(position.x));
    objects.add_y(to_quanta(position.y));
  }

  std::vector<std::string> resolve_names(const std::string& keys) {
    const Workload workload(
        make_scenario(R"(faults = [{ name = "f", at_s = 1, action = "kill", )" + keys + " }]"));
    RandomStream random(1, "targets");
    std::vector<std::string> names;
    for (const ProcessId id :
         resolve_targets(workload.get_scenario().faults.front(), workload, observation_, random)) {
      names.push_back(get_process_name(id));
    }
    return names;
  }

  ClusterObservation observation_{.replica_addresses = {"a", "b", "c"},
                                  .simulation_node_count = 3,
                                  .gateway_session_counts = {4, 9}};
};

TEST_F(TargetResolverTest, ChoosesBestMatch) {
  EXPECT_THAT(resolve_names(R"(target = "owner_of_zone:park")"), ElementsAre("simulation-1"));
  EXPECT_THAT(resolve_names(R"(target = "simulation_node_with_most_moving_objects")"),
              ElementsAre("simulation-2"));
  EXPECT_THAT(resolve_names(R"(target = "log_leader")"), ElementsAre("replica-1"));
  EXPECT_THAT(resolve_names(R"(target = "gateway_with_most_sessions")"), ElementsAre("gateway-1"));
  EXPECT_THAT(resolve_names(R"(target = "owner_of_zone:square")"), testing::IsEmpty());
}

TEST_F(TargetResolverTest, ExcludesFaultedProcessesFromRandomChoices) {
  observation_.faulted_processes = {{Role::simulation, 1}, {Role::replica, 0}};
  EXPECT_THAT(resolve_names(R"(target = "random_simulation_node", target_count = 3, )"
                            "additional_log_follower_count = 2"),
              testing::UnorderedElementsAre("simulation-0", "simulation-2", "replica-2"));
}

TEST_F(TargetResolverTest, FindsHandoffOfPlayerInZone) {
  const ZoneMap zones(make_scenario(""));
  const proto::Status before = observation_.status;
  observation_.status.mutable_objects()->set_sessions(3, 4);
  EXPECT_FALSE(find_handoff(before, observation_.status, zones, "square"));
  observation_.handoff = find_handoff(before, observation_.status, zones, "park");
  EXPECT_THAT(resolve_names(R"(target = "handoff_source", trigger = "handoff_in_zone:park")"),
              ElementsAre("simulation-1"));
}

TEST(BenchCommandTest, SmokeScenarioViolatesNoSafetyPromise) {
  const TemporaryDirectory directory;
  const std::filesystem::path report_file = directory.get_path() / "report.json";
  const int exit_code = run_bench({.scenario_file = SCENARIO_DIRECTORY "/smoke.toml",
                                   .report_file = report_file,
                                   .output_directory = directory.get_path() / "output",
                                   .executable = NIMBARA_EXECUTABLE});
  const nlohmann::json report = nlohmann::json::parse(std::ifstream(report_file));
  expect_correct_smoke_run(report, exit_code);
  EXPECT_EQ(report.at("promises").at("P8"), "held");
  const ClusterDirectory cluster(directory.get_path() / "output/cluster");
  EXPECT_THAT(cluster.load_deployment().gateway_addresses.at(0), testing::StartsWith("wss://"));
  for (const char* metric :
       {"client_to_node_move_p50_ms", "client_to_node_action_p50_ms", "gateway_to_client_p50_ms"}) {
    EXPECT_GT(report.at("metrics").at(metric), 0) << metric;
  }
  EXPECT_GT(report.at("processes").at("replica-0").at("timer_lateness_p99_ms"), 0);
  EXPECT_EQ(report.at("metrics").at("server_crash_count"), 0);
}

TEST(BenchCommandTest, ReportNamesTheCauseOfAFailedSetup) {
  const TemporaryDirectory directory;
  const std::filesystem::path report_file = directory.get_path() / "report.json";
  EXPECT_THROW(std::ignore = run_bench({.scenario_file = SCENARIO_DIRECTORY "/smoke.toml",
                                        .report_file = report_file,
                                        .executable = "/bin/false"}),
               std::runtime_error);
  const nlohmann::json report = nlohmann::json::parse(std::ifstream(report_file));
  EXPECT_EQ(report.at("verdict"), "fail");
  EXPECT_THAT(report.at("errors").at(0).get<std::string>(),
              testing::HasSubstr("exited with code 1"));
}

TEST(BenchCommandTest, HoldsSafetyPromisesAcrossDistrictBorder) {
  const TemporaryDirectory directory;
  const std::filesystem::path report_file = directory.get_path() / "report.json";
  const int exit_code = run_bench({.scenario_file = SCENARIO_DIRECTORY "/district_smoke.toml",
                                   .report_file = report_file,
                                   .executable = NIMBARA_EXECUTABLE});
  const nlohmann::json report = nlohmann::json::parse(std::ifstream(report_file));
  expect_correct_smoke_run(report, exit_code);
  EXPECT_EQ(report.at("metrics").at("server_crash_count"), 0);
}

TEST(BenchCommandTest, DividesBotsAmongProcessesUnderLowDescriptorLimit) {
  const TemporaryDirectory directory;
  const std::filesystem::path scenario_file = directory.get_path() / "scenario.toml";
  std::ofstream(scenario_file) << R"(format_version = 1
name = "two_processes"
seed = 1
run = { duration_s = 4, drain_s = 5, light_bots = true }
deployment = { simulation_node_count = 1, log_replica_count = 1, gateway_count = 2 }
city = { width_m = 300, height_m = 300 }
objects = { player_character = 100, item = 400 }
inventory = { player_fraction = 1.0 }
zones = [{ name = "square", center_m = [150, 150], radius_m = 4 }]
cohorts = [{ name = "players", player_count = 100, spawn_zone = "square", move_input_hz = 5 }]
actions = [{ cohorts = ["players"], window_s = [0, 4], rate_per_player_hz = 0.5, mix = { give = 1 } }]
pass = { promises = "all" }
)";
  const std::filesystem::path log_file = directory.get_path() / "log";
  ProcessSpawner spawner;
  ::waitpid(
      spawner.spawn_process(
          {.arguments = {"/bin/sh", "-c", R"(ulimit -n 200 && exec "$0" "$@")", NIMBARA_EXECUTABLE,
                         "bench", scenario_file, "--output-directory", directory.get_path()},
           .log_file = log_file}),
      nullptr, 0);
  ASSERT_THAT(net::read_file(log_file), testing::HasSubstr("100 players online"));
  expect_no_safety_violation(
      nlohmann::json::parse(std::ifstream(directory.get_path() / "report.json")));

  const History history = load_history(directory.get_path() / "history.bin");
  ASSERT_EQ(history.clients.size(), 100);
  EXPECT_EQ(std::ranges::count_if(history.clients, &ClientHistory::is_sampled), 10);
  // Consecutive characters are in different processes.
  int cross_process_count = 0;
  for (const ClientHistory& client : history.clients) {
    for (const ActionInput& input : client.actions) {
      proto::Action action;
      ASSERT_TRUE(action.ParseFromString(input.action));
      cross_process_count += static_cast<int>((action.target() ^ to_number(client.character)) & 1U);
    }
  }
  EXPECT_GT(cross_process_count, 50);
}

TEST(BenchCommandTest, NamesServerThatExitsDuringSetup) {
  EXPECT_THAT(
      [] {
        std::ignore = run_bench(
            {.scenario_file = SCENARIO_DIRECTORY "/smoke.toml", .executable = "/bin/false"});
      },
      throws_error_containing("exited with code 1"));
}

}  // namespace
}  // namespace nimbara::bench
