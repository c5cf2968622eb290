// A rate limit whose whole state is one saved world time, so it survives a change of owner.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Returns how long it is until `world_time_us`, which was set at most `max_delay` ahead. After an
// outage of every replica the world clock resumes behind the nodes' clocks; a time that lies too
// far ahead for that reason has passed.
[[nodiscard]] inline Duration get_remaining_delay(const Transaction& transaction,
                                                  std::int64_t world_time_us, Duration max_delay) {
  constexpr Duration max_clock_difference = 1s;
  const std::chrono::microseconds delay{world_time_us - transaction.get_world_time_us()};
  return delay < 0us || delay > max_delay + max_clock_difference ? Duration{} : Duration{delay};
}

// Admits one use per `interval`, and up to burst_count at once. Returns the time to save.
[[nodiscard]] inline std::int64_t consume_rate(const Transaction& transaction,
                                               std::int64_t saved_time_us, Duration interval,
                                               int burst_count) {
  const Duration delay = get_remaining_delay(transaction, saved_time_us, burst_count * interval);
  require(delay <= (burst_count - 1) * interval, proto::RESULT_RATE_LIMITED);
  return transaction.get_world_time_us() + to_microseconds(delay + interval);
}

}  // namespace nimbara::game
