#include "simulation/shard_feed.h"

namespace nimbara::simulation {

Instant ShardFeed::request_topic(const Topic& topic, Instant now) {
  const auto [entry, is_new] = topics_.try_emplace(topic, RequestTimes{now, now});
  if (is_new) subscription_.add_topic(topic);
  entry->second.last = now;
  return entry->second.first;
}

void ShardFeed::flush_subscriptions(Instant now) {
  std::erase_if(topics_, [&](const auto& entry) {
    if (now - entry.second.last < subscription_timeout) return false;
    subscription_.remove_topic(entry.first);
    return true;
  });
  subscription_.flush_subscriptions();
}

}  // namespace nimbara::simulation
