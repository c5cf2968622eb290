#include "gateway/mirror/event_store.h"

namespace nimbara::gateway {

void EventStore::apply_update(ShardId shard, const proto::FeedUpdate& update, Instant now) {
  const Duration time = now.time_since_epoch();
  const LogIndex complete_index = std::exchange(feed_indexes_[shard], LogIndex{update.index()});
  for (const proto::EventBatch& batch : update.events()) {
    const EventStream stream{batch.stream()};
    const bool is_own = stream == get_area_stream(shard) || stream == get_city_stream(shard);
    windows_[stream].merge_batch(batch, time, is_own ? complete_index : LogIndex{});
  }
  for (auto& [stream, window] : windows_) window.expire_events(time);
}

}  // namespace nimbara::gateway
