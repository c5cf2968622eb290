#include "tools/harness/operations_load.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "operations/history/database/queries.h"
#include "operations/history/service/configuration.h"
#include "tools/harness/dump_processes.h"
#include "tools/harness/gateway_certificate.h"
#include "tools/harness/resource_sampler.h"

namespace nimbara::bench {
namespace {

constexpr Duration history_timeout = 30s;

Duration to_duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

OperationsLoad::OperationsLoad(const Operations& settings, std::filesystem::path executable,
                               ClusterDirectory directory, std::vector<int> cpus)
    : settings_(settings),
      executable_(std::move(executable)),
      directory_(std::move(directory)),
      cpus_(std::move(cpus)) {
  if (settings_.has_history) start_child(history_, {"console", directory_.get_root()});
}

OperationsLoad::~OperationsLoad() {
  for (const Child* child : {&history_, &backup_}) {
    if (!child->pid) continue;
    ::kill(*child->pid, SIGKILL);
    ::waitpid(*child->pid, nullptr, 0);
  }
}

void OperationsLoad::advance_load(ResourceSample& sample) {
  const auto add_usage = [&](Child& child) {
    collect_exit(child, WNOHANG);
    ResourceSample::ProcessUsage usage{child.identity, child.earlier_cpu_time};
    if (child.pid) {
      usage.cpu_time += read_cpu_time(*child.pid).value_or(Duration{});
      usage.resident_byte_count = read_resident_byte_count(*child.pid);
    }
    sample.processes.push_back(usage);
  };
  if (settings_.has_history) add_usage(history_);
  if (!settings_.backup_interval_s) return;
  add_usage(backup_);
  const Duration interval = from_seconds(*settings_.backup_interval_s);
  if (!next_backup_time_) next_backup_time_ = sample.time + interval / 2;
  if (backup_.pid || sample.time < *next_backup_time_) return;
  *next_backup_time_ += interval;
  const std::filesystem::path file = directory_.get_root() / "latest.backup";
  std::filesystem::remove(file);
  start_child(backup_, {"backup", directory_.get_root(), "--output", file});
}

std::vector<std::string> OperationsLoad::finish_load(std::span<const proto::Status> final_reads) {
  collect_exit(backup_, 0);
  collect_exit(history_, WNOHANG);
  if (history_.pid) check_history(final_reads);
  return failures_;
}

void OperationsLoad::start_child(Child& child, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), executable_);
  child.pid =
      spawner_.spawn_process({std::move(arguments),
                              {{"SSL_CERT_FILE", find_gateway_authority_file(directory_).string()}},
                              cpus_,
                              directory_.get_log_file(child.identity.name)});
}

void OperationsLoad::collect_exit(Child& child, int wait_options) {
  int status = 0;
  rusage usage{};
  if (!child.pid || ::wait4(*child.pid, &status, wait_options, &usage) == 0) return;
  child.pid.reset();
  child.earlier_cpu_time += to_duration(usage.ru_utime) + to_duration(usage.ru_stime);
  if (status != 0 || &child == &history_) {
    failures_.push_back(fmt::format("{} exited with wait status {}:\n{}", child.identity.name,
                                    status,
                                    read_log_tail(directory_.get_log_file(child.identity.name))));
  }
}

void OperationsLoad::check_history(std::span<const proto::Status> final_reads) {
  const history::HistoryReader reader(
      history::get_database_file(history::get_history_directory(directory_.get_root())));
  const auto has_reached = [](const history::ShardProgress& progress, const proto::Status& status) {
    return to_number(progress.log_index) >= status.applied_index();
  };
  const Instant deadline = Instant::clock::now() + history_timeout;
  while (!std::ranges::equal(reader.read_progress(), final_reads, has_reached)) {
    if (Instant::clock::now() > deadline) {
      failures_.push_back(fmt::format("the history is behind the log {} s after the run",
                                      to_seconds(history_timeout)));
      break;
    }
    std::this_thread::sleep_for(100ms);
  }
  if (!reader.read_gaps().empty()) failures_.emplace_back("the history has a gap");
}

}  // namespace nimbara::bench
