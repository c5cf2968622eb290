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
    if (EventStream{batch.stream()} == stream)
      known_index = LogIndex{std::max(batch.dropped_index(), batch.complete_index())};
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
    EventWindow& window = windows_.try_emplace(stream, gateway_event_retention).first->second;
    const LogIndex previous_index = window.get_last_index();
    const LogIndex complete_event_index =
        to_event_index(complete_index, get_recovery_count(previous_index));
    window.merge_batch(batch, time, is_own ? complete_event_index : LogIndex{}, get_max_transit);
    index_changes(stream, window, previous_index);
  }
  for (const EventStream stream : {get_area_stream(shard), get_city_stream(shard)}) {
    windows_.try_emplace(stream, gateway_event_retention);
    saved_indexes_[stream] = compute_saved_index(stream, saved_indexes_[stream], update);
    reached_index = std::max(reached_index, saved_indexes_[stream]);
  }
  for (auto& [stream, window] : windows_) {
    window.expire_events(time);
    index_changes(stream, window, window.get_last_index());
  }
}

void EventStore::index_changes(EventStream stream, const EventWindow& window,
                               LogIndex previous_index) {
  auto& keys = change_keys_[stream];
  for (; !keys.empty() && keys.front().first <= window.get_expired_index(); keys.pop_front())
    changes_.erase(keys.front().second);
  if (previous_index == window.get_last_index()) return;
  for (const EventWindow::Entry& entry : window.get_events_after(previous_index)) {
    const proto::MembershipChange& change = entry.event.membership_change();
    const ChangeKey key{ObjectId{change.character()}, change.version().number()};
    const LogIndex index{entry.event.index()};
    if (key.second <= change.previous_version().number() || index <= window.get_expired_index())
      continue;
    changes_[key] = &entry.event;
    keys.emplace_back(index, key);
  }
}

LogIndex EventStore::get_dropped_index(EventStream stream) const {
  const auto window = windows_.find(stream);
  return window == windows_.end() ? LogIndex{} : window->second.get_dropped_index();
}

const proto::FeedEvent* EventStore::find_membership_change(ObjectId character,
                                                           std::uint64_t number) const {
  const auto entry = changes_.find({character, number});
  return entry == changes_.end() ? nullptr : entry->second;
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
