// Times one run of an action.
#pragma once

#include <algorithm>
#include <optional>

#include "core/process.h"

namespace nimbara::simulation {

class RunTimer {
 public:
  struct Times {
    Duration duration{};
    Duration cost{};  // Without the thread's waits for a CPU, if `is_contended`.
  };

  // Reading the CPU time is a system call, and matters only while other players wait.
  RunTimer(Environment& environment, bool is_contended)
      : environment_(environment),
        start_cpu_time_(is_contended ? std::optional(environment.get_cpu_time()) : std::nullopt),
        start_time_(environment.get_time()) {}

  [[nodiscard]] Times measure_run() const {
    const Duration duration = environment_.get_time() - start_time_;
    if (!start_cpu_time_ || duration < min_preempted_duration) return {duration, duration};
    return {duration, std::min(duration, environment_.get_cpu_time() - *start_cpu_time_)};
  }

 private:
  static constexpr Duration min_preempted_duration = 200us;

  Environment& environment_;
  std::optional<Duration> start_cpu_time_;
  Instant start_time_;
};

}  // namespace nimbara::simulation
