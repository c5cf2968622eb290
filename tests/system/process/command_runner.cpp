#include "tests/system/process/command_runner.h"

#include <sys/wait.h>

#include <csignal>

#include "net/files.h"
#include "tests/system/process/waiting.h"

namespace nimbara {

CommandRunner::~CommandRunner() {
  for (const auto& [pid, output_file] : output_files_) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
}

pid_t CommandRunner::start_command(const std::vector<std::string>& arguments) {
  const auto output_file = output_directory_.get_path() / std::to_string(command_count_++);
  const pid_t pid = spawner_.spawn_process({.arguments = arguments, .log_file = output_file});
  output_files_[pid] = output_file;
  return pid;
}

CommandResult CommandRunner::wait_for_exit(pid_t pid) {
  int status = 0;
  ::waitpid(pid, &status, 0);
  return {WIFEXITED(status) ? WEXITSTATUS(status) : -1,
          net::read_file(output_files_.extract(pid).mapped())};
}

void CommandRunner::wait_for_output(pid_t pid, const std::string& text) const {
  std::string output;
  const auto has_text = [&] {
    output = net::read_file(output_files_.at(pid));
    return output.find(text) != std::string::npos;
  };
  if (poll_condition(wait_timeout, has_text)) return;
  throw std::runtime_error(
      fmt::format("process {} did not print \"{}\", but:\n{}", pid, text, output));
}

pid_t CommandRunner::start_nimbara(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), NIMBARA_EXECUTABLE);
  return start_command(arguments);
}

CommandResult CommandRunner::run_nimbara(std::vector<std::string> arguments) {
  return wait_for_exit(start_nimbara(std::move(arguments)));
}

}  // namespace nimbara
