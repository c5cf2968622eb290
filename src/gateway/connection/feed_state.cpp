#include "gateway/connection/feed_state.h"

namespace nimbara::gateway {

void FeedState::send_trail_requests(Instant now) {
  for (const TrailStore::OutgoingRequest& request : trails.take_due_requests(now)) {
    if (links.has_shard(request.shard)) links.send_request(request.shard, request.message);
  }
}

void FeedState::flush_messages() {
  UpstreamBatch batch;
  world.get_topics().take_changes(batch);
  const bool is_urgent = links.take_messages(batch) || !batch.added_topics.empty();
  if (is_urgent || !batch.shards.empty() || !batch.removed_topics.empty())
    send_batch(std::move(batch), is_urgent);
}

}  // namespace nimbara::gateway
