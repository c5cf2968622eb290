// Recognizes the messages that have waited in a stalled connection, without synchronized clocks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/time.h"

namespace nimbara::voice {

// Audio that is later than this, compared with the connection's fastest message, is dropped.
inline constexpr Duration max_extra_delay = 250ms;

class DelayFilter {
 public:
  // Call it for each message of one connection. Returns false for a stale one.
  [[nodiscard]] bool accept_message(std::uint32_t send_time_ms, Instant now) {
    if (previous_) {
      const Duration interval = now - previous_->receive_time;
      const Duration send_interval =
          1ms * static_cast<std::int32_t>(send_time_ms - previous_->send_time_ms);
      extra_delay_ =
          std::clamp<Duration>(extra_delay_ + interval - send_interval - interval / decay_divisor,
                               {}, max_recorded_delay);
    }
    previous_ = {send_time_ms, now};
    return extra_delay_ <= max_extra_delay;
  }

 private:
  // The delay decays by this fraction of the elapsed time, which absorbs the drift of the two
  // clocks and a lasting change of the route.
  static constexpr int decay_divisor = 20;
  static constexpr Duration max_recorded_delay = 60s;

  struct Sample {
    std::uint32_t send_time_ms = 0;
    Instant receive_time;
  };

  std::optional<Sample> previous_;
  Duration extra_delay_{};
};

}  // namespace nimbara::voice
