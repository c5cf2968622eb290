// The fraction of a CPU that the calling thread uses, as a moving average.
#pragma once

#include <cmath>
#include <utility>

#include "core/process.h"

namespace nimbara::gateway {

inline constexpr double full_cpu_share = 0.7;  // Above it, a thread has no time for more work.

class CpuShareMeter {
 public:
  void take_sample(Environment& environment, Instant now) {
    constexpr Duration time_constant = 300ms;
    if (now <= sample_time_) return;
    const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
    const Duration cpu_time = environment.get_cpu_time();
    const double share = to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time)) / elapsed_s;
    share_ = std::lerp(share, share_, std::exp(-elapsed_s / to_seconds(time_constant)));
  }
  [[nodiscard]] double get_share() const { return share_; }

 private:
  Instant sample_time_;
  Duration cpu_time_{};
  double share_ = 0;
};

}  // namespace nimbara::gateway
