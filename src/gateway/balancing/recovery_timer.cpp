#include "gateway/balancing/recovery_timer.h"

#include <algorithm>

namespace nimbara::gateway {
namespace {

constexpr Duration min_duration = 10s;
constexpr Duration max_duration = 10min;
constexpr Duration backoff_reset_interval = 60s;
constexpr Duration min_fault_free_duration = 3s;

}  // namespace

void RecoveryTimer::record_sessions(std::uint32_t session_count, bool is_slow, Instant now) {
  peak_session_count_ = std::max(is_slow ? peak_session_count_ : 0, session_count);
  has_lost_clients_ &= is_slow;
  if (has_lost_clients_ || 4 * session_count >= 3 * peak_session_count_) return;
  has_lost_clients_ = true;
  if (is_recovering(now)) return;
  const bool is_repetition = end_time_ && now < *end_time_ + backoff_reset_interval;
  duration_ = is_repetition ? std::min(2 * duration_, max_duration) : min_duration;
  start_time_ = now;
  end_time_ = now + duration_;
}

void RecoveryTimer::record_fault(Instant now) {
  if (!end_time_ || now >= std::min(*end_time_, start_time_ + max_duration)) return;
  end_time_ = std::max(*end_time_, now + min_fault_free_duration);
}

}  // namespace nimbara::gateway
