// Measures the share of the time in which a process can't get a CPU.
#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"

namespace nimbara {

// It samples at fixed times, and counts those that the process misses without working. Unlike the
// length of its waits, that share barely grows with the process's own load.
class CpuWaitMeter {
 public:
  // Call it in each Process::poll, with LatenessMonitor::get_recent_work. Returns the time of the
  // next sample.
  [[nodiscard]] Instant poll(Instant now, Duration recent_work) {
    sample_time_ = std::max(sample_time_.value_or(now), now - max_pause);
    for (; *sample_time_ <= now; *sample_time_ += sample_interval) {
      const bool is_missed = now - *sample_time_ - recent_work > max_wakeup_delay;
      wait_share_ += ((is_missed ? 1 : 0) - wait_share_) / smoothed_sample_count;
    }
    return *sample_time_;
  }
  [[nodiscard]] double get_wait_share() const { return wait_share_; }

 private:
  // It divides neither a slot nor the usual periods of CPU quotas, so it covers all their phases.
  static constexpr Duration sample_interval = 47ms;
  static constexpr Duration max_wakeup_delay = 3ms;
  static constexpr Duration max_pause = 250ms;  // One pause is no starvation.
  static constexpr int smoothed_sample_count = 16;

  std::optional<Instant> sample_time_;
  double wait_share_ = 0;
};

}  // namespace nimbara
