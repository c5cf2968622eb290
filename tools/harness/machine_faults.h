// The disk and the wall clock of each server process, as faults change them.
#pragma once

#include <mutex>

#include "operations/launcher/deployment.h"
#include "operations/launcher/process_id.h"
#include "tools/harness/interposer_control.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Returns the data directories that wipe_disk took from a replica, oldest first. The replica never
// sees them again, but the checker needs their history.
[[nodiscard]] std::vector<std::filesystem::path> list_wiped_directories(
    const ClusterDirectory& directory, std::size_t replica_index);

// Thread-safe.
class MachineFaults {
 public:
  MachineFaults(const Scenario& scenario, ClusterDirectory directory);

  // Returns ProcessOptions::environment; empty unless a fault of the scenario needs the interposer.
  [[nodiscard]] std::map<std::string, std::string> get_environment(ProcessId id);
  // Throws std::runtime_error if the process has not loaded the interposer.
  [[nodiscard]] interposer::Controls& get_controls(ProcessId id);

  // Both require a replica that has exited.
  // Returns the number of discarded writes.
  std::size_t discard_unsynced_changes(ProcessId id);
  void wipe_disk(ProcessId id);

 private:
  [[nodiscard]] InterposerControl& get_control(ProcessId id);

  ClusterDirectory directory_;
  bool has_power_loss_;
  bool has_disk_fault_;
  bool has_clock_fault_;
  std::mutex mutex_;
  std::map<ProcessId, InterposerControl> controls_;
};

}  // namespace nimbara::bench
