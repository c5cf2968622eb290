#include "monitoring/cpu_ticks.h"

#include <sched.h>

#include <array>
#include <fstream>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

namespace nimbara {

CpuTicks read_cpu_ticks() {
  cpu_set_t cpus{};
  ::sched_getaffinity(0, sizeof cpus, &cpus);
  CpuTicks ticks;
  std::ifstream file("/proc/stat");
  constexpr std::string_view prefix = "cpu";
  for (std::string line; std::getline(file, line) && line.starts_with(prefix);) {
    if (line[prefix.size()] == ' ') continue;  // The sum of all CPUs.
    std::istringstream fields(line.substr(prefix.size()));
    int cpu = 0;
    std::array<std::uint64_t, 8> counts{};  // From user to steal.
    fields >> cpu;
    for (std::uint64_t& count : counts) fields >> count;
    if (!CPU_ISSET(cpu, &cpus)) continue;
    ticks.stolen_count += counts.back();
    ticks.idle_count += counts[3] + counts[4];  // Idle, and waiting for I/O.
    ticks.total_count += std::reduce(counts.begin(), counts.end());
  }
  return ticks;
}

// The counts fall if the affinity mask has shrunk.
double StealMeter::measure_stolen_share() {
  const CpuTicks previous = std::exchange(ticks_, read_cpu_ticks());
  if (ticks_.total_count <= previous.total_count || ticks_.stolen_count < previous.stolen_count)
    return 0;
  return static_cast<double>(ticks_.stolen_count - previous.stolen_count) /
         static_cast<double>(ticks_.total_count - previous.total_count);
}

}  // namespace nimbara
