#include "gateway/upstream/snapshot_barrier.h"

namespace nimbara::gateway {

bool SnapshotBarrier::check_feeds(ShardLinks& links, std::span<const ShardId> shards, Instant now) {
  if (shards.size() <= 1) return true;
  Instant time = snapshot_time_.value_or(now);
  for (const ShardId shard : shards) time = std::max(time, links.find_feed(shard)->reset_time);
  snapshot_time_ = time;
  bool is_passed = true;
  for (const ShardId shard : shards) {
    LogMonitor& monitor = links.get_feeds().at(shard).monitor;
    if (monitor.get_confirmed_time() >= time || monitor.is_stalled()) continue;
    monitor.request_confirmation(time);
    monitor.send_probe_if_due(now);
    is_passed = false;
  }
  return is_passed;
}

}  // namespace nimbara::gateway
