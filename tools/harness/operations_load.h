// Runs the history service and periodic backups next to a scenario.
#pragma once

#include "operations/launcher/deployment.h"
#include "operations/launcher/process_spawner.h"
#include "tools/history/history.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

class OperationsLoad {
 public:
  // Starts the history service, if `settings` has it.
  OperationsLoad(const Operations& settings, std::filesystem::path executable,
                 ClusterDirectory directory, std::vector<int> cpus);
  ~OperationsLoad();
  OperationsLoad(const OperationsLoad&) = delete;
  OperationsLoad& operator=(const OperationsLoad&) = delete;

  // Starts a backup if one is due, and adds the usage of both processes to `sample`.
  void advance_load(ResourceSample& sample);
  // Waits for a running backup, and for the history to reach the shards' `final_reads`. Returns the
  // failures of the whole run.
  [[nodiscard]] std::vector<std::string> finish_load(std::span<const proto::Status> final_reads);

 private:
  struct Child {
    ProcessIdentity identity;
    std::optional<pid_t> pid;
    Duration earlier_cpu_time{};  // The CPU time of the processes before `pid`.
  };

  void start_child(Child& child, std::vector<std::string> arguments);
  void collect_exit(Child& child, int wait_options);
  void check_history(std::span<const proto::Status> final_reads);

  Operations settings_;
  std::filesystem::path executable_;
  ClusterDirectory directory_;
  std::vector<int> cpus_;
  ProcessSpawner spawner_;
  Child history_{{Role::administrator, 0, history_process_name}};
  Child backup_{{Role::administrator, 1, backup_process_name}};
  std::optional<Instant> next_backup_time_;
  std::vector<std::string> failures_;
};

}  // namespace nimbara::bench
