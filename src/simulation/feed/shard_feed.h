// A node's subscription to one shard, in which each topic lasts for some seconds after its request.
#pragma once

#include <deque>
#include <map>

#include "log_client/feed_subscription.h"

namespace nimbara::simulation {

inline constexpr Duration subscription_timeout = 10s;

class ShardFeed {
 public:
  explicit ShardFeed(LogLink& link) : subscription_(link) {}

  // Returns a time by which the latest snapshot of `topic` had arrived, or nothing if none has.
  std::optional<Instant> request_topic(const Topic& topic, Instant now);
  // Ends the subscriptions that were not requested recently.
  void expire_topics(Instant now);
  // Adds a probe to the next flush of the subscription, unless one was made at `time` or later.
  void request_confirmation(Instant time, Instant now);
  // Call it for each accepted update. Returns whether that has a snapshot.
  bool record_update(const proto::FeedUpdate& update, Instant now);
  void advance_ages(Duration duration) { elapsed_duration_ += duration; }

  // The feed has reported everything that its leader had applied at this time.
  [[nodiscard]] Instant get_confirmed_time() const { return answered_probe_.time; }
  // Returns the sum of the arguments of advance_ages since the confirmed time.
  [[nodiscard]] Duration get_confirmation_age() const {
    return elapsed_duration_ - answered_probe_.elapsed_duration;
  }
  // Likewise, since the latest answer to a probe has arrived.
  [[nodiscard]] Duration get_answer_age() const {
    return elapsed_duration_ - answer_elapsed_duration_;
  }
  [[nodiscard]] bool has_pending_probe() const { return !pending_probes_.empty(); }
  [[nodiscard]] FeedSubscription& get_subscription() { return subscription_; }

 private:
  struct TopicTimes {
    Instant request_time;  // The latest.
    std::optional<Instant> ready_time;
  };
  struct Probe {
    std::uint64_t request = 0;
    Instant time = Instant::min();
    Duration elapsed_duration{};
  };

  FeedSubscription subscription_;
  std::map<Topic, TopicTimes> topics_;
  std::vector<Topic> pending_topics_;  // Without a ready time.
  std::deque<Probe> pending_probes_;
  Probe answered_probe_;
  Duration elapsed_duration_{};
  Duration answer_elapsed_duration_{};
  Instant reset_time_ = Instant::min();
};

}  // namespace nimbara::simulation
