#include "log/districts/event_relay.h"

#include <algorithm>

#include "protocol/codec/districts.h"

namespace nimbara::shard {

void EventRelay::handle_batch(const proto::EventBatch& batch) {
  const EventStream stream{batch.stream()};
  if (is_city_stream(stream) && stream != get_city_stream(get_own_shard())) {
    events_.merge_batch(batch);
  }
}

// A gap is relayed like an event: nothing else tells a far gateway that events were lost.
void EventRelay::poll() {
  const bool has_events =
      std::ranges::any_of(events_.get_window_set().get_windows(), [&](const auto& entry) {
        return is_relayed(entry.first) && entry.second.get_last_index() != LogIndex{};
      });
  if (!has_events) return;
  if (get_own_shard() != directory_shard) return send_events(directory_shard);
  const auto shard_count = get_shard_count(*authority_.get_metadata().definition);
  for (ShardId shard{}; to_number(shard) < shard_count; shard = get_successor(shard)) {
    if (shard != directory_shard) send_events(shard);
  }
}

ShardId EventRelay::get_own_shard() const {
  return ShardId{authority_.get_metadata().definition->shard()};
}

bool EventRelay::is_relayed(EventStream stream) const {
  return get_own_shard() == directory_shard ? is_city_stream(stream)
                                            : stream == get_city_stream(get_own_shard());
}

void EventRelay::send_events(ShardId destination) {
  if (!links_.can_send(destination)) return;
  const auto is_needed = [&](EventStream stream) {
    return is_relayed(stream) && stream != get_city_stream(destination);
  };
  for (proto::EventBatch& batch :
       cursors_[destination].take_batches(events_.get_window_set(), is_needed)) {
    proto::ShardMessage message;
    *message.mutable_events() = std::move(batch);
    links_.send(destination, std::move(message));
  }
}

}  // namespace nimbara::shard
