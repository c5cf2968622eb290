// Limits the rate and the concurrency of each member's requests, so that one can't delay another.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "core/time.h"

namespace nimbara::console {

inline constexpr long max_concurrent_request_count = 32;
inline constexpr int max_requests_per_second = 200;
inline constexpr int max_request_burst_count = 400;

// Thread-safe.
class RequestLimiter {
 public:
  // The request counts as running while the result exists. Throws ApiError past a limit.
  [[nodiscard]] std::shared_ptr<const void> admit_request(const std::string& name, Instant now);

 private:
  std::mutex mutex_;
  // By member: the time at which its requests so far would have ended at the highest rate.
  std::map<std::string, std::shared_ptr<Instant>> end_times_;
};

}  // namespace nimbara::console
