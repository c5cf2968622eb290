// Streams the history of each replica from `nimbara dump`, without a copy on disk.
#pragma once

#include <deque>

#include "operations/launcher/deployment.h"
#include "operations/launcher/process_spawner.h"
#include "tools/checker/evidence/dump_stream.h"

namespace nimbara::bench {

// Returns the last lines of a process's log, for an error message.
[[nodiscard]] std::string read_log_tail(const std::filesystem::path& log_file);

class DumpProcesses {
 public:
  DumpProcesses(std::filesystem::path executable, ClusterDirectory directory);
  ~DumpProcesses();  // Kills the processes that still run.
  DumpProcesses(const DumpProcesses&) = delete;
  DumpProcesses& operator=(const DumpProcesses&) = delete;

  // Returns the history of all disks that the replica had.
  // The stream must not outlive this object. It throws std::runtime_error if the process fails.
  [[nodiscard]] DumpStream start_dump(std::size_t replica_index);

 private:
  struct Child {
    pid_t pid = 0;  // 0 after its exit was collected.
    std::filesystem::path pipe;
    std::filesystem::path log_file;
  };

  [[nodiscard]] DumpStream start_process(const std::filesystem::path& data_directory,
                                         std::size_t replica_index);
  static void check_exit(Child& child);

  std::filesystem::path executable_;
  ClusterDirectory directory_;
  ProcessSpawner spawner_;
  std::deque<Child> children_;
};

}  // namespace nimbara::bench
