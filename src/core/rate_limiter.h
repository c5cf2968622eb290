// A token bucket.
#pragma once

#include <algorithm>

#include "core/time.h"

namespace nimbara {

class RateLimiter {
 public:
  RateLimiter(double units_per_second, double burst, Instant now)
      : units_per_second_(units_per_second), burst_(burst), balance_(burst), refill_time_(now) {}

  // Returns whether at least one unit is available.
  [[nodiscard]] bool has_capacity(Instant now) {
    balance_ = std::min(burst_, balance_ + to_seconds(now - refill_time_) * units_per_second_);
    refill_time_ = now;
    return balance_ >= 1;
  }
  [[nodiscard]] bool is_full(Instant now) { return has_capacity(now) && balance_ >= burst_; }
  // The balance may become negative.
  void consume_units(double unit_count) { balance_ -= unit_count; }

  [[nodiscard]] bool try_consume_unit(Instant now) {
    if (!has_capacity(now)) return false;
    consume_units(1);
    return true;
  }

 private:
  double units_per_second_;
  double burst_;
  double balance_;
  Instant refill_time_;
};

}  // namespace nimbara
