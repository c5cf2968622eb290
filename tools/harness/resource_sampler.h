// Samples the CPU time, memory and disk use of the server processes, as the kernel reports them.
#pragma once

#include <map>

#include "operations/launcher/local_cluster.h"
#include "tools/history/history.h"

namespace nimbara::bench {

[[nodiscard]] inline ProcessIdentity get_identity(ProcessId id) {
  return {id.role, static_cast<std::uint32_t>(id.index), get_process_name(id)};
}

[[nodiscard]] std::vector<ProcessId> list_server_processes(const LocalCluster& cluster);

// After the exit of the process these return no value and 0.
[[nodiscard]] std::optional<Duration> read_cpu_time(pid_t pid);
[[nodiscard]] std::uint64_t read_resident_byte_count(pid_t pid);

class ResourceSampler {
 public:
  explicit ResourceSampler(const LocalCluster& cluster) : cluster_(cluster) {}

  // The CPU time that a process uses between its last sample and its exit is not counted.
  [[nodiscard]] ResourceSample take_sample();

 private:
  struct CpuAccount {
    pid_t pid = 0;
    Duration earlier_time{};  // The CPU time of the incarnations before `pid`.
    Duration current_time{};
  };

  const LocalCluster& cluster_;
  std::map<ProcessId, CpuAccount> accounts_;
};

}  // namespace nimbara::bench
