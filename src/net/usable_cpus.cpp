#include "net/usable_cpus.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace nimbara::net {

std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& root) {
  constexpr std::string_view prefix = "0::/";
  std::filesystem::path group;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (line.starts_with(prefix)) group = line.substr(prefix.size());
  }
  std::optional<std::size_t> cpu_count;
  while (true) {
    // A group without a quota has "max" as its first word.
    std::size_t quota_us = 0;
    std::size_t period_us = 0;
    std::ifstream(root / "sys/fs/cgroup" / group / "cpu.max") >> quota_us >> period_us;
    if (quota_us > 0 && period_us > 0)
      cpu_count = std::min(cpu_count.value_or(SIZE_MAX), (quota_us + period_us - 1) / period_us);
    if (!group.has_relative_path()) return cpu_count;
    group = group.parent_path();
  }
}

std::size_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails only if the machine has more CPUs than cpu_set_t holds.
  const std::size_t cpu_count =
      ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
  return std::min(cpu_count, read_cpu_quota().value_or(SIZE_MAX));
}

}  // namespace nimbara::net
