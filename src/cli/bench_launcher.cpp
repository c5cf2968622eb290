#include "cli/bench_launcher.h"

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "core/time.h"

namespace nimbara::cli {
namespace {

constexpr Duration stop_timeout = 3s;
constexpr Duration stop_poll_interval = 10ms;

// Unlike `canonical`, this also works after an upgrade has replaced the file.
std::filesystem::path get_own_executable() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

}  // namespace

std::filesystem::path find_bench_executable() {
  std::filesystem::path path = get_own_executable().replace_filename("nimbara-bench");
  if (std::filesystem::exists(path)) return path;
  throw std::runtime_error(
      fmt::format("{} does not exist; `bench`, `rehearse` and `up --bots` need it beside nimbara, "
                  "from the same "
                  "build or package",
                  path.string()));
}

void execute_bench_command(const std::string& name, const std::vector<std::string>& arguments) {
  std::vector<std::string> words{find_bench_executable(), "--executable", get_own_executable(),
                                 name};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<char*> pointers(words.size() + 1);
  for (std::size_t index = 0; index < words.size(); ++index) pointers[index] = words[index].data();
  ::execv(pointers.front(), pointers.data());
  throw std::system_error(errno, std::generic_category(), "cannot start " + words.front());
}

BotProcess::BotProcess(const std::filesystem::path& cluster_directory, std::size_t bot_count,
                       const std::filesystem::path& log_file)
    : pid_(spawner_.spawn_process({.arguments = {find_bench_executable(), "demo-bots",
                                                 std::filesystem::absolute(cluster_directory),
                                                 "--count", std::to_string(bot_count)},
                                   .log_file = log_file})) {}

BotProcess::~BotProcess() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGTERM);
  const Instant deadline = Instant::clock::now() + stop_timeout;
  while (!take_exit()) {
    if (Instant::clock::now() >= deadline) ::kill(pid_, SIGKILL);
    std::this_thread::sleep_for(stop_poll_interval);
  }
}

bool BotProcess::take_exit() {
  if (pid_ == 0 || ::waitpid(pid_, nullptr, WNOHANG) == 0) return false;
  pid_ = 0;
  return true;
}

}  // namespace nimbara::cli
