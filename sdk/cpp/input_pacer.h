// Spaces out the messages of one kind of input while their effects are late, as Nagle's algorithm
// does. Most of an input's cost to a gateway is its message, so an overloaded one catches up.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/time.h"

namespace nimbara::sdk {

class InputPacer {
 public:
  explicit InputPacer(Duration max_interval) : max_interval_(max_interval) {}

  // Returns the earliest time for the next message.
  [[nodiscard]] Instant get_send_time(Instant now) const {
    const Duration delay =
        sample_sequence_ == 0 ? last_delay_ : std::max(last_delay_, now - sample_time_);
    if (confirmed_sequence_ >= sent_sequence_ || delay < min_late_delay) return now;
    return send_time_ + std::min(delay / 2, max_interval_);
  }

  // `sequence` is the highest of the message.
  void record_send(std::uint64_t sequence, Instant now) {
    sent_sequence_ = sequence;
    send_time_ = now;
    if (sample_sequence_ != 0) return;
    sample_sequence_ = sequence;
    sample_time_ = now;
  }

  void record_confirmation(std::uint64_t sequence, Instant now) {
    confirmed_sequence_ = sequence;
    if (sample_sequence_ == 0 || sequence < sample_sequence_) return;
    sample_sequence_ = 0;
    last_delay_ = now - sample_time_;
  }

 private:
  static constexpr Duration min_late_delay = 500ms;

  Duration max_interval_;
  std::uint64_t sent_sequence_ = 0;
  std::uint64_t confirmed_sequence_ = 0;
  Instant send_time_;
  std::uint64_t sample_sequence_ = 0;  // The sequence of the one input that is timed; 0 if none is.
  Instant sample_time_;
  Duration last_delay_{};
};

}  // namespace nimbara::sdk
