// A node's subscription to one shard, in which each topic lasts for some seconds after its request.
#pragma once

#include <map>

#include "authority/feed_subscription.h"

namespace nimbara::simulation {

inline constexpr Duration subscription_timeout = 10s;

class ShardFeed {
 public:
  explicit ShardFeed(LogLink& link) : subscription_(link) {}

  // Returns the time of the first of the requests that have kept the topic subscribed.
  Instant request_topic(const Topic& topic, Instant now);
  // Sends the new subscriptions, and ends those that were not requested recently.
  void flush_subscriptions(Instant now);
  [[nodiscard]] bool has_topic(const Topic& topic) const { return topics_.contains(topic); }

  [[nodiscard]] FeedSubscription& get_subscription() { return subscription_; }

 private:
  struct RequestTimes {
    Instant first;
    Instant last;
  };

  FeedSubscription subscription_;
  std::map<Topic, RequestTimes> topics_;
};

}  // namespace nimbara::simulation
