// Starts nimbara-bench, the executable beside this one that has the bots and the checker.
#pragma once

#include "operations/launcher/process_spawner.h"

namespace nimbara::cli {

// Throws std::runtime_error if nimbara-bench is absent.
[[nodiscard]] std::filesystem::path find_bench_executable();

// Replaces this process with the subcommand `name` of nimbara-bench.
[[noreturn]] void execute_bench_command(const std::string& name,
                                        const std::vector<std::string>& arguments);

// The demo players of `up --bots`.
class BotProcess {
 public:
  BotProcess(const std::filesystem::path& cluster_directory, std::size_t bot_count,
             const std::filesystem::path& log_file);
  // Lets the bots log out.
  ~BotProcess();

  // Returns true once, after the process has ended by itself.
  [[nodiscard]] bool take_exit();

 private:
  ProcessSpawner spawner_;
  pid_t pid_;  // 0 after the exit.
};

}  // namespace nimbara::cli
