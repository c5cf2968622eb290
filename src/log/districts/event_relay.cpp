#include "log/districts/event_relay.h"

#include <algorithm>

#include "protocol/codec/districts.h"
#include "protocol/codec/event_index.h"

namespace nimbara::shard {

namespace {

// Shorter than the time from a replica's last checkpoint, through its restart, to its election.
constexpr Duration heartbeat_interval = 200ms;

}  // namespace

void EventRelay::handle_message(proto::ShardMessage message) {
  proto::EventBatch& batch = *message.mutable_events();
  const EventStream stream{batch.stream()};
  const ShardId source{message.source_shard()};
  if (!is_city_stream(stream) || stream == get_city_stream(get_own_shard())) return;
  const LogIndex last_index = events_.get_window_set().get_last_index(stream);
  if (events_.get_window_set().follows_lost_batch(batch)) return;
  LogIndex& complete_index = complete_indexes_[stream];
  if (LogIndex{batch.dropped_index()} <= complete_index) batch.clear_dropped_index();
  if (stream == get_city_stream(source))
    complete_index = std::max(complete_index, get_known_index(message.known_indexes(), source));
  if (LogIndex{batch.complete_index()} > last_index) events_.merge_batch(std::move(batch));
}

// A gap is relayed like an event: nothing else tells a far gateway that events were lost.
Instant EventRelay::poll(Instant now) {
  const bool is_heartbeat_due = now >= heartbeat_time_;
  if (is_heartbeat_due) heartbeat_time_ = now + heartbeat_interval;
  if (get_own_shard() != directory_shard) {
    send_events(directory_shard, is_heartbeat_due);
  } else {
    const auto shard_count = get_shard_count(*authority_.get_metadata().definition);
    for (ShardId shard{}; to_number(shard) < shard_count; shard = get_successor(shard)) {
      if (shard != directory_shard) send_events(shard, is_heartbeat_due);
    }
  }
  return heartbeat_time_;
}

ShardId EventRelay::get_own_shard() const {
  return ShardId{authority_.get_metadata().definition->shard()};
}

bool EventRelay::is_relayed(EventStream stream) const {
  return get_own_shard() == directory_shard ? is_city_stream(stream)
                                            : stream == get_city_stream(get_own_shard());
}

void EventRelay::send_events(ShardId destination, bool is_heartbeat_due) {
  if (!links_.can_send(destination)) return;
  const auto is_needed = [&](EventStream stream) {
    return is_relayed(stream) && stream != get_city_stream(destination);
  };
  const EventWindowSet& windows = events_.get_window_set();
  std::vector<proto::EventBatch> batches = cursors_[destination].take_batches(windows, is_needed);
  if (is_heartbeat_due) {
    const EventStream stream = get_city_stream(get_own_shard());
    batches.emplace_back().set_stream(to_number(stream));
    batches.back().set_previous_index(to_number(windows.get_last_index(stream)));
  }
  for (proto::EventBatch& batch : batches) {
    proto::ShardMessage message;
    *message.mutable_events() = std::move(batch);
    links_.send(destination, std::move(message));
  }
}

}  // namespace nimbara::shard
