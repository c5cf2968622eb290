#include "protocol/codec/event_window.h"

#include <algorithm>

#include "protocol/codec/event_index.h"

namespace nimbara {
namespace {

std::uint32_t to_age_ms(Duration age) {
  return static_cast<std::uint32_t>(std::clamp<Duration>(age, {}, event_retention) / 1ms);
}

}  // namespace

bool follows_position(const proto::FeedEvent& event, ShardId shard, LogIndex index) {
  return ShardId{event.shard()} == shard ? LogIndex{event.index()} > index
                                         : get_known_index(event.known_indexes(), shard) >= index;
}

void EventWindow::merge_batch(
    const proto::EventBatch& batch, Duration time, LogIndex complete_index,
    const std::function<Duration(const proto::FeedEvent&)>& get_max_transit) {
  const LogIndex known_index = last_index_;
  for (const proto::FeedEvent& event : batch.events()) {
    const LogIndex index{event.index()};
    if (index <= known_index || index < last_index_) continue;
    last_index_ = index;
    const Duration save_time = time - std::chrono::milliseconds{event.age_ms()};
    entries_.push_back({event, save_time, event.ByteSizeLong(),
                        get_max_transit ? save_time - get_max_transit(event) : save_time});
    byte_count_ += entries_.back().byte_count;
  }
  const LogIndex dropped_index{batch.dropped_index()};
  if (dropped_index > std::max(known_index, complete_index)) {
    record_gap(dropped_index, time - std::chrono::milliseconds{batch.dropped_age_ms()});
  }
  // A cursor must pass a gap that is none, since the next receiver may lack `complete_index`.
  last_index_ = std::max({last_index_, dropped_index, LogIndex{batch.complete_index()}});
  expire_events(time);
}

proto::EventBatch EventWindow::make_batch(EventStream stream, LogIndex index, Duration time,
                                          LogIndex last_index) const {
  proto::EventBatch batch;
  batch.set_stream(to_number(stream));
  batch.set_dropped_index(to_number(dropped_index_));
  batch.set_dropped_age_ms(to_age_ms(time - dropped_time_));
  batch.set_previous_index(to_number(index));
  batch.set_complete_index(to_number(std::min(last_index_, last_index)));
  for (const Entry& entry : get_events_after(index)) {
    if (LogIndex{entry.event.index()} > last_index) break;
    (*batch.add_events() = entry.event).set_age_ms(to_age_ms(time - entry.time));
  }
  return batch;
}

void EventWindow::expire_events(Duration time) {
  while (!entries_.empty() && (byte_count_ > max_event_window_byte_count ||
                               time - entries_.front().time >= retention_)) {
    expired_index_ = LogIndex{entries_.front().event.index()};
    record_gap(expired_index_, entries_.front().time);
    byte_count_ -= entries_.front().byte_count;
    entries_.pop_front();
  }
}

void EventWindow::record_gap(LogIndex index, Duration time) {
  dropped_time_ = std::max(dropped_time_, time);
  dropped_index_ = std::max(dropped_index_, index);
  last_index_ = std::max(last_index_, index);
}

EventWindow::Entries EventWindow::get_events_after(LogIndex index) const {
  const auto get_index = [](const Entry& entry) { return LogIndex{entry.event.index()}; };
  return {std::ranges::upper_bound(entries_, index, {}, get_index), entries_.end()};
}

}  // namespace nimbara
