#pragma once

#include <ctime>

#include "core/time.h"

namespace nimbara::net {

// Returns how long the thread of `cpu_clock` has run on a CPU, or 0 after that thread has ended.
[[nodiscard]] inline Duration read_cpu_time(clockid_t cpu_clock) {
  timespec time{};
  ::clock_gettime(cpu_clock, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

}  // namespace nimbara::net
