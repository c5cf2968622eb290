// The kernel's account of the time of a process's CPUs.
#pragma once

#include <cstdint>

namespace nimbara {

struct CpuTicks {
  std::uint64_t stolen_count = 0;
  std::uint64_t idle_count = 0;
  std::uint64_t total_count = 0;
};

// Sums over the CPUs on which this thread may run.
[[nodiscard]] CpuTicks read_cpu_ticks();

// Measures the share of that time which the hypervisor withholds.
class StealMeter {
 public:
  // Returns the share since the previous call.
  [[nodiscard]] double measure_stolen_share();

 private:
  CpuTicks ticks_ = read_cpu_ticks();
};

}  // namespace nimbara
