#include "redial_schedule.h"

#include <algorithm>

namespace nimbara::sdk {
namespace {

constexpr Duration first_delay = 50ms;
constexpr Duration max_delay = 400ms;
constexpr int delay_per_max_jitter = 5;
constexpr std::size_t max_timeout_doubling_count = 2;
constexpr Duration min_timeout = 2s;
constexpr Duration max_timeout = min_timeout * (1 << max_timeout_doubling_count);
constexpr int timeout_per_answer_delay = 4;

}  // namespace

Duration RedialSchedule::get_connect_timeout(std::size_t address_count, Instant now) const {
  const std::size_t pass_count = timeout_count_ / std::max<std::size_t>(2, address_count);
  const Duration delay = now < answer_time_ + 2 * max_timeout
                             ? answer_delay_
                             : min_answer_delay_.value_or(Duration{}) / 2;
  return std::clamp(timeout_per_answer_delay * delay,
                    min_timeout * (1 << std::min(pass_count, max_timeout_doubling_count)),
                    max_timeout);
}

bool RedialSchedule::has_slow_answer() const {
  return timeout_per_answer_delay * answer_delay_ > min_timeout;
}

void RedialSchedule::record_welcome() {
  timeout_count_ = 0;
  restart_backoff();
}

void RedialSchedule::record_dial(Environment& environment) {
  delay_ = attempt_count_++ == 0 ? first_delay : std::min(delay_ * 3 / 2, max_delay);
  const auto max_jitter_ns = static_cast<std::uint64_t>(delay_.count() / delay_per_max_jitter);
  dial_time_ =
      environment.get_time() + delay_ + Duration(environment.draw_random_number() % max_jitter_ns);
}

void RedialSchedule::restart_backoff() {
  attempt_count_ = 0;
  skip_delay();
}

}  // namespace nimbara::sdk
