#include "tools/remote/rehearsal_commands.h"

#include <fmt/core.h>

#include <numeric>
#include <random>
#include <sstream>

#include "net/files.h"
#include "operations/launcher/world_division.h"
#include "storage/posix_file_system.h"
#include "tools/harness/cluster_monitor.h"
#include "tools/harness/gateway_certificate.h"
#include "tools/harness/interruption.h"
#include "tools/harness/run_report.h"
#include "tools/harness/target_resolver.h"
#include "tools/remote/bot_run.h"

namespace nimbara::bench {
namespace {

constexpr Duration status_timeout = 5s;
// It has the seed of the replicas' random ids, and the Unix time of the first record in
// microseconds.
constexpr auto bootstrap_file_name = "bootstrap.txt";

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

}  // namespace nimbara::bench
