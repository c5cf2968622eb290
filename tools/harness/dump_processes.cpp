#include "tools/harness/dump_processes.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <utility>

#include "tools/harness/interruption.h"
#include "tools/harness/machine_faults.h"

namespace nimbara::bench {
namespace {

bool has_segment(const std::filesystem::path& data_directory) {
  std::error_code ignored_error;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(data_directory, ignored_error),
      [](const auto& entry) { return entry.path().extension() == ".segment"; });
}

}  // namespace

std::string read_log_tail(const std::filesystem::path& log_file) {
  constexpr std::size_t line_count = 5;
  std::ifstream file(log_file);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > line_count) lines.pop_front();
  }
  return fmt::format("  {}", fmt::join(lines, "\n  "));
}

DumpProcesses::DumpProcesses(std::filesystem::path executable, ClusterDirectory directory)
    : executable_(std::move(executable)), directory_(std::move(directory)) {}

DumpProcesses::~DumpProcesses() {
  for (const Child& child : children_) {
    if (child.pid != 0 && ::kill(child.pid, SIGKILL) == 0) ::waitpid(child.pid, nullptr, 0);
    std::error_code ignored_error;
    std::filesystem::remove(child.pipe, ignored_error);
  }
}

DumpStream DumpProcesses::start_dump(std::size_t replica_index) {
  std::vector<std::filesystem::path> data_directories =
      list_wiped_directories(directory_, replica_index);
  data_directories.push_back(directory_.get_data_directory(replica_index));
  DumpStream history = make_dump_stream({});
  for (const std::filesystem::path& data_directory : data_directories) {
    // The run may have ended before a wiped replica restarted, or before it created its log.
    if (!has_segment(data_directory)) continue;
    history = concatenate_dumps(std::move(history), start_process(data_directory, replica_index));
  }
  return history;
}

DumpStream DumpProcesses::start_process(const std::filesystem::path& data_directory,
                                        std::size_t replica_index) {
  const std::string name = fmt::format("dump-{}", children_.size());
  Child& child = children_.emplace_back(Child{.pipe = directory_.get_root() / (name + ".pipe"),
                                              .log_file = directory_.get_log_file(name)});
  if (::mkfifo(child.pipe.c_str(), S_IRUSR | S_IWUSR) != 0) {
    throw std::system_error(errno, std::generic_category(), "mkfifo " + child.pipe.string());
  }
  // The shell only separates standard output from the log; every path stays one argument.
  child.pid = spawner_.spawn_process(
      {.arguments = {"/bin/sh", "-c", R"(exec "$@" > "$0")", child.pipe, executable_, "dump",
                     data_directory, "--archive-directory",
                     directory_.get_archive_directory(replica_index), "--format", "binary"},
       .log_file = child.log_file});
  return [&child, read_entry = open_dump_file(child.pipe)] {
    throw_if_interrupted();
    std::optional<proto::DumpEntry> entry = read_entry();
    if (!entry && child.pid != 0) check_exit(child);
    return entry;
  };
}

void DumpProcesses::check_exit(Child& child) {
  int status = 0;
  if (::waitpid(std::exchange(child.pid, 0), &status, 0) > 0 && status == 0) return;
  throw std::runtime_error("nimbara dump failed:\n" + read_log_tail(child.log_file));
}

}  // namespace nimbara::bench
