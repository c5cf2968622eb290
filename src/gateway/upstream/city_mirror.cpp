#include "gateway/upstream/city_mirror.h"

namespace nimbara::gateway {
namespace {

// Longer than a deposed leader serves its feed.
constexpr Duration removal_retention = 30s;

}  // namespace

void CityMirror::add_topic(const Topic& topic, std::optional<ShardId> likely_shard) {
  const bool is_new_holder =
      links_.has_districts() && is_holder_topic(topic) && !router_.has_holder(topic.holder);
  router_.add_topic(topic,
                    is_new_holder ? locator_.locate_holder(topic.holder, likely_shard) : ShardId{});
}

bool CityMirror::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  if (links_.has_districts()) store_.enable_merging();
  if (update.is_reset()) feed.reset_time = links_.get_time();
  const bool is_applied = store_.apply_update(feed.shard, feed.subscription, update);
  locator_.settle_departures();
  return is_applied;
}

void CityMirror::poll(Instant now) {
  if (now >= forget_time_) check_removal_memory(now);
  locator_.poll(now);
}

void CityMirror::check_removal_memory(Instant now) {
  for (const auto& [shard, feed] : links_.get_feeds()) {
    if (feed.link.has_leader() && (feed.monitor.is_stalled() || feed.monitor.is_lagging(now)))
      return;
  }
  store_.prune_removals();
  forget_time_ = now + removal_retention;
}

}  // namespace nimbara::gateway
