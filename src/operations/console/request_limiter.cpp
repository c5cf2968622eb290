#include "operations/console/request_limiter.h"

#include <fmt/core.h>

#include "operations/console/api_error.h"

namespace nimbara::console {

std::shared_ptr<const void> RequestLimiter::admit_request(const std::string& name, Instant now) {
  constexpr Duration interval = Duration(1s) / max_requests_per_second;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Instant>& end_time = end_times_[name];
  if (!end_time) end_time = std::make_shared<Instant>(now);
  if (end_time.use_count() > max_concurrent_request_count) {
    throw ApiError(ErrorStatus::rate_limited,
                   fmt::format("this token has {} running requests", max_concurrent_request_count));
  }
  if (*end_time >= now + max_request_burst_count * interval) {
    throw ApiError(
        ErrorStatus::rate_limited,
        fmt::format("this token exceeds {} requests per second", max_requests_per_second));
  }
  *end_time = std::max(*end_time, now) + interval;
  return end_time;
}

}  // namespace nimbara::console
