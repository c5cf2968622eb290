// Runs each role of a cluster directory as a child process of this one.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "operations/launcher/deployment.h"
#include "operations/launcher/process_id.h"

namespace nimbara {

struct ProcessOptions {
  std::vector<std::string> extra_arguments;
  std::map<std::string, std::string> environment;  // Added to that of this process.
  std::vector<int> cpus;                           // CPU affinity; empty means all.
  // The process connects to the value whenever it dials the key, a replica's address.
  std::map<std::string, std::string> dial_overrides;
  std::filesystem::path executable;  // Unless empty, replaces LocalClusterOptions.executable.
};

struct LocalClusterOptions {
  std::filesystem::path executable;  // The nimbara binary; empty means the running executable.
  bool is_archiving = false;         // To ClusterDirectory::get_archive_directory.
  bool runs_console = false;         // As console_process.
  bool runs_login = false;           // As login_process.
  bool runs_backup = false;          // As backup_process.
  bool advertises_gateways = false;  // Also the two gateways of one shard, which need no areas.
  // Called at each start of a process; may be empty.
  std::function<ProcessOptions(ProcessId)> get_process_options;
};

struct ProcessExit {
  ProcessId id;
  int exit_code = 0;      // Meaningful if signal_number is 0.
  int signal_number = 0;  // The signal that ended the process.
};

// Thread-safe. Children receive SIGKILL when this process dies, and no signals from its terminal.
// Methods throw std::runtime_error for an unknown id or a failed start.
class LocalCluster {
 public:
  // Starts nothing. Throws if another LocalCluster is using `directory`.
  explicit LocalCluster(const std::filesystem::path& directory, LocalClusterOptions options = {});
  ~LocalCluster();  // Kills the children that still run.
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;

  [[nodiscard]] const ClusterDirectory& get_directory() const;
  [[nodiscard]] Deployment get_deployment() const;  // Includes added processes.
  [[nodiscard]] std::vector<ProcessId> get_process_ids(Role role) const;
  [[nodiscard]] std::string get_address(ProcessId id) const;  // Empty for a simulation node.
  // Returns the shard whose replicas the process gets on its command line. Simulation nodes are
  // dealt to the shards in turn, and the other roles start at shard 0.
  [[nodiscard]] ShardId get_first_shard(ProcessId id) const;
  // Returns no value unless the process is running or paused.
  [[nodiscard]] std::optional<pid_t> get_pid(ProcessId id) const;

  void start_all();                  // Starts every process that is not running.
  void start_process(ProcessId id);  // Does nothing if it is running.
  void restart_process(ProcessId id);
  // Starts one more process. A replica or a gateway gets a free loopback port, and a replica an
  // empty data directory from which it joins `replica_shard`. cluster.toml does not change.
  ProcessId add_process(Role role, ShardId replica_shard = {});

  void send_signal(ProcessId id, int signal_number);  // Does nothing unless it is running.
  void kill_process(ProcessId id);                    // Sends SIGKILL and waits for the exit.
  // Returns whether the process has exited within `timeout`.
  bool wait_for_exit(ProcessId id, Duration timeout);
  // Returns the exits since the last call, except those by kill_process, restart_process or
  // stop_all.
  [[nodiscard]] std::vector<ProcessExit> take_exits();
  // Stops gateways, kills simulation nodes, then stops replicas. A stop is SIGTERM, and SIGKILL
  // after `timeout_per_role`.
  void stop_all(Duration timeout_per_role = 1500ms);
  // Players are served while the replicas write their checkpoints. Gateways and nodes are killed
  // afterwards, since they have no durable state and no successor. If cluster.toml has none of
  // these replicas any longer, the city continues elsewhere, so both are drained first.
  void stop_for_restart(Duration timeout = 1500ms);

 private:
  struct Child {
    std::string address;
    std::optional<pid_t> pid;
    bool is_exit_expected = false;
  };

  // Returns the child, after collecting its exit status if it has one.
  Child& find_child(ProcessId id) const;
  [[nodiscard]] std::vector<std::string> make_arguments(ProcessId id) const;
  [[nodiscard]] bool has_log_moved() const;
  void signal_expecting_exit(ProcessId id, int signal_number);
  void stop_role(Role role, Duration timeout);

  ClusterDirectory directory_;
  LocalClusterOptions options_;
  bool is_own_program_ = false;  // options_.executable was empty.
  Deployment deployment_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> lock_file_;
  std::unique_ptr<class ProcessSpawner> spawner_;
  mutable std::recursive_mutex mutex_;
  mutable std::map<ProcessId, Child> children_;
  mutable std::vector<ProcessExit> exits_;
};

}  // namespace nimbara
