#include "tools/harness/machine_faults.h"

#include <fmt/core.h>

namespace nimbara::bench {
namespace {

namespace fs = std::filesystem;

fs::path get_state_directory(const ClusterDirectory& directory, ProcessId id) {
  return fs::absolute(directory.get_root()) / "faults" / get_process_name(id);
}

fs::path get_wiped_directory(const ClusterDirectory& directory, std::size_t replica_index,
                             std::size_t wipe_index) {
  return get_state_directory(directory, {Role::replica, replica_index}) /
         fmt::format("wiped-{}", wipe_index);
}

}  // namespace

std::vector<fs::path> list_wiped_directories(const ClusterDirectory& directory,
                                             std::size_t replica_index) {
  std::vector<fs::path> paths;
  while (fs::exists(get_wiped_directory(directory, replica_index, paths.size()))) {
    paths.push_back(get_wiped_directory(directory, replica_index, paths.size()));
  }
  return paths;
}

MachineFaults::MachineFaults(const Scenario& scenario, ClusterDirectory directory)
    : directory_(std::move(directory)),
      has_power_loss_(has_fault_action(scenario, FaultAction::power_loss)),
      has_disk_fault_(has_power_loss_ || has_fault_action(scenario, FaultAction::delay_disk) ||
                      has_fault_action(scenario, FaultAction::fail_disk_writes)),
      has_clock_fault_(has_fault_action(scenario, FaultAction::step_wall_clock)) {}

std::map<std::string, std::string> MachineFaults::get_environment(ProcessId id) {
  if (!has_clock_fault_ && !(has_disk_fault_ && id.role == Role::replica)) return {};
  return get_control(id).get_environment();
}

interposer::Controls& MachineFaults::get_controls(ProcessId id) {
  interposer::Controls& controls = get_control(id).get_controls();
  if (!controls.is_loaded) {
    throw std::runtime_error(
        fmt::format("{} has not loaded the interposer through LD_PRELOAD", get_process_name(id)));
  }
  return controls;
}

std::size_t MachineFaults::discard_unsynced_changes(ProcessId id) {
  std::ignore = get_controls(id);
  return get_control(id).discard_unsynced_changes();
}

void MachineFaults::wipe_disk(ProcessId id) {
  get_control(id).clear_journal();
  const fs::path data_directory = directory_.get_data_directory(id.index);
  if (!fs::exists(data_directory)) return;
  const std::size_t wipe_index = list_wiped_directories(directory_, id.index).size();
  fs::rename(data_directory, get_wiped_directory(directory_, id.index, wipe_index));
}

InterposerControl& MachineFaults::get_control(ProcessId id) {
  const std::scoped_lock lock(mutex_);
  const bool is_journaled = has_power_loss_ && id.role == Role::replica;
  return controls_
      .try_emplace(id, get_state_directory(directory_, id),
                   is_journaled ? fs::absolute(directory_.get_data_directory(id.index)) : "")
      .first->second;
}

}  // namespace nimbara::bench
