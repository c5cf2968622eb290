#include "tools/harness/bot_processes.h"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <utility>

#include "tools/harness/progress.h"

namespace nimbara::bench {
namespace {

constexpr Duration control_interval = 50ms;
// The active and the standby connection, and that to an advised gateway.
constexpr std::size_t descriptors_per_bot = 3;
constexpr std::size_t max_reserved_descriptor_count = 512;

// The harness changes degraded links and publishes the partition map only in its own process.
bool needs_one_process(const Scenario& scenario) {
  return has_fault_action(scenario, FaultAction::degrade_network) ||
         std::ranges::count(scenario.movement_phases, MovementPattern::oscillate_at_boundary,
                            &MovementPhase::pattern) > 0;
}

std::size_t count_children(const Scenario& scenario, std::size_t bot_count) {
  rlimit limit{};
  if (needs_one_process(scenario) || ::getrlimit(RLIMIT_NOFILE, &limit) != 0) return 0;
  const std::size_t reserved_count =
      std::min<std::size_t>(limit.rlim_max / 4, max_reserved_descriptor_count);
  const std::size_t bots_per_process = (limit.rlim_max - reserved_count) / descriptors_per_bot;
  return bot_count <= bots_per_process ? 0 : (bot_count - 1) / bots_per_process;
}

// Every thread gets equally many bots. The operators need the positions of NPCs, which the harness
// publishes only in its own process.
std::vector<FleetOptions> divide_fleet(const Workload& workload, const FleetOptions& options,
                                       std::size_t process_count) {
  if (process_count == 1) return {options};
  FleetOptions empty_part = options;
  empty_part.player_indexes.clear();
  empty_part.thread_cpus.clear();
  std::vector<FleetOptions> parts(process_count, empty_part);
  const std::size_t thread_count = std::max(options.thread_cpus.size(), process_count);
  for (std::size_t index = 0; index < thread_count; ++index) {
    parts[index % process_count].thread_cpus.push_back(
        options.thread_cpus[index % options.thread_cpus.size()]);
  }
  for (const std::size_t index : options.player_indexes) {
    const bool is_operator = workload.get_world().players[index].is_operator();
    parts[is_operator ? 0 : index % thread_count % process_count].player_indexes.push_back(index);
  }
  return parts;
}

// The child dies with the calling thread, and runs none of this process's destructors.
pid_t fork_child(const std::function<void()>& run_child) {
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot fork a bot process");
  if (pid > 0) return pid;
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid) ::_exit(EXIT_FAILURE);
  try {
    run_child();
  } catch (const std::exception& error) {
    print_progress("error", error.what());
    ::_exit(EXIT_FAILURE);
  }
  ::_exit(EXIT_SUCCESS);
}

[[noreturn]] void throw_exit_error(int status) {
  throw std::runtime_error(
      WIFSIGNALED(status) ? fmt::format("a bot process ended by signal {}", WTERMSIG(status))
                          : fmt::format("a bot process exited with code {}", WEXITSTATUS(status)));
}

}  // namespace

BotProcesses::BotProcesses(Workload& workload, const FleetOptions& options,
                           const std::filesystem::path& directory)
    : controls_(count_children(workload.get_scenario(), options.player_indexes.size())) {
  const std::vector<FleetOptions> parts = divide_fleet(workload, options, controls_.size() + 1);
  own_options_ = parts.front();
  for (std::size_t index = 0; index < controls_.size(); ++index) {
    const FleetOptions& part = parts[index + 1];
    const std::filesystem::path file = directory / fmt::format("bots-{}.history", index);
    children_.push_back({fork_child([&] { run_child(workload, part, controls_[index], file); }),
                         part.player_indexes.size(), file});
  }
}

BotProcesses::~BotProcesses() {
  for (const pid_t pid : list_pids()) {
    if (::kill(pid, SIGKILL) == 0) ::waitpid(pid, nullptr, 0);
  }
}

std::vector<pid_t> BotProcesses::list_pids() const {
  std::vector<pid_t> pids;
  for (const Child& child : children_) {
    if (child.pid != 0) pids.push_back(child.pid);
  }
  return pids;
}

void BotProcesses::start_bots() {
  for (Control& control : controls_) control.phase = Phase::running;
}

void BotProcesses::request_stop() {
  for (Control& control : controls_) control.phase = Phase::stopping;
}

FleetStatus BotProcesses::get_status() {
  FleetStatus status;
  for (std::size_t index = 0; index < children_.size(); ++index) {
    Child& child = children_[index];
    if (int exit_status = 0; ::waitpid(child.pid, &exit_status, WNOHANG) > 0) {
      child.pid = 0;
      throw_exit_error(exit_status);
    }
    const Control& control = controls_[index];
    status = status + FleetStatus{child.bot_count, control.ready_count, control.online_count,
                                  control.connection_change_count};
  }
  return status;
}

std::vector<ClientHistory> BotProcesses::take_histories() {
  std::vector<ClientHistory> histories;
  for (Child& child : children_) {
    int status = 0;
    while (::waitpid(child.pid, &status, 0) < 0 && errno == EINTR) {
    }
    child.pid = 0;
    if (status != 0) throw_exit_error(status);
    History history = load_history(child.history_file);
    std::filesystem::remove(child.history_file);
    std::ranges::move(history.clients, std::back_inserter(histories));
  }
  return histories;
}

void BotProcesses::run_child(Workload& workload, const FleetOptions& options, Control& control,
                             const std::filesystem::path& history_file) {
  while (control.phase == Phase::waiting) std::this_thread::sleep_for(control_interval);
  BotFleet fleet(workload, options);
  while (control.phase == Phase::running) {
    const FleetStatus status = fleet.get_status();
    control.ready_count = status.ready_count;
    control.online_count = status.online_count;
    control.connection_change_count = status.connection_change_count;
    std::this_thread::sleep_for(control_interval);
  }
  fleet.stop_bots();
  save_history({.clients = fleet.take_histories()}, history_file);
}

}  // namespace nimbara::bench
