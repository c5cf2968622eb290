// The rate limits of each account's actions. They outlast a session, so a reconnection gains
// nothing.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "core/rate_limiter.h"
#include "gateway/connection/gateway_options.h"

namespace nimbara::gateway {

// Also the burst, so the backlog of an outage is admitted whole if the client kept the rate.
inline constexpr double max_pending_action_count = 1'024;

struct ActionQuota {
  RateLimiter action_limiter;
  RateLimiter refusal_limiter;
};

class ActionQuotaTable {
 public:
  [[nodiscard]] std::shared_ptr<ActionQuota> acquire_quota(const std::string& account,
                                                           bool is_privileged,
                                                           const GatewayLimits& limits,
                                                           Instant now);

 private:
  // By account and privilege.
  std::map<std::pair<std::string, bool>, std::shared_ptr<ActionQuota>> quotas_;
  std::size_t retained_count_ = 0;  // After the latest removal of the unused, full quotas.
};

}  // namespace nimbara::gateway
