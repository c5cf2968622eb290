#include "gateway/mirror/event_store.h"

#include "protocol/codec/event_index.h"

namespace nimbara::gateway {
namespace {

// The recovery count must come from the sender of update.index, and so not from the window, which
// other feeds fill too. A count that is too low only lowers the result.
LogIndex compute_saved_index(EventStream stream, LogIndex previous_index,
                             const proto::FeedUpdate& update) {
  LogIndex known_index = update.is_reset() ? LogIndex{} : previous_index;
  for (const proto::EventBatch& batch : update.events()) {
    if (EventStream{batch.stream()} == stream) known_index = LogIndex{batch.dropped_index()};
  }
  return to_event_index(LogIndex{update.index()}, get_recovery_count(known_index));
}

}  // namespace

void EventStore::apply_update(ShardId shard, const proto::FeedUpdate& update, Instant now,
                              Instant confirmed_time) {
  // The age of a relayed event omits its transit between the shards, which the world times show.
  const std::function get_max_transit = [&](const proto::FeedEvent& event) -> Duration {
    const std::int64_t world_age_us =
        std::clamp<std::int64_t>(std::max<std::int64_t>(update.world_time_us(), 0) -
                                     std::max<std::int64_t>(event.world_time_us(), 0),
                                 0, to_microseconds(event_retention));
    const Duration relay_delay =
        std::chrono::microseconds{world_age_us} - std::chrono::milliseconds{event.age_ms()};
    return now - std::min(now, confirmed_time) + std::max(relay_delay, Duration{});
  };
  const Duration time = now.time_since_epoch();
  const LogIndex complete_index = std::exchange(feed_indexes_[shard], LogIndex{update.index()});
  LogIndex& reached_index = reached_indexes_[shard];
  for (const proto::EventBatch& batch : update.events()) {
    const EventStream stream{batch.stream()};
    const bool is_own = stream == get_area_stream(shard) || stream == get_city_stream(shard);
    if (is_own && !batch.events().empty()) {
      reached_index = std::max(reached_index, LogIndex{batch.events().rbegin()->index()});
    }
    EventWindow& window = windows_[stream];
    const LogIndex complete_event_index =
        to_event_index(complete_index, get_recovery_count(window.get_last_index()));
    window.merge_batch(batch, time, is_own ? complete_event_index : LogIndex{}, get_max_transit);
  }
  for (const EventStream stream : {get_area_stream(shard), get_city_stream(shard)}) {
    windows_.try_emplace(stream);
    saved_indexes_[stream] = compute_saved_index(stream, saved_indexes_[stream], update);
    reached_index = std::max(reached_index, saved_indexes_[stream]);
  }
  for (auto& [stream, window] : windows_) window.expire_events(time);
}

LogIndex EventStore::get_saved_index(EventStream stream) const {
  const auto entry = saved_indexes_.find(stream);
  return entry == saved_indexes_.end() ? LogIndex{} : entry->second;
}

LogIndex EventStore::get_reached_index(ShardId shard) const {
  const auto entry = reached_indexes_.find(shard);
  return entry == reached_indexes_.end() ? LogIndex{} : entry->second;
}

}  // namespace nimbara::gateway
