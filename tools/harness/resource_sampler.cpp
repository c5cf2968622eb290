#include "tools/harness/resource_sampler.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

namespace nimbara::bench {
namespace {

// A file that the replica removes during the scan is not counted.
std::uint64_t sum_file_sizes(const std::filesystem::path& directory) {
  std::uint64_t byte_count = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code size_error;
    const std::uint64_t file_byte_count = entry->file_size(size_error);
    if (!size_error) byte_count += file_byte_count;
  }
  return byte_count;
}

}  // namespace

std::optional<Duration> read_cpu_time(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::uint64_t read_resident_byte_count(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/statm", pid));
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  file >> total_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

std::vector<ProcessId> list_server_processes(const LocalCluster& cluster) {
  std::vector<ProcessId> ids;
  for (const Role role : {Role::replica, Role::simulation, Role::gateway}) {
    std::ranges::copy(cluster.get_process_ids(role), std::back_inserter(ids));
  }
  return ids;
}

ResourceSample ResourceSampler::take_sample() {
  ResourceSample sample{.time = Instant::clock::now()};
  for (const ProcessId id : list_server_processes(cluster_)) {
    CpuAccount& account = accounts_[id];
    std::uint64_t resident_byte_count = 0;
    if (const std::optional<pid_t> pid = cluster_.get_pid(id)) {
      if (*pid != account.pid) account = {*pid, account.earlier_time + account.current_time};
      account.current_time = read_cpu_time(*pid).value_or(account.current_time);
      resident_byte_count = read_resident_byte_count(*pid);
    }
    const std::uint64_t data_byte_count =
        id.role == Role::replica
            ? sum_file_sizes(cluster_.get_directory().get_data_directory(id.index))
            : 0;
    sample.processes.push_back({get_identity(id), account.earlier_time + account.current_time,
                                resident_byte_count, data_byte_count});
  }
  return sample;
}

}  // namespace nimbara::bench
