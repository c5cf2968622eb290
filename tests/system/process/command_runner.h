// Runs commands as child processes that end with the runner.
#pragma once

#include <map>

#include "operations/launcher/process_spawner.h"
#include "tests/support/temporary_directory.h"

namespace nimbara {

struct CommandResult {
  int exit_code = 0;   // -1 after a signal.
  std::string output;  // stdout and stderr.
};

class CommandRunner {
 public:
  CommandRunner() = default;
  ~CommandRunner();
  CommandRunner(const CommandRunner&) = delete;
  CommandRunner& operator=(const CommandRunner&) = delete;

  // The first argument is the executable's path.
  [[nodiscard]] pid_t start_command(const std::vector<std::string>& arguments);
  [[nodiscard]] CommandResult wait_for_exit(pid_t pid);
  // Waits until the output of the running command `pid` contains `text`.
  void wait_for_output(pid_t pid, const std::string& text) const;
  // Starts the nimbara binary with `arguments`.
  [[nodiscard]] pid_t start_nimbara(std::vector<std::string> arguments);
  [[nodiscard]] CommandResult run_nimbara(std::vector<std::string> arguments);

 private:
  TemporaryDirectory output_directory_;
  ProcessSpawner spawner_;
  std::map<pid_t, std::filesystem::path> output_files_;  // The output of the running commands.
  int command_count_ = 0;
};

}  // namespace nimbara
