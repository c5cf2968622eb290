#include "gateway/connection/action_quota.h"

namespace nimbara::gateway {
namespace {

constexpr double refusals_per_second = 200;

}  // namespace

std::shared_ptr<ActionQuota> ActionQuotaTable::acquire_quota(const std::string& account,
                                                             bool is_privileged,
                                                             const GatewayLimits& limits,
                                                             Instant now) {
  const std::scoped_lock lock(mutex_);
  if (quotas_.size() > 2 * retained_count_) {
    std::erase_if(quotas_, [now](const auto& entry) {
      const std::shared_ptr<ActionQuota>& quota = entry.second;
      if (quota.use_count() > 1) return false;
      const std::scoped_lock quota_lock(quota->mutex);
      return quota->action_limiter.is_full(now) && quota->refusal_limiter.is_full(now);
    });
    retained_count_ = quotas_.size();
  }
  std::shared_ptr<ActionQuota>& quota = quotas_[{account, is_privileged}];
  if (quota != nullptr) return quota;
  const double factor = is_privileged ? limits.privileged_rate_factor : 1;
  const double burst = max_pending_action_count * factor;
  quota = std::make_shared<ActionQuota>(RateLimiter{limits.actions_per_second * factor, burst, now},
                                        RateLimiter{refusals_per_second * factor, burst, now});
  return quota;
}

}  // namespace nimbara::gateway
