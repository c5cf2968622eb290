// The rate limits of each account's actions. They outlast a session, so a reconnection gains
// nothing.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "core/rate_limiter.h"
#include "gateway/connection/gateway_options.h"

namespace nimbara::gateway {

// Also the burst, so the backlog of an outage is admitted whole if the client kept the rate.
inline constexpr double max_pending_action_count = 1'024;

struct ActionQuota {
  ActionQuota(const RateLimiter& actions, const RateLimiter& refusals)
      : action_limiter(actions), refusal_limiter(refusals) {}

  RateLimiter action_limiter;
  RateLimiter refusal_limiter;
  std::mutex mutex;  // Two sessions of the account may be on different threads.
};

// Thread-safe.
class ActionQuotaTable {
 public:
  [[nodiscard]] std::shared_ptr<ActionQuota> acquire_quota(const std::string& account,
                                                           bool is_privileged,
                                                           const GatewayLimits& limits,
                                                           Instant now);

 private:
  std::mutex mutex_;
  // By account and privilege.
  std::map<std::pair<std::string, bool>, std::shared_ptr<ActionQuota>> quotas_;
  std::size_t retained_count_ = 0;  // After the latest removal of the unused, full quotas.
};

}  // namespace nimbara::gateway
