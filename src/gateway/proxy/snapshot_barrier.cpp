#include "gateway/proxy/snapshot_barrier.h"

namespace nimbara::gateway {

bool SnapshotBarrier::check_feeds(LinkProxy& links, std::span<const ShardId> shards) {
  if (shards.size() <= 1) return true;
  Instant time = snapshot_time_ ? *snapshot_time_ : links.get_time();
  for (const ShardId shard : shards) time = std::max(time, links.get_feed(shard).reset_time);
  snapshot_time_ = time;
  bool is_passed = true;
  for (const ShardId shard : shards) {
    const FeedStatus& feed = links.get_feed(shard);
    if (feed.confirmed_time >= time || feed.is_stalled) continue;
    links.request_confirmation(shard, time);
    is_passed = false;
  }
  return is_passed;
}

}  // namespace nimbara::gateway
