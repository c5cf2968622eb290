#include "tools/harness/local_run.h"

#include <fmt/format.h>
#include <unistd.h>

#include <numeric>
#include <thread>
#include <utility>

#include "net/address.h"
#include "tools/harness/bot_processes.h"
#include "tools/harness/cluster_monitor.h"
#include "tools/harness/core_plan.h"
#include "tools/harness/dump_processes.h"
#include "tools/harness/fault_injector.h"
#include "tools/harness/gateway_certificate.h"
#include "tools/harness/interruption.h"
#include "tools/harness/offline_records.h"
#include "tools/harness/operations_load.h"
#include "tools/harness/progress.h"
#include "tools/harness/resource_sampler.h"

namespace nimbara::bench {
namespace {

constexpr Duration sample_interval = 250ms;
constexpr Duration progress_interval = 5s;

std::filesystem::path get_timing_file(const ClusterDirectory& directory, ProcessId id) {
  return directory.get_log_file(get_process_name(id)).replace_extension("timing");
}

std::vector<std::size_t> list_all_players(const Workload& workload) {
  std::vector<std::size_t> indexes(workload.get_world().players.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

class ClusterRun {
 public:
  ClusterRun(Workload& workload, const std::filesystem::path& executable,
             std::filesystem::path initial_executable, const ClusterDirectory& directory)
      : workload_(workload),
        initial_executable_(std::move(initial_executable)),
        scenario_(workload.get_scenario()),
        cores_(scenario_.deployment, get_available_cpus()),
        affinity_(
            divide_generator_cpus(cores_.get_generator_cpus(), workload.get_world().players.size())
                .harness_cpus),
        bot_processes_(
            workload,
            make_fleet_options(directory, list_all_players(workload), cores_.get_generator_cpus()),
            directory.get_root()),
        proxy_(directory.load_deployment().replica_addresses, scenario_.seed),
        machines_(scenario_, directory),
        cluster_(
            directory.get_root(),
            {.executable = executable,
             .is_archiving = true,
             .get_process_options = [this](ProcessId id) { return make_process_options(id); }}),
        operations_(scenario_.operations, executable, directory, cores_.get_system_cpus()),
        monitor_(workload, cluster_.get_deployment().list_shard_addresses(),
                 directory.load_credentials(Role::administrator), [this] { check_setup(); }) {}

  RunOutcome run() && {
    print_progress(
        "setup", fmt::format("{} cores for the system, {} for the load generator",
                             cores_.get_system_cpus().size(), cores_.get_generator_cpus().size()));
    cluster_.start_all();
    initial_executable_.clear();
    monitor_.wait_for_nodes();
    bot_processes_.start_bots();
    BotFleet fleet(workload_, bot_processes_.get_own_options());
    monitor_.wait_for_bots([&] { return fleet.get_status() + bot_processes_.get_status(); });
    workload_.start_load(Instant::clock::now() + load_start_delay);
    HarnessRecord& record = outcome_.history.harness = workload_.make_harness_record();
    FaultInjector injector(workload_, cluster_, proxy_, machines_, fleet);
    monitor_load(fleet, injector);
    bot_processes_.request_stop();
    fleet.stop_bots();
    record.faults = injector.finish();
    monitor_.record_final_reads(record);
    std::ranges::move(operations_.finish_load(record.final_reads),
                      std::back_inserter(outcome_.crashes));
    collect_crashes(&injector);
    cluster_.stop_all();
    outcome_.history.clients = fleet.take_histories();
    std::ranges::move(bot_processes_.take_histories(),
                      std::back_inserter(outcome_.history.clients));
    for (const ProcessId id : list_server_processes(cluster_)) {
      const std::filesystem::path file = get_timing_file(cluster_.get_directory(), id);
      if (std::filesystem::exists(file)) outcome_.timing_files.push_back(file);
    }
    return std::move(outcome_);
  }

 private:
  // The proxy adds latency, so only a scenario with a network fault uses it.
  [[nodiscard]] ProcessOptions make_process_options(ProcessId id) {
    ProcessOptions options{.environment = machines_.get_environment(id),
                           .cpus = cores_.get_process_cpus(id),
                           .executable = initial_executable_};
    if (has_fault_action(scenario_, FaultAction::partition) ||
        has_fault_action(scenario_, FaultAction::degrade_network)) {
      options.dial_overrides = proxy_.get_dial_overrides(id);
    }
    if (initial_executable_.empty()) {  // An earlier release may lack the option.
      options.extra_arguments = {"--timing-file", get_timing_file(cluster_.get_directory(), id)};
    }
    return options;
  }

  void check_setup() {
    collect_crashes(nullptr);
    if (!outcome_.crashes.empty()) throw std::runtime_error("setup failed: " + outcome_.crashes[0]);
  }

  void monitor_load(const BotFleet& fleet, const FaultInjector& injector) {
    HarnessRecord& record = outcome_.history.harness;
    ResourceSampler sampler(cluster_);
    Instant progress_time = record.load_start_time;
    for (Instant time = record.load_start_time; time < record.drain_end_time;
         time += sample_interval) {
      std::this_thread::sleep_until(time);
      throw_if_interrupted();
      record.resource_samples.push_back(sampler.take_sample());
      record.resource_samples.back().processes.push_back(sample_generator());
      operations_.advance_load(record.resource_samples.back());
      collect_crashes(&injector);
      monitor_.prepare_phases({workload_.to_scenario_time(time + sample_interval),
                               workload_.to_scenario_time(time + 2 * sample_interval)});
      if (time < progress_time) continue;
      progress_time += progress_interval;
      record.clock_samples.push_back(sample_clocks());
      monitor_.print_load_progress(fleet.get_status() + bot_processes_.get_status());
    }
    std::this_thread::sleep_until(record.drain_end_time);
  }

  [[nodiscard]] ResourceSample::ProcessUsage sample_generator() const {
    ResourceSample::ProcessUsage usage{{Role::administrator, 0, generator_process_name}};
    std::vector<pid_t> pids = bot_processes_.list_pids();
    pids.push_back(::getpid());
    for (const pid_t pid : pids) {
      usage.cpu_time += read_cpu_time(pid).value_or(Duration{});
      usage.resident_byte_count += read_resident_byte_count(pid);
    }
    return usage;
  }

  void collect_crashes(const FaultInjector* injector) {
    for (const ProcessExit& exit : cluster_.take_exits()) {
      if (injector != nullptr && injector->is_exit_expected(exit)) continue;
      const std::string name = get_process_name(exit.id);
      outcome_.crashes.push_back(fmt::format(
          "{} exited with {} {}:\n{}", name, exit.signal_number != 0 ? "signal" : "code",
          exit.signal_number != 0 ? exit.signal_number : exit.exit_code,
          read_log_tail(cluster_.get_directory().get_log_file(name))));
      if (injector != nullptr) print_progress(workload_, outcome_.crashes.back());
    }
  }

  Workload& workload_;
  std::filesystem::path initial_executable_;  // Empty after the first starts.
  const Scenario& scenario_;
  CorePlan cores_;
  ScopedAffinity affinity_;
  BotProcesses bot_processes_;  // It forks, so it precedes the members that start threads.
  LinkProxy proxy_;
  MachineFaults machines_;
  LocalCluster cluster_;
  OperationsLoad operations_;
  ClusterMonitor monitor_;
  RunOutcome outcome_;
};

}  // namespace

RunOutcome run_on_cluster(Workload& workload, const std::filesystem::path& executable,
                          const std::filesystem::path& initial_executable,
                          const ClusterDirectory& directory) {
  const Deployment& counts = workload.get_scenario().deployment;
  auto deployment = make_loopback_deployment(counts.log_replica_count, counts.simulation_node_count,
                                             counts.gateway_count, counts.shard_count);
  for (std::string& text : deployment.gateway_addresses) {
    net::Address address = net::parse_address(text);
    address.is_secure_websocket = counts.has_player_tls;
    text = net::format_address(address);
  }
  initialize_cluster(directory.get_root(), deployment, workload.get_world().world);
  write_gateway_certificate(directory);
  const std::size_t record_count = workload.get_scenario().offline.record_count;
  if (record_count > 0) {
    print_progress("setup", fmt::format("writing {} records", record_count));
    add_offline_records(directory, record_count);
  }
  RunOutcome outcome = ClusterRun(workload, executable, initial_executable, directory).run();
  if (record_count > 0) {
    std::ranges::move(remove_offline_records(directory, record_count),
                      std::back_inserter(outcome.crashes));
  }
  return outcome;
}

}  // namespace nimbara::bench
