// Tells a process that waits for a CPU from one with long work. See
// docs/operations/slow-machines.md.
#pragma once

#include <algorithm>

#include "core/backoff.h"

namespace nimbara {

// A peer with a higher LatenessMonitor::get_lateness is no replacement for a starved process.
inline constexpr Duration max_successor_lateness = 20ms;

// Spaces out replacements, because the role's own work may be what exhausts a machine's CPUs.
[[nodiscard]] inline Backoff make_starvation_backoff() { return {2s, 10min, 20s}; }

// A leaky bucket of the waits in one process's busy notices. It runs at their receiver, because a
// starved process polls too rarely to measure its lateness or to act on it.
class StarvationDetector {
 public:
  void record_cpu_wait(Instant now, Duration cpu_wait) {
    level_ = std::min(get_level(now) + std::min(cpu_wait, max_notice_wait), max_level);
    notice_time_ = now;
  }

  [[nodiscard]] bool is_starved(Instant now) const { return get_level(now) >= starved_level; }
  [[nodiscard]] bool has_recent_wait(Instant now) const { return get_level(now) > Duration{}; }

 private:
  static constexpr int leak_divisor = 4;  // A process may wait for a quarter of the time.
  static constexpr Duration max_notice_wait = 250ms;  // One pause is no starvation.
  static constexpr Duration starved_level = 750ms;
  static constexpr Duration max_level = 1s;

  [[nodiscard]] Duration get_level(Instant now) const {
    return std::max(level_ - (now - notice_time_) / leak_divisor, Duration{});
  }

  Duration level_{};  // At notice_time_.
  Instant notice_time_;
};

}  // namespace nimbara
