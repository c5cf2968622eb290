#include "gateway/events/event_delivery.h"

#include <algorithm>

#include "core/check.h"
#include "core/planted_bugs.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/event_index.h"

namespace nimbara::gateway {
namespace {

using Decision = EventDelivery::Decision;

// Beyond this size of one stream's events in a frame, only the rest of a record's events follow.
constexpr std::size_t max_frame_byte_count = 16'384;
constexpr Duration position_report_delay = 1s;
// A decided event waits this long behind a pending one, which keeps the log's order in a failover.
constexpr Duration ordering_timeout = 2s;
// The events behind one that is pending at this age must not expire.
constexpr Duration max_pending_age = gateway_event_retention - 3s;

// The keys of Frame.event_positions that are no stream numbers. Sessions keep them across upgrades.
constexpr std::uint32_t bound_number_key = 1'018;
constexpr std::uint32_t bound_shard_key = 1'019;
constexpr std::uint32_t bound_index_key = 1'020;
constexpr std::uint32_t bound_signature_key = 1'021;
constexpr std::uint32_t route_tick_key = 1'022;
constexpr std::uint32_t first_overtaking_key = 1'024;  // Plus the number of the stream.
static_assert(2 * max_shard_count <= bound_number_key);

// Returns whether the audience of `event` is independent of the state of any character.
bool is_unconditional(const proto::Event& event) {
  return event.has_character() || event.channel() == broadcast_channel;
}

void write_event(const proto::FeedEvent& saved, proto::Frame::Event& event) {
  event.set_shard(saved.shard());
  event.set_index(to_number(to_log_index(LogIndex{saved.index()})));
  event.set_position(saved.position());
  event.set_actor(saved.actor());
  event.set_name(saved.event().name());
  event.set_payload(saved.event().payload());
  event.set_channel(saved.event().channel());
}

// Advances `index` over the records whose events `decide_event` decides. Returns the index of the
// event that waits, if one does.
std::optional<LogIndex> write_records(const EventWindow& window, LogIndex& index,
                                      ObjectId viewpoint, proto::Frame& frame,
                                      const auto& decide_event) {
  bool is_named = false;
  std::size_t byte_count = 0;
  // A cursor can't point into a record, so a wait takes back that record's events.
  LogIndex complete_index = index;
  int complete_count = frame.events_size();
  for (const EventWindow::Entry& entry : window.get_events_after(index)) {
    if (LogIndex{entry.event.index()} != index) {
      if (byte_count >= max_frame_byte_count) return std::nullopt;
      complete_index = std::exchange(index, LogIndex{entry.event.index()});
      complete_count = frame.events_size();
    }
    if (entry.event.has_membership_change()) continue;
    if (!entry.event.has_event()) {  // It names a receiver of the next event.
      is_named |= ObjectId{entry.event.actor()} == viewpoint;
      continue;
    }
    const Decision decision = decide_event(entry, std::exchange(is_named, false));
    if (decision == Decision::wait) {
      frame.mutable_events()->DeleteSubrange(complete_count, frame.events_size() - complete_count);
      return std::exchange(index, complete_index);
    }
    if (decision == Decision::report_gap) frame.set_has_event_gap(true);
    if (decision != Decision::send) continue;
    write_event(entry.event, *frame.add_events());
    byte_count += entry.byte_count;
  }
  index = std::max(index, window.get_last_index());
  return std::nullopt;
}

// The viewpoint may have arrived near the stream's district after `confirmed_point`.
void skip_distant_events(const EventWindow& window, const FeedPoint& confirmed_point,
                         LogIndex& index) {
  for (const EventWindow::Entry& entry : window.get_events_after(index)) {
    if (!confirmed_point.includes_event(entry)) return;
    index = LogIndex{entry.event.index()};
  }
  if (Instant{window.get_dropped_time()} <= confirmed_point.time)
    index = std::max(index, window.get_last_index());
}

// Interleaves the streams of each shard.
void sort_events(proto::Frame& frame) {
  auto& events = *frame.mutable_events();
  std::sort(events.pointer_begin(), events.pointer_end(), [](const auto* left, const auto* right) {
    return std::tuple(left->shard(), left->index(), left->position()) <
           std::tuple(right->shard(), right->index(), right->position());
  });
}

void add_position(std::uint32_t key, std::uint64_t value, proto::Frame& frame) {
  proto::ShardPosition& position = *frame.add_event_positions();
  position.set_shard(key);
  position.set_index(value);
}

}  // namespace

void EventDelivery::resume_after(const proto::ToGateway::Activate& activate) {
  start_time_ = Instant::min();
  std::map<std::uint32_t, std::uint64_t> values;  // By key.
  for (const proto::ShardPosition& position : activate.event_positions()) {
    const std::uint32_t key = position.shard();
    if (key >= first_overtaking_key) {
      cursors_[EventStream{key - first_overtaking_key}].overtaking_index =
          LogIndex{position.index()};
    } else if (key >= bound_number_key) {
      values[key] = position.index();
    } else {
      cursors_[EventStream{key}].index = LogIndex{position.index()};
    }
  }
  claimed_bound_ = {{values[bound_number_key], static_cast<ShardId>(values[bound_shard_key]),
                     LogIndex{values[bound_index_key]}},
                    values[bound_signature_key]};
  reported_route_tick_ = Tick{values[route_tick_key]};
  settled_tick_ =
      reported_route_tick_ == Tick{} ? Tick{activate.character_tick()} : reported_route_tick_;
  seen_tick_ = settled_tick_;
}

// The next gateway lacks `time`, and may know of a loss that this one doesn't. The positions tell
// it which losses precede the login.
void EventDelivery::skip_events_before(Instant time) {
  start_time_ = time;
  for (const auto& [stream, window] : store_.get_windows()) {
    const LogIndex index = store_.get_saved_index(stream);
    if (index <= window.get_last_index()) continue;
    cursors_[stream] = {.index = index, .is_reported = false};
    position_deadline_ = time;
  }
}

void EventDelivery::start_round(Instant now, Duration slot_duration) {
  round_time_ = now;
  positions_.start_round(now, slot_duration);
}

void EventDelivery::record_arrival(ShardId shard, Instant time) {
  Cursor& cursor =
      cursors_.try_emplace(get_area_stream(shard), Cursor{.start_time = time}).first->second;
  cursor.start_time = std::min(cursor.start_time, time);
}

bool EventDelivery::has_read_stream(EventStream stream, LogIndex index) const {
  const auto window = store_.get_windows().find(stream);
  const auto cursor = cursors_.find(stream);
  if (window == store_.get_windows().end()) return true;
  const LogIndex last_index = window->second.get_last_index();
  return cursor != cursors_.end() &&
         cursor->second.index >=
             std::min(to_event_index(index, get_recovery_count(last_index)), last_index);
}

void EventDelivery::write_events(const Listener& listener, proto::Frame& frame) {
  const bool is_first_frame = !viewpoint_check_time_;
  const FeedPoint confirmed_point =
      listener.has_controller_sections ? listener.viewpoint.confirmed_point : FeedPoint{};
  const Instant arrival_time = update_arrival_time(confirmed_point.time);
  const Cursor new_cursor{.start_time = is_first_frame ? Instant::min() : arrival_time};
  for (const ShardId shard : listener.shards)
    cursors_.try_emplace(get_area_stream(shard), new_cursor);
  if (listener.has_controller_sections) observe_listener(listener);
  const ObjectId spectated_id = memberships_.get_spectated_id();
  const bool is_awaiting_target =
      spectated_id != ObjectId{} && spectated_id != listener.viewpoint.object.id;
  const bool are_shards_complete = !seen_tick_ && !is_route_search_running_ && !is_awaiting_target;
  is_route_settled_ =
      are_shards_complete && listener.has_controller_sections && !listener.has_former_shards;
  if (is_route_settled_) settled_tick_ = listener.viewpoint.object.tick;
  if (get_route_tick() != reported_route_tick_ ||
      memberships_.get_latest_bound().number != reported_version_number_) {
    schedule_position_report();
  }
  if (std::exchange(is_gap_pending_, false)) frame.set_has_event_gap(true);

  // A shard's city stream follows its area stream, and waits with it to keep the log's order.
  std::optional<LogIndex> barrier_index;
  EventStream barrier_stream{};
  for (const auto& [stream, window] : store_.get_windows()) {
    Cursor& cursor = cursors_[stream];
    const std::pair earlier_indexes(cursor.index, cursor.overtaking_index);
    if (is_city_stream(stream)) {
      if (stream != barrier_stream) barrier_index.reset();
      if (write_stream(window, cursor, barrier_index, listener, frame))
        write_overtaking_events(window, cursor, listener, frame);
    } else if (std::ranges::count(listener.shards, stream, get_area_stream) > 0) {
      barrier_index = write_stream(window, cursor, std::nullopt, listener, frame);
      barrier_stream = get_successor(stream);
    } else if (are_shards_complete) {
      skip_distant_events(window, confirmed_point, cursor.index);
      cursor.start_time = arrival_time;
    }
    if (std::pair(cursor.index, cursor.overtaking_index) == earlier_indexes) continue;
    NIMBARA_CHECK(cursor.index >= earlier_indexes.first,
                  "the cursor of stream {} moved back from index {} to {}", to_number(stream),
                  to_number(earlier_indexes.first), to_number(cursor.index));
    cursor.is_reported = false;
    schedule_position_report();
  }
  sort_events(frame);
}

void EventDelivery::observe_listener(const Listener& listener) {
  // After a rotation of the secret the bound is lost, which can only cause a gap flag.
  if (const auto claim = std::exchange(claimed_bound_, std::nullopt);
      claim && claim->second == sign_bound(claim->first)) {
    memberships_.resume_after(claim->first);
  }
  memberships_.observe_character(listener.character);
  const std::optional<Tick> seen_tick =
      positions_.observe_viewpoint(listener.viewpoint, listener.layout);
  if (!seen_tick_) seen_tick_ = seen_tick;
}

Instant EventDelivery::update_arrival_time(Instant confirmed_time) {
  // From a character's arrival near a district until a round sees it, across a failover.
  constexpr Duration max_arrival_delay = 5s;
  viewpoint_check_time_ =
      std::clamp(confirmed_time, viewpoint_check_time_.value_or(round_time_), round_time_);
  const Duration previous_lag = std::exchange(viewpoint_lag_, round_time_ - *viewpoint_check_time_);
  return round_time_ - max_arrival_delay - std::max(previous_lag, viewpoint_lag_);
}

std::optional<LogIndex> EventDelivery::write_stream(const EventWindow& window, Cursor& cursor,
                                                    std::optional<LogIndex> barrier_index,
                                                    const Listener& listener, proto::Frame& frame) {
  if (cursor.index >= window.get_last_index()) return std::nullopt;
  if (std::max(cursor.index, cursor.gap_index) < window.get_dropped_index() &&
      Instant{window.get_dropped_time()} >= std::max(start_time_, cursor.start_time)) {
    frame.set_has_event_gap(true);
    cursor.gap_index = window.get_dropped_index();
  }
  const auto decide_event = [&](const EventWindow::Entry& entry, bool is_named) {
    const LogIndex index{entry.event.index()};
    if (index <= cursor.overtaking_index && is_unconditional(entry.event.event()))
      return Decision::skip;  // write_overtaking_events has passed it.
    if (barrier_index && index >= *barrier_index && !may_overtake(cursor, entry))
      return Decision::wait;
    return decide_event_delivery(cursor, entry, listener, is_named);
  };
  const std::optional<LogIndex> waiting_index =
      write_records(window, cursor.index, listener.viewpoint.object.id, frame, decide_event);
  cursor.wait_start_time =
      waiting_index ? std::optional(cursor.wait_start_time.value_or(round_time_)) : std::nullopt;
  return waiting_index;
}

// Announcements and private events must also reach a player whose district is down.
void EventDelivery::write_overtaking_events(const EventWindow& window, Cursor& cursor,
                                            const Listener& listener, proto::Frame& frame) {
  const auto decide_event = [&](const EventWindow::Entry& entry, bool is_named) {
    if (!may_overtake(cursor, entry)) return Decision::wait;
    return is_unconditional(entry.event.event())
               ? decide_event_delivery(cursor, entry, listener, is_named)
               : Decision::skip;  // write_stream has yet to pass it.
  };
  cursor.overtaking_index = std::max(cursor.overtaking_index, cursor.index);
  write_records(window, cursor.overtaking_index, listener.viewpoint.object.id, frame, decide_event);
}

bool EventDelivery::may_overtake(const Cursor& cursor, const EventWindow::Entry& entry) const {
  return cursor.wait_start_time &&
         round_time_ - std::max(*cursor.wait_start_time, Instant{entry.time}) >= ordering_timeout;
}

Decision EventDelivery::decide_event_delivery(const Cursor& cursor, const EventWindow::Entry& entry,
                                              const Listener& listener, bool is_named) {
  const AudienceRelation relation = find_relation(entry, listener, is_named);
  if (relation == AudienceRelation::inside) return Decision::send;
  if (relation == AudienceRelation::outside) return Decision::skip;
  if (relation == AudienceRelation::unknown) return Decision::report_gap;
  // After a resumption an event can be old before its wait starts.
  if (!may_overtake(cursor, entry)) return Decision::wait;
  if (is_bug_planted("timeout_skips_event")) return Decision::skip;
  return round_time_ - Instant{entry.time} < max_pending_age ? Decision::wait
                                                             : Decision::report_gap;
}

AudienceRelation EventDelivery::find_relation(const EventWindow::Entry& entry,
                                              const Listener& listener, bool is_named) {
  using enum AudienceRelation;
  const proto::Event& event = entry.event.event();
  if (Instant{entry.time} < start_time_) return outside;
  if (event.channel() == broadcast_channel) return inside;
  if (event.has_channel()) return memberships_.find_relation(entry);
  if (!event.has_area())
    return ObjectId{event.character()} == listener.character.object.id ? inside : outside;
  if (Instant{entry.time} < memberships_.get_spectate_time()) return outside;
  if (is_named) return inside;
  // Until the target has arrived, the viewpoint is the spectator's own character.
  const ObjectId spectated_id = memberships_.get_spectated_id();
  if (spectated_id != ObjectId{} && spectated_id != listener.viewpoint.object.id &&
      !listener.is_target_offline) {
    return pending;
  }
  return listener.has_controller_sections ? positions_.find_relation(entry, listener.viewpoint)
                                          : pending;
}

void EventDelivery::schedule_position_report() {
  position_deadline_ = std::min(position_deadline_, round_time_ + position_report_delay);
}

std::uint64_t EventDelivery::sign_bound(const VersionBound& bound) const {
  return sign_text_(
      fmt::format("{} {} {}", bound.number, to_number(bound.shard), to_number(bound.index)));
}

void EventDelivery::write_positions(proto::Frame& frame) {
  if (std::exchange(position_deadline_, Instant::max()) == Instant::max()) return;
  for (auto& [stream, cursor] : cursors_) {
    if (std::exchange(cursor.is_reported, true)) continue;
    add_position(to_number(stream), to_number(cursor.index), frame);
    if (cursor.overtaking_index > cursor.index) {
      add_position(first_overtaking_key + to_number(stream), to_number(cursor.overtaking_index),
                   frame);
    }
  }
  if (std::exchange(reported_route_tick_, get_route_tick()) != get_route_tick())
    add_position(route_tick_key, to_number(reported_route_tick_), frame);
  const VersionBound bound = memberships_.get_latest_bound();
  if (std::exchange(reported_version_number_, bound.number) == bound.number) return;
  add_position(bound_number_key, bound.number, frame);
  add_position(bound_shard_key, to_number(bound.shard), frame);
  add_position(bound_index_key, to_number(bound.index), frame);
  add_position(bound_signature_key, sign_bound(bound), frame);
}

}  // namespace nimbara::gateway
