// Decides whether one machine is slower than its peers, with hysteresis.
#pragma once

#include <optional>

#include "core/time.h"

namespace nimbara {

struct SlownessOptions {
  // The excess is `delay - (ratio * peer_delay + margin)`, limited to max_excess.
  double ratio = 1.5;
  Duration margin = 4ms;
  Duration max_excess = 8ms;
  // How long max_excess must last. An excess of half as much must last twice as long.
  Duration onset_duration = 600ms;
  // How long the delay must stay nearer to peer_delay than to the threshold.
  Duration recovery_duration = 2s;
};

class SlownessDetector {
 public:
  SlownessDetector() = default;
  explicit SlownessDetector(const SlownessOptions& options) : options_(options) {}

  // Call it at least every 250 ms. A longer interval is a pause of the caller, and counts as 250
  // ms.
  void compare_delays(Instant now, Duration delay, Duration peer_delay);
  [[nodiscard]] bool is_slow() const { return is_slow_; }
  // Was above the threshold in the last comparison.
  [[nodiscard]] bool has_excess() const { return has_excess_; }
  [[nodiscard]] bool should_move_work() const { return is_slow_ && has_excess_; }

 private:
  SlownessOptions options_;
  std::optional<Instant> comparison_time_;
  double onset_fraction_ = 0;  // The integral of the excess (CUSUM); 1 makes the machine slow.
  Duration recovered_duration_{};
  bool has_excess_ = false;
  bool is_slow_ = false;
};

}  // namespace nimbara
