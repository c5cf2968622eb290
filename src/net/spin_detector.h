// Distinguishes a thread in an endless loop from one with long work.
#pragma once

#include <cstdint>
#include <optional>

#include "core/time.h"

namespace nimbara::net {

// A server's work allocates or frees memory for each object, message and script call. Between two
// of those it uses far less than min_cpu_duration.
class SpinDetector {
 public:
  struct Sample {
    Instant time;
    Duration cpu_time{};
    std::uint64_t heap_byte_count = 0;  // All that the thread has allocated or freed.
  };

  // Returns whether heap_byte_count has been constant for min_duration and for min_cpu_duration.
  [[nodiscard]] bool detect_spin(const Sample& sample) {
    if (!progress_ || progress_->heap_byte_count != sample.heap_byte_count) progress_ = sample;
    return sample.time - progress_->time >= min_duration &&
           sample.cpu_time - progress_->cpu_time >= min_cpu_duration;
  }

 private:
  static constexpr Duration min_duration = 3s;
  static constexpr Duration min_cpu_duration = 500ms;

  std::optional<Sample> progress_;  // The first with the latest heap_byte_count.
};

}  // namespace nimbara::net
