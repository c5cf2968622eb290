// Runs some of a run's bots in child processes, if one process may not open the sockets of all. The
// children share the Workload's positions, targets and time 0, so the load is the same.
#pragma once

#include "tools/harness/bot_fleet.h"

namespace nimbara::bench {

class BotProcesses {
 public:
  // Divides the players and the threads of `options`, and forks. Construct it before any other
  // thread starts. The children return their histories through files in `directory`.
  BotProcesses(Workload& workload, const FleetOptions& options,
               const std::filesystem::path& directory);
  ~BotProcesses();

  // Returns the part of the options that this process must run itself.
  [[nodiscard]] const FleetOptions& get_own_options() const { return own_options_; }
  [[nodiscard]] std::vector<pid_t> list_pids() const;

  void start_bots();
  // These two throw std::runtime_error if a child has failed.
  [[nodiscard]] FleetStatus get_status();
  [[nodiscard]] std::vector<ClientHistory> take_histories();  // Requires request_stop.
  void request_stop();

 private:
  enum class Phase : std::uint8_t { waiting, running, stopping };
  struct Control {
    std::atomic<Phase> phase;
    std::atomic<std::size_t> ready_count;
    std::atomic<std::size_t> online_count;
    std::atomic<std::size_t> connection_change_count;
  };
  struct Child {
    pid_t pid = 0;  // 0 after its exit.
    std::size_t bot_count = 0;
    std::filesystem::path history_file;
  };

  static void run_child(Workload& workload, const FleetOptions& options, Control& control,
                        const std::filesystem::path& history_file);

  SharedArray<Control> controls_;  // Parallel to children_.
  std::vector<Child> children_;
  FleetOptions own_options_;
};

}  // namespace nimbara::bench
