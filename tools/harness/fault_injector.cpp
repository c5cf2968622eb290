// The actions of a scenario's faults have these effects:
// - `kill`: SIGKILL.
// - `pause`: SIGSTOP for `duration_s`.
// - `partition`: For `duration_s`, nothing passes between the targets and `peers` (`all`,
//   `gateways`, `log_replicas`) in `direction` (`both`, `inbound`, `outbound`). Such a scenario
//   runs all links between servers through a proxy, which adds latency.
// - `degrade_network`: For `duration_s`, each write between the targets and `peers` in `direction`
//   takes `delay_ms` plus up to `jitter_ms` longer, and `loss_percent` of its 1,460-byte packets
//   are lost. For a gateway, `all` includes its clients. Links keep their order: a loss costs one
//   round trip, plus 50 ms if it hits a write's last packet. TCP's congestion window is not
//   modelled. It uses the proxy of `partition`.
// - `reclaim`: SIGTERM as a notice of `notice_s`, and SIGKILL after `kill_after_s`.
// - `wipe_disk`: SIGKILL, and a restart with an empty data directory. Only the checker reads the
//   old one.
// - `power_loss`: SIGKILL. A replica then loses every write that no sync of its file followed, and
//   every creation, rename and removal that no sync of its data directory followed.
// - `delay_disk`: For `duration_s`, each sync takes `fsync_delay_ms` longer.
// - `fail_disk_writes`: For `duration_s`, writes and syncs fail with the errno `error` (`EIO`), so
//   the replica exits. It is restarted each second, or only `restart_after_s` after the fault's
//   end.
// - `step_wall_clock`: Adds `offset_s` to the targets' wall clocks, for `duration_s` or for good.
// - `limit_cpu`: For `duration_s`, the targets run only in `quota_percent` of each `period_ms`.
// - `steal_cpu`: Like `limit_cpu`, in random bursts: the running and the stopped periods are
//   exponentially distributed, with the means that `quota_percent` and `period_ms` (100) give.
//   With `stop_ms = [MIN, MAX]` instead of a quota, both are uniformly distributed: a stop within
//   that range, and a running period from 0.5 to 1.5 times `period_ms`.
// - `add_simulation_nodes`: Starts `additional_simulation_node_count` nodes.
//
// The disk and clock faults act below the servers' calls to the C library, through a library that
// the harness preloads only in scenarios that have them. Simulation nodes and gateways have no
// files, so `delay_disk` and `fail_disk_writes` don't affect them. Without `duration_s`, a
// condition lasts to the end of the run. A `power_loss` still closes the process's connections.
#include "tools/harness/fault_injector.h"

#include <fmt/format.h>

#include <csignal>

#include "tools/harness/progress.h"
#include "tools/harness/resource_sampler.h"
#include "tools/scenario/names.h"

namespace nimbara::bench {
namespace {

// The status connection is dialled this long before the injection, so that it adds no delay.
constexpr Duration dial_lead = 1s;
constexpr Duration status_timeout = 2s;
constexpr Duration trigger_poll_interval = 20ms;
constexpr Duration rebuild_poll_interval = 50ms;
// A replica exits when a write fails. The harness restarts it as a service manager would.
constexpr Duration failed_restart_interval = 1s;
constexpr Duration failed_exit_timeout = 500ms;
constexpr Duration exit_report_timeout = 3s;

int get_added_node_count(const Fault& fault) {
  return fault.additional_simulation_node_count > 0 ? fault.additional_simulation_node_count
                                                    : fault.target_count;
}

std::string describe_injection(const InjectedFault& record, const Fault& fault) {
  if (record.is_skipped) return "skipped: its precondition is unmet or no target matches";
  if (fault.action == FaultAction::add_simulation_nodes) {
    return fmt::format("add {} simulation nodes", get_added_node_count(fault));
  }
  std::vector<std::string> names;
  names.reserve(record.targets.size());
  for (const ProcessIdentity& target : record.targets) names.push_back(target.name);
  return fmt::format("{} {}{}", get_name(fault.action), fmt::join(names, ", "),
                     record.has_trigger_timed_out ? " (the trigger timed out)" : "");
}

}  // namespace

struct FaultInjector::Injection {
  const Fault& fault;
  std::optional<double> duration_s;
  CityStatusClient status_client;
  RandomStream random;
  CityStatus statuses;  // The latest.
  ClusterObservation observation;
  std::vector<ProcessId> targets;
  InjectedFault record;

  // The other roles have no files.
  [[nodiscard]] std::vector<ProcessId> list_replicas() const {
    std::vector<ProcessId> replicas;
    std::ranges::copy_if(targets, std::back_inserter(replicas),
                         [](ProcessId id) { return id.role == Role::replica; });
    return replicas;
  }

  // Without a duration the condition lasts until the end of the run.
  [[nodiscard]] Instant get_planned_end_time() const {
    return duration_s ? record.start_time + from_seconds(*duration_s) : Instant::max();
  }
};

FaultInjector::FaultInjector(const Workload& workload, LocalCluster& cluster, LinkProxy& proxy,
                             MachineFaults& machines, BotFleet& fleet)
    : workload_(workload), cluster_(cluster), proxy_(proxy), machines_(machines), fleet_(fleet) {
  const auto start_thread = [this](const Fault& fault, double time_s,
                                   std::optional<double> duration_s) {
    if (time_s > workload_.get_scenario().run.duration_s) return;
    threads_.push_back(std::async(std::launch::async, &FaultInjector::run_injection, this,
                                  std::cref(fault), time_s, duration_s));
  };
  for (const Fault& fault : workload.get_scenario().faults) {
    if (fault.durations_s.empty()) start_thread(fault, fault.at_s, fault.duration_s);
    for (int index = 0; index < std::ssize(fault.durations_s); ++index) {
      start_thread(fault, fault.at_s + index * fault.repeat_period_s, fault.durations_s[index]);
    }
  }
}

FaultInjector::~FaultInjector() { request_stop(); }

bool FaultInjector::is_exit_expected(const ProcessExit& exit) const {
  if (exit.signal_number != 0) return false;
  const std::scoped_lock lock(mutex_);
  if (exit.exit_code == 0) return notified_processes_.contains(exit.id);
  const auto deadline = write_error_deadlines_.find(exit.id);
  return deadline != write_error_deadlines_.end() && Instant::clock::now() < deadline->second;
}

std::vector<InjectedFault> FaultInjector::finish() {
  request_stop();
  for (std::future<void>& thread : threads_) thread.get();
  std::ranges::sort(records_, {}, &InjectedFault::start_time);
  return records_;
}

void FaultInjector::request_stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  stop_condition_.notify_all();
}

bool FaultInjector::sleep_until(Instant time) {
  std::unique_lock lock(mutex_);
  return !stop_condition_.wait_until(lock, time, [this] { return is_stopped_; });
}

void FaultInjector::run_injection(const Fault& fault, double time_s,
                                  std::optional<double> duration_s) {
  if (!sleep_until(workload_.to_instant(time_s) - dial_lead)) return;
  Injection injection{
      .fault = fault,
      .duration_s = duration_s,
      .status_client{cluster_.get_deployment().list_shard_addresses(),
                     cluster_.get_directory().load_credentials(Role::administrator)},
      .random{workload_.get_scenario().seed, "fault:" + fault.name,
              static_cast<std::uint64_t>(time_s * 1'000)},
      .record{.name = fault.name,
              .type = fault.action,
              .exceeds_single_failure = fault.exceeds_single_failure}};
  if (!sleep_until(workload_.to_instant(time_s))) return;
  wait_for_trigger(injection);
  choose_targets(injection);
  InjectedFault& record = injection.record;
  record.start_time = record.end_time = Instant::clock::now();
  if (!record.is_skipped) execute_action(injection);
  const std::scoped_lock lock(mutex_);
  records_.push_back(record);
  for (const ProcessId id : injection.targets) {
    if (cluster_.get_pid(id)) faulted_processes_.erase(faulted_processes_.find(id));
  }
}

// Returns an empty status while no leader answers.
proto::Status FaultInjector::fetch_status(Injection& injection, bool includes_objects) {
  proto::StatusRequest request;
  request.set_includes_objects(includes_objects);
  injection.statuses = injection.status_client.fetch_statuses(request, status_timeout);
  return merge_statuses(injection.statuses).value_or(proto::Status{});
}

void FaultInjector::wait_for_trigger(Injection& injection) {
  const Fault& fault = injection.fault;
  ClusterObservation& observation = injection.observation;
  const Instant deadline = Instant::clock::now() + from_seconds(fault.trigger_timeout_s);
  observation.status = fetch_status(injection, needs_objects(fault, workload_.get_scenario()));
  if (!fault.trigger) return;
  const bool needs_handoff = fault.trigger->kind == TriggerKind::handoff_in_zone;
  while (needs_handoff ? !observation.handoff : !observation.status.is_checkpoint_in_progress()) {
    const Instant poll_time = Instant::clock::now() + (needs_handoff ? trigger_poll_interval : 2ms);
    if (poll_time > deadline || !sleep_until(poll_time)) {
      injection.record.has_trigger_timed_out = true;
      return;
    }
    proto::Status status = fetch_status(injection, needs_objects(fault, workload_.get_scenario()));
    if (needs_handoff) {
      observation.handoff =
          find_handoff(observation.status, status, workload_.get_zones(), fault.trigger->zone);
    }
    observation.status = std::move(status);
  }
}

void FaultInjector::choose_targets(Injection& injection) {
  const Fault& fault = injection.fault;
  ClusterObservation& observation = injection.observation;
  InjectedFault& record = injection.record;
  observation.replica_addresses = cluster_.get_deployment().replica_addresses;
  observation.simulation_node_count = cluster_.get_process_ids(Role::simulation).size();
  observation.gateway_session_counts = fleet_.count_sessions();
  const auto is_replica_in_sync = [&](const std::string& address) {
    return is_in_sync(injection.statuses, address);
  };
  record.is_skipped = fault.requires_replicas_in_sync &&
                      !std::ranges::all_of(observation.replica_addresses, is_replica_in_sync);
  const std::scoped_lock lock(mutex_);
  if (!record.is_skipped && fault.action != FaultAction::add_simulation_nodes) {
    observation.faulted_processes = {faulted_processes_.begin(), faulted_processes_.end()};
    observation.earlier_targets = latest_targets_;
    injection.targets = resolve_targets(fault, workload_, observation, injection.random);
    record.is_skipped = injection.targets.empty();
  }
  for (const ProcessId id : injection.targets) {
    faulted_processes_.insert(id);
    record.targets.push_back(get_identity(id));
    record.includes_log_leader |= std::ranges::count(list_log_leaders(observation), id) > 0;
  }
  latest_targets_[fault.name] = injection.targets;
  print_progress(workload_,
                 fmt::format("fault {}: {}", fault.name, describe_injection(record, fault)));
}

void FaultInjector::execute_action(Injection& injection) {
  const Fault& fault = injection.fault;
  std::optional<double> restart_after_s = fault.restart_after_s;
  switch (fault.action) {
    case FaultAction::kill:
      kill_targets(injection);
      break;
    case FaultAction::pause:
      send_signal(injection, SIGSTOP);
      sleep_until(injection.get_planned_end_time());
      send_signal(injection, SIGCONT);
      injection.record.end_time = Instant::clock::now();
      break;
    case FaultAction::partition:
      partition_targets(injection);
      break;
    case FaultAction::reclaim:
      reclaim_targets(injection);
      break;
    case FaultAction::add_simulation_nodes:
      for (int count = get_added_node_count(fault); count > 0; --count) {
        cluster_.add_process(Role::simulation);
      }
      break;
    case FaultAction::wipe_disk:
      kill_targets(injection);
      for (const ProcessId id : injection.list_replicas()) machines_.wipe_disk(id);
      restart_after_s = restart_after_s.value_or(0);
      break;
    case FaultAction::degrade_network:
      degrade_network(injection);
      break;
    case FaultAction::limit_cpu:
    case FaultAction::steal_cpu:
      limit_cpu(injection);
      break;
    case FaultAction::power_loss:
      cut_power(injection);
      break;
    case FaultAction::delay_disk:
      delay_disks(injection);
      break;
    case FaultAction::fail_disk_writes:
      fail_disk_writes(injection);
      restart_after_s = restart_after_s.value_or(0);
      break;
    case FaultAction::step_wall_clock:
      step_wall_clocks(injection);
      break;
  }
  if (restart_after_s) restart_targets(injection, *restart_after_s);
}

void FaultInjector::send_signal(const Injection& injection, int signal_number) {
  for (const ProcessId id : injection.targets) cluster_.send_signal(id, signal_number);
}

void FaultInjector::kill_targets(const Injection& injection) {
  // kill_process waits for each exit; the targets must stop working at the same moment.
  if (injection.targets.size() > 1) send_signal(injection, SIGSTOP);
  for (const ProcessId id : injection.targets) cluster_.kill_process(id);
}

void FaultInjector::reclaim_targets(Injection& injection) {
  {
    const std::scoped_lock lock(mutex_);
    notified_processes_.insert(injection.targets.begin(), injection.targets.end());
  }
  send_signal(injection, SIGTERM);
  injection.record.notice = from_seconds(injection.fault.notice_s);
  injection.record.end_time += from_seconds(injection.fault.kill_after_s);
  if (sleep_until(injection.record.end_time)) kill_targets(injection);
}

void FaultInjector::partition_targets(Injection& injection) {
  const std::vector<DirectedLink> links =
      list_affected_links(injection.fault, injection.targets, list_server_processes(cluster_));
  proxy_.block_links(links);
  sleep_until(injection.get_planned_end_time());
  proxy_.unblock_links(links);
  injection.record.end_time = Instant::clock::now();
}

void FaultInjector::degrade_network(Injection& injection) {
  const Fault& fault = injection.fault;
  std::vector<DegradedLink*> links;
  for (const DirectedLink link :
       list_affected_links(fault, injection.targets, list_server_processes(cluster_))) {
    links.push_back(&proxy_.get_degraded_link(link));
  }
  for (const ProcessId id : injection.targets) {
    if (id.role != Role::gateway || fault.peers != PartitionPeers::all) continue;
    ClientLinks& clients = fleet_.get_client_links(cluster_.get_address(id));
    if (fault.direction != PartitionDirection::inbound) links.push_back(&clients.downlink);
    if (fault.direction != PartitionDirection::outbound) links.push_back(&clients.uplink);
  }
  for (DegradedLink* link : links) link->add_fault(fault);
  sleep_until(injection.get_planned_end_time());
  for (DegradedLink* link : links) link->remove_fault(fault);
  injection.record.end_time = Instant::clock::now();
}

// Stops the targets for the part of each period that exceeds the quota. For steal_cpu, both parts
// are random.
void FaultInjector::limit_cpu(Injection& injection) {
  const Fault& fault = injection.fault;
  const auto draw_duration = [&](double percent) {
    const double factor =
        fault.action == FaultAction::steal_cpu ? injection.random.draw_interval(1) : 1;
    return from_seconds(factor * fault.period_ms / 1'000 * percent / 100);
  };
  const auto draw_running_period = [&] {
    return fault.stop_ms
               ? from_seconds(injection.random.draw_uniform({0.5, 1.5}) * fault.period_ms / 1'000)
               : draw_duration(fault.quota_percent);
  };
  const Instant end_time = injection.get_planned_end_time();
  for (Instant time = injection.record.start_time + draw_running_period();
       time < end_time && sleep_until(time); time += draw_running_period()) {
    send_signal(injection, SIGSTOP);
    time += fault.stop_ms ? from_seconds(injection.random.draw_uniform(*fault.stop_ms) / 1'000)
                          : draw_duration(100 - fault.quota_percent);
    sleep_until(std::min(time, end_time));
    send_signal(injection, SIGCONT);
  }
  injection.record.end_time = Instant::clock::now();
}

void FaultInjector::cut_power(const Injection& injection) {
  kill_targets(injection);
  for (const ProcessId id : injection.list_replicas()) {
    print_progress(workload_, fmt::format("{} lost {} unsynced writes", get_process_name(id),
                                          machines_.discard_unsynced_changes(id)));
  }
}

void FaultInjector::delay_disks(Injection& injection) {
  const std::int64_t delay_ns = from_seconds(injection.fault.fsync_delay_ms / 1'000).count();
  const std::vector<ProcessId> replicas = injection.list_replicas();
  for (const ProcessId id : replicas) machines_.get_controls(id).sync_delay_ns += delay_ns;
  sleep_until(injection.get_planned_end_time());
  for (const ProcessId id : replicas) machines_.get_controls(id).sync_delay_ns -= delay_ns;
  injection.record.end_time = Instant::clock::now();
}

void FaultInjector::fail_disk_writes(Injection& injection) {
  const std::vector<ProcessId> replicas = injection.list_replicas();
  const Instant end_time = injection.get_planned_end_time();
  set_write_error(injection, injection.fault.error_number);
  for (Instant time = injection.record.start_time + failed_restart_interval;
       sleep_until(std::min(time, end_time)) && time < end_time; time += failed_restart_interval) {
    if (injection.fault.restart_after_s) continue;
    for (const ProcessId id : replicas) cluster_.start_process(id);
  }
  set_write_error(injection, 0);
  injection.record.end_time = Instant::clock::now();
  // A replica that has seen the error may still be exiting.
  for (const ProcessId id : replicas) cluster_.wait_for_exit(id, failed_exit_timeout);
}

void FaultInjector::set_write_error(const Injection& injection, int error_number) {
  const std::scoped_lock lock(mutex_);
  for (const ProcessId id : injection.list_replicas()) {
    write_error_deadlines_[id] =
        error_number != 0 ? Instant::max() : Instant::clock::now() + exit_report_timeout;
    machines_.get_controls(id).write_error_number = error_number;
  }
}

// With a duration, the clocks step back at its end.
void FaultInjector::step_wall_clocks(Injection& injection) {
  const Duration offset = injection.record.wall_clock_offset =
      from_seconds(injection.fault.offset_s);
  for (const ProcessId id : injection.targets) {
    machines_.get_controls(id).wall_clock_offset_ns += offset.count();
  }
  if (!injection.duration_s || !sleep_until(injection.get_planned_end_time())) return;
  for (const ProcessId id : injection.targets) {
    machines_.get_controls(id).wall_clock_offset_ns -= offset.count();
  }
  injection.record.end_time = Instant::clock::now();
}

void FaultInjector::restart_targets(Injection& injection, double delay_s) {
  if (!sleep_until(injection.record.end_time + from_seconds(delay_s))) return;
  injection.record.restart_time = Instant::clock::now();
  for (const ProcessId id : injection.targets) {
    cluster_.start_process(id);
    print_progress(workload_, "restarted " + get_process_name(id));
  }
  if (!injection.list_replicas().empty()) wait_for_rebuild(injection);
}

void FaultInjector::wait_for_rebuild(Injection& injection) {
  while (sleep_until(Instant::clock::now() + rebuild_poll_interval)) {
    const CityStatus statuses = injection.status_client.fetch_statuses({}, status_timeout);
    const auto is_rebuilt = [&](ProcessId id) {
      return id.role != Role::replica || is_in_sync(statuses, cluster_.get_address(id));
    };
    if (!std::ranges::all_of(injection.targets, is_rebuilt)) continue;
    injection.record.rebuilt_time = Instant::clock::now();
    return;
  }
}

}  // namespace nimbara::bench
