// How many CPUs this process may keep busy.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

namespace nimbara::net {

// Returns the lowest `cpu.max` of this process's cgroup (version 2) and its ancestors, rounded up
// to whole CPUs. `root` is that of the file system.
[[nodiscard]] std::optional<std::size_t> read_cpu_quota(const std::filesystem::path& root = "/");
// Returns the number of CPUs in the affinity mask, or the quota if that is lower.
[[nodiscard]] std::size_t count_usable_cpus();

}  // namespace nimbara::net
