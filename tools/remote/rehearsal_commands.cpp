#include "tools/remote/rehearsal_commands.h"

#include <fmt/core.h>

#include <future>
#include <numeric>
#include <random>
#include <sstream>

#include "net/files.h"
#include "operations/launcher/world_division.h"
#include "storage/posix_file_system.h"
#include "tools/harness/cluster_monitor.h"
#include "tools/harness/gateway_certificate.h"
#include "tools/harness/interruption.h"
#include "tools/harness/process_timings.h"
#include "tools/harness/run_report.h"
#include "tools/harness/support.h"
#include "tools/harness/target_resolver.h"
#include "tools/remote/bot_run.h"
#include "tools/remote/clock_alignment.h"
#include "tools/remote/fault_file.h"
#include "tools/scenario/parser.h"

namespace nimbara::bench {
namespace {

constexpr Duration status_timeout = 5s;
// It has the seed of the replicas' random ids, and the Unix time of the first record in
// microseconds.
constexpr auto bootstrap_file_name = "bootstrap.txt";

Scenario load_rehearsal_scenario(const ScenarioSource& source) {
  Scenario scenario = load_scenario(source.file);
  scenario.seed = source.seed.value_or(scenario.seed);
  Scenario without_faults = scenario;  // The operator injects them.
  without_faults.faults.clear();
  check_support(without_faults);
  return scenario;
}

void check_count(std::string_view option, std::size_t count, std::string_view key,
                 int expected_count) {
  if (std::cmp_equal(count, expected_count)) return;
  throw std::runtime_error(fmt::format("{} has {} entries, but the scenario has {} = {}", option,
                                       count, key, expected_count));
}

void check_replica_count(std::string_view option, std::size_t count, const Deployment& counts) {
  check_count(option, count,
              counts.shard_count == 1 ? "log_replica_count" : "shard_count * log_replica_count",
              counts.shard_count * counts.log_replica_count);
}

History load_share(const std::filesystem::path& file, const Workload& workload) {
  History share = load_history(file);
  if (share.harness.initial_world.SerializeAsString() !=
      workload.get_world().world.SerializeAsString()) {
    throw std::runtime_error(file.string() + " was recorded with another scenario or seed");
  }
  return share;
}

// Reads and aligns the files after the first concurrently. Returns the largest clock error of one.
Duration merge_shares(History& history, const std::vector<std::filesystem::path>& files,
                      const Workload& workload) {
  const auto align_share = [&](const std::filesystem::path& file) {
    History share = load_share(file, workload);
    const Duration clock_error = LeaderClockOffsets(share.harness).get_max_error();
    History aligned{.harness = {.clock_samples = history.harness.clock_samples,
                                .leader_samples = history.harness.leader_samples}};
    merge_share(aligned, std::move(share));
    return std::pair{std::move(aligned.clients), clock_error};
  };
  std::vector<std::future<std::pair<std::vector<ClientHistory>, Duration>>> results;
  for (std::size_t index = 1; index < files.size(); ++index) {
    results.push_back(std::async(std::launch::async, align_share, files[index]));
  }
  Duration max_clock_error{};
  for (auto& result : results) {
    auto [clients, clock_error] = result.get();
    std::ranges::move(clients, std::back_inserter(history.clients));
    max_clock_error = std::max(max_clock_error, clock_error);
  }
  return max_clock_error;
}

void check_each_player_recorded(const History& history, const Workload& workload) {
  HashMap<ObjectId, int> history_counts;
  for (const ClientHistory& client : history.clients) ++history_counts[client.character];
  for (const GeneratedPlayer& player : workload.get_world().players) {
    if (history_counts[player.character] == 1) continue;
    throw std::runtime_error(fmt::format("player {} is in {} of the histories, expected 1",
                                         player.account, history_counts[player.character]));
  }
}

// A fault of the scenario that the file lacks counts as skipped.
std::vector<InjectedFault> load_faults(const std::filesystem::path& file, const Scenario& scenario,
                                       const HarnessRecord& harness) {
  const std::string text = file.empty() ? "" : net::read_file(file);
  std::vector<InjectedFault> faults;
  try {
    faults = parse_fault_file(text, harness);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
  for (const Fault& fault : scenario.faults) {
    if (find_by_name(faults, fault.name) != nullptr) continue;
    faults.push_back({.name = fault.name, .type = fault.action, .is_skipped = true});
  }
  return faults;
}

}  // namespace

void prepare_rehearsal(const PrepareOptions& options) {
  const Scenario scenario = load_rehearsal_scenario(options.scenario);
  const Deployment& counts = scenario.deployment;
  check_replica_count("--replicas", options.replica_addresses.size(), counts);
  check_count("--gateways", options.gateway_addresses.size(), "gateway_count",
              counts.gateway_count);
  const nimbara::Deployment deployment{
      .replica_addresses = options.replica_addresses,
      .gateway_addresses = options.gateway_addresses,
      .simulation_node_count = static_cast<std::size_t>(counts.simulation_node_count),
      .shard_count = static_cast<std::size_t>(counts.shard_count)};
  const ClusterDirectory directory(options.cluster_directory);
  create_cluster_directory(directory.get_root(), deployment, [](const ClusterDirectory&) {});
  write_gateway_certificate(directory);
  net::write_new_file(directory.get_root() / bootstrap_file_name,
                      fmt::format("{} {}\n", std::random_device()(), sample_clocks().wall_time_us),
                      0644);
  if (options.omits_data) return;
  FormatOptions format{options.scenario, options.cluster_directory,
                       std::vector<std::size_t>(options.replica_addresses.size())};
  std::iota(format.replica_indexes.begin(), format.replica_indexes.end(), 0);
  format_rehearsal(format);
}

void format_rehearsal(const FormatOptions& options) {
  const ClusterDirectory directory(options.cluster_directory);
  const auto deployment = directory.load_deployment();
  std::set<ShardId> shards;
  for (const std::size_t index : options.replica_indexes) {
    if (index >= deployment.replica_addresses.size()) {
      throw std::runtime_error(fmt::format("--replica-indexes has {}, expected less than {}", index,
                                           deployment.replica_addresses.size()));
    }
    shards.insert(deployment.get_replica_shard(index));
  }
  const std::filesystem::path bootstrap_file = directory.get_root() / bootstrap_file_name;
  std::uint64_t seed = 0;
  std::int64_t wall_time_us = 0;
  if (!(std::istringstream(net::read_file(bootstrap_file)) >> seed >> wall_time_us)) {
    throw std::runtime_error(bootstrap_file.string() + " is malformed; expected two integers");
  }
  const std::vector<proto::CreateWorld> worlds =
      divide_world(generate_world(load_rehearsal_scenario(options.scenario)).world,
                   deployment.list_shard_addresses());
  storage::PosixFileSystem file_system;
  // bootstrap_shard formats all replicas of a shard, so those of other machines are deleted again.
  const ClusterDirectory scratch(directory.get_root() / "unused-replicas");
  for (const ShardId shard : shards) {
    std::vector<InitialReplica> replicas;
    for (std::size_t index = 0; index < deployment.replica_addresses.size(); ++index) {
      if (deployment.get_replica_shard(index) != shard) continue;
      const bool is_local = std::ranges::count(options.replica_indexes, index) > 0;
      replicas.push_back({&file_system, (is_local ? directory : scratch).get_data_directory(index),
                          deployment.replica_addresses[index]});
    }
    bootstrap_shard(replicas, worlds.at(to_number(shard)),
                    WallTime{std::chrono::microseconds(wall_time_us)},
                    std::mt19937_64(seed + to_number(shard)));
    std::filesystem::remove_all(scratch.get_root());
  }
}

void record_rehearsal(const BotRunOptions& options) {
  const ShareOptions& share = options.share;
  if (share.count > 1 && !share.start_unix_time_s && share.barrier_prefix.empty()) {
    throw std::runtime_error("--share-count requires --start-time or --barrier-prefix");
  }
  if (!share.addresses.empty() && share.addresses.size() != share.count) {
    throw std::runtime_error(
        fmt::format("--share-addresses has {} entries, but --share-count is {}",
                    share.addresses.size(), share.count));
  }
  const InterruptionHandler interruption_handler;
  Workload workload(load_rehearsal_scenario(options.scenario));
  check_output_file(options.history_file);
  save_history(run_bots(workload, ClusterDirectory(options.cluster_directory), share),
               options.history_file);
}

std::vector<std::string> find_fault_targets(const TargetOptions& options) {
  const Workload workload(load_rehearsal_scenario(options.scenario));
  const Scenario& scenario = workload.get_scenario();
  const Fault* fault = find_by_name(scenario.faults, options.fault_name);
  if (fault == nullptr) {
    throw std::runtime_error(fmt::format("\"{}\" is not a name in faults", options.fault_name));
  }
  const ClusterDirectory directory(options.cluster_directory);
  const auto deployment = directory.load_deployment();
  proto::StatusRequest request;
  request.set_includes_objects(needs_objects(*fault, scenario));
  CityStatusClient client(deployment.list_shard_addresses(),
                          directory.load_credentials(Role::administrator));
  std::optional<proto::Status> status =
      merge_statuses(client.fetch_statuses(request, status_timeout));
  if (!status) {
    throw std::runtime_error(
        fmt::format("no status from a log leader within {} s", to_seconds(status_timeout)));
  }
  const ClusterObservation observation{
      .status = std::move(*status),
      .replica_addresses = deployment.replica_addresses,
      .simulation_node_count = static_cast<std::size_t>(scenario.deployment.simulation_node_count)};
  RandomStream random(scenario.seed, "fault:" + fault->name);
  std::vector<std::string> names;
  for (const ProcessId id : resolve_targets(*fault, workload, observation, random)) {
    names.push_back(get_process_name(id));
  }
  if (names.empty()) {
    throw std::runtime_error(
        fmt::format("the leader's status identifies no target of fault \"{}\"", fault->name));
  }
  return names;
}

int check_rehearsal(const CheckOptions& options) {
  const Workload workload(load_rehearsal_scenario(options.scenario));
  const Scenario& scenario = workload.get_scenario();
  // A majority of fewer dumps is not a majority of the replicas.
  check_replica_count("--dumps", options.dump_files.size(), scenario.deployment);
  check_output_file(options.report_file);
  History history = load_share(options.history_files.at(0), workload);
  const Duration share_clock_error = merge_shares(history, options.history_files, workload);
  check_each_player_recorded(history, workload);
  if (options.history_files.size() > 1) {
    history.harness.client_clock_error =
        share_clock_error +
        std::max(share_clock_error, LeaderClockOffsets(history.harness).get_max_error());
  }
  history.harness.faults = load_faults(options.fault_file, scenario, history.harness);
  std::vector<DumpStream> dumps;
  dumps.reserve(options.dump_files.size());
  Duration max_clock_error{};
  for (const std::filesystem::path& file : options.dump_files) {
    const auto shard = static_cast<ShardId>(dumps.size() / scenario.deployment.log_replica_count);
    const LeaderClockOffsets offsets(history.harness, shard);
    max_clock_error = std::max(max_clock_error, offsets.get_max_error() + share_clock_error);
    dumps.push_back(align_dump(open_dump_file(file), offsets));
  }
  Report report = check_run_with_progress(scenario, history, std::move(dumps));
  add_process_timings(history, options.timing_files, report);
  report.metrics["clock_error_max_ms"] = to_milliseconds(max_clock_error);
  return output_report(report, options.report_file);
}

}  // namespace nimbara::bench
