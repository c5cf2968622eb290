#include "simulation/feed/shard_feed.h"

namespace nimbara::simulation {
namespace {

constexpr std::size_t max_pending_probe_count = 16;

}  // namespace

std::optional<Instant> ShardFeed::request_topic(const Topic& topic, Instant now) {
  const auto [entry, is_new] = topics_.try_emplace(topic);
  if (is_new) {
    subscription_.add_topic(topic);
    pending_topics_.push_back(topic);
  }
  TopicTimes& times = entry->second;
  times.request_time = now;
  if (!times.ready_time) return std::nullopt;
  return std::max(*times.ready_time, reset_time_);
}

void ShardFeed::expire_topics(Instant now) {
  std::erase_if(topics_, [&](const auto& entry) {
    if (now - entry.second.request_time < subscription_timeout) return false;
    subscription_.remove_topic(entry.first);
    if (!entry.second.ready_time) std::erase(pending_topics_, entry.first);
    return true;
  });
}

void ShardFeed::request_confirmation(Instant time, Instant now) {
  if ((pending_probes_.empty() ? answered_probe_ : pending_probes_.back()).time < time &&
      pending_probes_.size() < max_pending_probe_count) {
    pending_probes_.push_back({subscription_.request_answer(), now, elapsed_duration_});
  }
}

bool ShardFeed::record_update(const proto::FeedUpdate& update, Instant now) {
  if (update.is_reset()) reset_time_ = now;
  const std::size_t ready_count = std::erase_if(pending_topics_, [&](const Topic& topic) {
    if (!subscription_.is_topic_ready(topic)) return false;
    topics_.at(topic).ready_time = now;
    return true;
  });
  while (subscription_.is_synchronized() && !pending_probes_.empty() &&
         pending_probes_.front().request <= update.request()) {
    answered_probe_ = pending_probes_.front();
    answer_elapsed_duration_ = elapsed_duration_;
    pending_probes_.pop_front();
  }
  return update.is_reset() || ready_count > 0;
}

}  // namespace nimbara::simulation
