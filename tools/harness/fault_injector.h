// Injects a scenario's faults into a local cluster, each on a thread of its own.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "operations/launcher/local_cluster.h"
#include "tools/harness/bot_fleet.h"
#include "tools/harness/link_proxy.h"
#include "tools/harness/machine_faults.h"
#include "tools/harness/target_resolver.h"

namespace nimbara::bench {

class FaultInjector {
 public:
  // Requires Workload::start_load.
  FaultInjector(const Workload& workload, LocalCluster& cluster, LinkProxy& proxy,
                MachineFaults& machines, BotFleet& fleet);
  ~FaultInjector();

  // Returns whether `exit` is the specified response to a reclaim notice or to a failed write.
  [[nodiscard]] bool is_exit_expected(const ProcessExit& exit) const;
  // Resumes paused processes, cancels pending steps, and returns the injections in start order.
  // Rethrows an exception of an injection.
  [[nodiscard]] std::vector<InjectedFault> finish();

 private:
  struct Injection;

  void request_stop();
  // Returns false if the injector was stopped before `time`.
  bool sleep_until(Instant time);
  void run_injection(const Fault& fault, double time_s, std::optional<double> duration_s);
  [[nodiscard]] proto::Status fetch_status(Injection& injection, bool includes_objects);
  void wait_for_trigger(Injection& injection);
  void choose_targets(Injection& injection);
  void execute_action(Injection& injection);
  void send_signal(const Injection& injection, int signal_number);
  void kill_targets(const Injection& injection);
  void reclaim_targets(Injection& injection);
  void partition_targets(Injection& injection);
  void degrade_network(Injection& injection);
  void limit_cpu(Injection& injection);
  void cut_power(const Injection& injection);
  void delay_disks(Injection& injection);
  void fail_disk_writes(Injection& injection);
  void set_write_error(const Injection& injection, int error_number);
  void step_wall_clocks(Injection& injection);
  void restart_targets(Injection& injection, double delay_s);
  void wait_for_rebuild(Injection& injection);

  const Workload& workload_;
  LocalCluster& cluster_;
  LinkProxy& proxy_;
  MachineFaults& machines_;
  BotFleet& fleet_;

  mutable std::mutex mutex_;  // Guards the members up to threads_.
  std::condition_variable stop_condition_;
  bool is_stopped_ = false;
  std::multiset<ProcessId> faulted_processes_;
  std::set<ProcessId> notified_processes_;
  std::map<ProcessId, Instant> write_error_deadlines_;  // Until when an error exit is expected.
  std::map<std::string, std::vector<ProcessId>> latest_targets_;
  std::vector<InjectedFault> records_;
  std::vector<std::future<void>> threads_;
};

}  // namespace nimbara::bench
