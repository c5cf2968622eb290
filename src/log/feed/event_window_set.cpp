#include "log/feed/event_window_set.h"

#include <utility>

#include "protocol/codec/event_index.h"

namespace nimbara::shard {

void EventWindowSet::set_clock(const EventClock& clock) {
  clock_ = clock;
  for (auto& [stream, window] : windows_) window.expire_events(get_time(stream));
}

void EventWindowSet::merge_batch(const proto::EventBatch& batch) {
  if (follows_lost_batch(batch)) return;
  const EventStream stream{batch.stream()};
  ++revision_;
  windows_[stream].merge_batch(batch, get_time(stream));
}

void EventWindowSet::record_gap(LogIndex log_index) {
  ++revision_;
  for (const EventStream stream : {get_area_stream(clock_.shard), get_city_stream(clock_.shard)}) {
    windows_[stream].record_gap(get_event_index(log_index), clock_.log_time);
  }
}

// A batch is lost only with a leadership or a connection, after which the sender repeats all.
bool EventWindowSet::follows_lost_batch(const proto::EventBatch& batch) const {
  return LogIndex{batch.previous_index()} > get_last_index(EventStream{batch.stream()});
}

LogIndex EventWindowSet::get_last_index(EventStream stream) const {
  const auto window = windows_.find(stream);
  return window == windows_.end() ? LogIndex{} : window->second.get_last_index();
}

LogIndex EventWindowSet::get_event_index(LogIndex log_index) const {
  return to_event_index(log_index, clock_.recovery_count);
}

bool EventWindowSet::is_own_stream(EventStream stream) const {
  return stream == get_area_stream(clock_.shard) || stream == get_city_stream(clock_.shard);
}

// A replica may apply its own shard's records long after their save.
Duration EventWindowSet::get_time(EventStream stream) const {
  return is_own_stream(stream) ? clock_.log_time : environment_.get_time().time_since_epoch();
}

std::vector<proto::EventBatch> EventCursors::take_batches(
    const EventWindowSet& events, const std::function<bool(EventStream)>& is_needed) {
  if (std::exchange(sent_revision_, events.get_revision()) == events.get_revision()) return {};
  std::vector<proto::EventBatch> batches;
  for (const auto& [stream, window] : events.get_windows()) {
    if (is_needed && !is_needed(stream)) continue;
    LogIndex& sent_index = sent_indexes_[stream];
    if (sent_index == window.get_last_index()) continue;
    batches.push_back(window.make_batch(stream, sent_index, events.get_time(stream)));
    sent_index = window.get_last_index();
  }
  return batches;
}

std::vector<proto::EventBatch> EventCursors::take_own_batches(const EventWindowSet& events,
                                                              LogIndex last_index) {
  std::vector<proto::EventBatch> batches;
  for (const auto& [stream, window] : events.get_windows()) {
    LogIndex& sent_index = sent_indexes_[stream];
    const LogIndex end_index =
        std::min(events.get_event_index(last_index), window.get_last_index());
    if (!events.is_own_stream(stream) || sent_index >= end_index) continue;
    batches.push_back(window.make_batch(stream, sent_index, events.get_time(stream), end_index));
    sent_index = end_index;
  }
  return batches;
}

}  // namespace nimbara::shard
