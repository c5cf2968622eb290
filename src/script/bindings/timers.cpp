#include "script/bindings/timers.h"

#include <algorithm>

#include "script/sandbox/limits.h"

namespace nimbara::script {
namespace {

Duration get_backoff(std::uint32_t previous_error_count) {
  constexpr std::uint32_t max_exponent = 20;
  return std::min(min_retry_delay * (1 << std::min(previous_error_count, max_exponent)),
                  max_retry_delay);
}

}  // namespace

std::optional<Timer> make_next_timer(Timer timer, std::int64_t due_time_us, std::int64_t now_us,
                                     std::optional<std::uint64_t> failed_definition_version) {
  const std::int64_t interval_us = timer.interval_us();
  if (interval_us <= 0 && !failed_definition_version) return std::nullopt;
  const std::int64_t backoff_us =
      failed_definition_version ? to_microseconds(get_backoff(timer.error_count())) : 0;
  std::int64_t time_us = now_us + backoff_us;
  if (interval_us > 0) {
    // A retry that runs before its time replaces the failed repetition. Any other early run follows
    // a regression of the clock, and counts as the repetition that is nearest to now_us.
    if (timer.error_count() == 0 && due_time_us > now_us) {
      time_us = std::max(time_us, timer.is_wall_time() ? now_us + interval_us / 2 : due_time_us);
    }
    // It skips the repetitions that were missed, and keeps its phase.
    time_us += interval_us - (((time_us - due_time_us) % interval_us) + interval_us) % interval_us;
  }
  timer.set_due_time_us(time_us);
  timer.set_max_remaining_us(time_us - now_us);
  timer.set_error_count(failed_definition_version ? timer.error_count() + 1 : 0);
  timer.set_failed_definition_version(failed_definition_version.value_or(0));
  return timer;
}

bool needs_retry(const Timer& timer, std::uint64_t definition_version) {
  return timer.error_count() > 0 && timer.failed_definition_version() < definition_version;
}

}  // namespace nimbara::script
