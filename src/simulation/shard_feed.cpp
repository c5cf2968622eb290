#include "simulation/shard_feed.h"

namespace nimbara::simulation {

bool ShardFeed::request_topic(const Topic& topic, Instant now) {
  if (request_times_.insert_or_assign(topic, now).second) subscription_.add_topic(topic);
  return subscription_.is_topic_ready(topic);
}

void ShardFeed::flush_subscriptions(Instant now) {
  std::erase_if(request_times_, [&](const auto& entry) {
    if (now - entry.second < subscription_timeout) return false;
    subscription_.remove_topic(entry.first);
    return true;
  });
  subscription_.flush_subscriptions();
}

}  // namespace nimbara::simulation
