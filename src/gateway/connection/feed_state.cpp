#include "gateway/connection/feed_state.h"

namespace nimbara::gateway {

bool FeedState::apply_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now) {
  if (!world.apply_update(feed, update)) return false;
  events.apply_update(feed.shard, update, now, feed.monitor.get_confirmed_time());
  scheduler.record_update(feed.shard, update, now);
  notices.record_update(update);
  return true;
}

void FeedState::send_trail_requests(Instant now) {
  for (const TrailStore::OutgoingRequest& request : trails.take_due_requests(now)) {
    if (links.has_shard(request.shard)) links.open_feed(request.shard).link.send(request.message);
  }
}

void FeedState::check_probes(Instant now) {
  for (auto& [shard, feed] : links.get_feeds()) {
    feed.monitor.check_probe(now);
    if (feed.monitor.is_stalled()) scheduler.set_lagging(shard, false);
  }
}

void FeedState::check_links(Instant now) {
  for (const ShardId shard : links.check_links(now)) {
    world.get_mirror().drop_shard(shard);
    scheduler.remove_shard(shard);
  }
}

}  // namespace nimbara::gateway
