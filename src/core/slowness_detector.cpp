#include "core/slowness_detector.h"

#include <algorithm>

namespace nimbara {
namespace {

constexpr Duration max_comparison_interval = 250ms;

}  // namespace

void SlownessDetector::compare_delays(Instant now, Duration delay, Duration peer_delay) {
  const Duration interval = std::min(now - comparison_time_.value_or(now), max_comparison_interval);
  comparison_time_ = now;
  const Duration threshold =
      from_seconds(options_.ratio * to_seconds(peer_delay)) + options_.margin;
  has_excess_ = delay > threshold;
  if (is_slow_) {
    recovered_duration_ =
        2 * delay < peer_delay + threshold ? recovered_duration_ + interval : Duration{};
    is_slow_ = recovered_duration_ < options_.recovery_duration;
    return;
  }
  const double excess_fraction =
      std::clamp(to_seconds(delay - threshold) / to_seconds(options_.max_excess), -1.0, 1.0);
  onset_fraction_ += excess_fraction * to_seconds(interval) / to_seconds(options_.onset_duration);
  is_slow_ = onset_fraction_ >= 1;
  if (is_slow_ || onset_fraction_ < 0) onset_fraction_ = 0;
  recovered_duration_ = {};
}

}  // namespace nimbara
