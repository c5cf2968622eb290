// A node's subscription to one shard, in which each topic lasts for some seconds after its request.
#pragma once

#include <map>

#include "authority/feed_subscription.h"

namespace nimbara::simulation {

inline constexpr Duration subscription_timeout = 10s;

class ShardFeed {
 public:
  explicit ShardFeed(LogLink& link) : subscription_(link) {}

  // Returns whether the shard has sent the objects of `topic`.
  bool request_topic(const Topic& topic, Instant now);
  // Sends the new subscriptions, and ends those that were not requested recently.
  void flush_subscriptions(Instant now);

  [[nodiscard]] FeedSubscription& get_subscription() { return subscription_; }

 private:
  FeedSubscription subscription_;
  std::map<Topic, Instant> request_times_;  // The latest of each subscribed topic.
};

}  // namespace nimbara::simulation
