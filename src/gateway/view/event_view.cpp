#include "gateway/view/event_view.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/event_index.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {
namespace {

// Of each stream in one frame, beyond which only the rest of a record's events follow.
constexpr std::size_t max_frame_byte_count = 16'384;
constexpr Duration position_report_delay = 1s;
// How far a moving viewpoint's pose may be from the time of an area event that it decides.
constexpr Duration max_recent_age = 200ms;
constexpr Duration max_round_interval = 500ms;  // At the lowest clock rate.
// From a character's arrival near a district until a round sees it, across a failover.
constexpr Duration max_arrival_delay = 5s;
// In an area stream, the events behind one that has waited this long must not expire.
constexpr Duration copy_timeout = event_retention - 3s;
// Announcements and channel chat must also reach a player whose district is down.
constexpr Duration city_stream_timeout = 2s;
constexpr std::int64_t max_clock_offset_us = 250'000;  // Between the world clocks of two nodes.

void write_event(const proto::FeedEvent& saved, proto::Frame::Event& event) {
  event.set_shard(saved.shard());
  event.set_index(to_number(to_log_index(LogIndex{saved.index()})));
  event.set_position(saved.position());
  event.set_actor(saved.actor());
  event.set_name(saved.event().name());
  event.set_payload(saved.event().payload());
  event.set_channel(saved.event().channel());
}

bool is_in_area(InstanceId instance, const Vector3& position, const proto::Event::Area& area) {
  return instance == InstanceId{area.instance()} &&
         get_distance(position, from_proto(area.center())) <= area.radius();
}

// Interleaves the streams of each shard.
void sort_events(proto::Frame& frame) {
  auto& events = *frame.mutable_events();
  std::sort(events.pointer_begin(), events.pointer_end(), [](const auto* left, const auto* right) {
    return std::tuple(left->shard(), left->index(), left->position()) <
           std::tuple(right->shard(), right->index(), right->position());
  });
}

}  // namespace

void EventView::resume_after(const proto::ToGateway::Activate& activate) {
  start_time_ = Instant::min();
  seen_tick_ = Tick{activate.character_tick()};
  for (const proto::ShardPosition& position : activate.event_positions()) {
    cursors_[EventStream{position.shard()}].index = LogIndex{position.index()};
  }
}

// The next gateway lacks `time`, and may know of a loss that this one doesn't. The positions tell
// it which losses precede the login.
void EventView::skip_events_before(Instant time) {
  start_time_ = time;
  for (const auto& [stream, window] : store_.get_windows()) {
    const LogIndex index = store_.get_saved_index(stream);
    if (index <= window.get_last_index()) continue;
    cursors_[stream] = {.index = index, .is_reported = false};
    position_deadline_ = time;
  }
}

void EventView::start_round(Instant now) {
  recent_time_ =
      std::clamp(std::exchange(round_time_, now), now - max_round_interval, now) - max_recent_age;
}

bool EventView::has_read_stream(EventStream stream, LogIndex index) const {
  const auto window = store_.get_windows().find(stream);
  const auto cursor = cursors_.find(stream);
  if (window == store_.get_windows().end()) return true;
  const LogIndex last_index = window->second.get_last_index();
  return cursor != cursors_.end() &&
         cursor->second.index >=
             std::min(to_event_index(index, get_recovery_count(last_index)), last_index);
}

void EventView::write_events(const Object& character, const Object& viewpoint,
                             std::span<const ShardId> shards, proto::Frame& frame) {
  const bool is_first_frame = !viewpoint_check_time_;
  viewpoint_check_time_ = std::clamp(viewpoint_source_.confirmed_time,
                                     viewpoint_check_time_.value_or(round_time_), round_time_);
  const Duration previous_lag = std::exchange(viewpoint_lag_, round_time_ - *viewpoint_check_time_);
  const Instant arrival_time =
      round_time_ - max_arrival_delay - std::max(previous_lag, viewpoint_lag_);
  const Cursor new_cursor{.start_time = is_first_frame ? Instant::min() : arrival_time};
  for (const ShardId shard : shards) cursors_.try_emplace(get_area_stream(shard), new_cursor);
  awaited_time_.reset();
  update_memberships(character);
  const auto seen_tick = path_.add_pose(viewpoint, round_time_, viewpoint_source_.confirmed_time);
  if (!seen_tick_) seen_tick_ = seen_tick;
  const bool is_awaiting_target = spectated_id_ != ObjectId{} && spectated_id_ != viewpoint.id;
  const bool are_shards_complete = !seen_tick_ && !is_route_search_running_ && !is_awaiting_target;
  if (std::exchange(is_gap_pending_, false)) frame.set_has_event_gap(true);
  // A shard's city stream follows its area stream, and waits with it to keep the log's order.
  std::optional<LogIndex> waiting_index;
  EventStream waiting_stream{};
  for (const auto& [stream, window] : store_.get_windows()) {
    Cursor& cursor = cursors_[stream];
    const LogIndex earlier_index = cursor.index;
    if (is_city_stream(stream) || std::ranges::count(shards, stream, get_area_stream) > 0) {
      if (!is_city_stream(stream) || stream != get_successor(waiting_stream)) waiting_index.reset();
      waiting_index =
          write_stream(stream, window, cursor, waiting_index, character, viewpoint, frame);
      waiting_stream = stream;
    } else if (are_shards_complete) {
      skip_distant_stream(window, cursor);
      cursor.start_time = arrival_time;
    }
    if (cursor.index == earlier_index) continue;
    cursor.is_reported = false;
    position_deadline_ = std::min(position_deadline_, round_time_ + position_report_delay);
  }
  sort_events(frame);
}

// The viewpoint may have arrived near the stream's district since its confirmed time.
void EventView::skip_distant_stream(const EventWindow& window, Cursor& cursor) const {
  for (const EventWindow::Entry& entry : window.get_events_after(cursor.index)) {
    if (!is_copy_current(viewpoint_source_, entry)) return;
    cursor.index = LogIndex{entry.event.index()};
  }
  if (Instant{window.get_dropped_time()} <= viewpoint_source_.confirmed_time)
    cursor.index = std::max(cursor.index, window.get_last_index());
}

std::optional<LogIndex> EventView::write_stream(EventStream stream, const EventWindow& window,
                                                Cursor& cursor, std::optional<LogIndex> end_index,
                                                const Object& character, const Object& viewpoint,
                                                proto::Frame& frame) {
  if (cursor.index >= window.get_last_index()) return std::nullopt;
  if (std::max(cursor.index, cursor.gap_index) < window.get_dropped_index() &&
      Instant{window.get_dropped_time()} >= std::max(start_time_, cursor.start_time)) {
    frame.set_has_event_gap(true);
    cursor.gap_index = window.get_dropped_index();
  }
  bool is_named = false;
  std::size_t byte_count = 0;
  // A cursor can't point into a record, so a wait takes back that record's events.
  LogIndex complete_index = cursor.index;
  int complete_count = frame.events_size();
  for (const EventWindow::Entry& entry : window.get_events_after(cursor.index)) {
    const LogIndex index{entry.event.index()};
    if (index != cursor.index) {
      if (byte_count >= max_frame_byte_count || (end_index && index >= *end_index))
        return std::nullopt;
      complete_index = std::exchange(cursor.index, index);
      complete_count = frame.events_size();
    }
    if (!entry.event.has_event()) {  // It names a receiver of the next event.
      is_named |= ObjectId{entry.event.actor()} == viewpoint.id;
      continue;
    }
    const Decision decision =
        judge_event(stream, entry, character, viewpoint, std::exchange(is_named, false));
    if (decision == Decision::wait) {
      cursor.index = complete_index;
      frame.mutable_events()->DeleteSubrange(complete_count, frame.events_size() - complete_count);
      if (is_copy_overdue(viewpoint_source_, entry)) return std::nullopt;
      return index;
    }
    if (decision == Decision::report_gap) frame.set_has_event_gap(true);
    if (decision != Decision::send) continue;
    write_event(entry.event, *frame.add_events());
    byte_count += entry.byte_count;
  }
  cursor.index = window.get_last_index();
  return std::nullopt;
}

void EventView::write_positions(proto::Frame& frame) {
  if (std::exchange(position_deadline_, Instant::max()) == Instant::max()) return;
  for (auto& [stream, cursor] : cursors_) {
    if (std::exchange(cursor.is_reported, true)) continue;
    proto::ShardPosition& position = *frame.add_event_positions();
    position.set_shard(to_number(stream));
    position.set_index(to_number(cursor.index));
  }
}

bool EventView::is_copy_current(CopySource source, const EventWindow::Entry& entry) const {
  return Instant{entry.time} <= source.confirmed_time ||
         (source.shard == ShardId{entry.event.shard()} && store_.has_own_feed_reached(entry.event));
}

bool EventView::is_copy_overdue(CopySource source, const EventWindow::Entry& entry) const {
  return round_time_ - Instant{entry.time} >= city_stream_timeout &&
         !is_copy_current(source, entry);
}

EventView::Decision EventView::wait_for_copy(const EventWindow::Entry& entry) const {
  return round_time_ - Instant{entry.time} < copy_timeout ? Decision::wait : Decision::report_gap;
}

EventView::Decision EventView::judge_event(EventStream stream, const EventWindow::Entry& entry,
                                           const Object& character, const Object& viewpoint,
                                           bool is_named) {
  const proto::Event& event = entry.event.event();
  if (Instant{entry.time} < start_time_) return Decision::skip;
  if (event.has_area()) {
    if (Instant{entry.time} < spectate_time_) return Decision::skip;
    if (is_named) return Decision::send;
    if (is_city_stream(stream) && is_copy_overdue(viewpoint_source_, entry)) {
      return is_in_area(viewpoint.pose.instance, viewpoint.pose.position, event.area())
                 ? Decision::send
                 : Decision::report_gap;
    }
    return judge_area_event(entry, viewpoint);
  }
  if (event.has_channel()) return judge_channel_event(entry);
  return ObjectId{event.character()} == character.id ? Decision::send : Decision::skip;
}

// A client can delay an event, by not reading or by resuming from an old position, and move in the
// meantime. The log has no trail of a hidden viewpoint, which only staff have.
EventView::Decision EventView::judge_area_event(const EventWindow::Entry& entry,
                                                const Object& viewpoint) {
  const proto::Event::Area& area = entry.event.event().area();
  const SaveTime time{Instant{entry.time}, entry.event.world_time_us(),
                      ShardId{entry.event.shard()}};
  using enum ViewpointPath::Relation;
  const bool is_hidden = viewpoint.layers == 0;
  if (!is_hidden && !is_copy_current(viewpoint_source_, entry)) return wait_for_copy(entry);
  const Instant earliest_time{entry.earliest_time};
  const ViewpointPath::Relation relation = path_.get_relation(area, earliest_time);
  if (relation == inside) return Decision::send;
  if (relation == outside) return Decision::skip;
  if (is_hidden || (relation == at_edge && earliest_time >= recent_time_)) {
    return is_in_area(viewpoint.pose.instance, viewpoint.pose.position, area) ? Decision::send
                                                                              : Decision::skip;
  }
  return judge_by_trail(area, time, viewpoint.id);
}

EventView::Decision EventView::judge_by_trail(const proto::Event::Area& area, SaveTime time,
                                              ObjectId character) {
  // The margin includes a stay in the event's shard that another shard's clock puts too early.
  const SaveTime start_time{time.time, time.world_time_us - max_clock_offset_us, time.shard};
  if (!trails_.has_trail(character, start_time)) {
    if (!awaited_time_ || start_time.world_time_us < awaited_time_->world_time_us)
      awaited_time_ = start_time;
    return Decision::wait;
  }
  // A trail doesn't order the moves of a record against its events, so both positions count.
  const SaveTime previous_time{time.time, time.world_time_us - 1, time.shard};
  return judge_samples(area, previous_time, character) == Decision::send
             ? Decision::send
             : judge_samples(area, time, character);
}

EventView::Decision EventView::judge_samples(const proto::Event::Area& area, SaveTime time,
                                             ObjectId character) const {
  const auto samples = trails_.find_samples(character, time);
  const auto is_inside = [&](const TrailStore::Sample* sample) {
    return sample->has_position() &&
           is_in_area(InstanceId{sample->instance()}, from_proto(sample->position()), area);
  };
  if (samples.empty()) return Decision::report_gap;
  if (std::ranges::all_of(samples, is_inside)) return Decision::send;
  return std::ranges::none_of(samples, is_inside) ? Decision::skip : Decision::report_gap;
}

// A client chooses the positions that it resumes from, so the present membership is not enough.
EventView::Decision EventView::judge_channel_event(const EventWindow::Entry& entry) {
  const proto::Event& event = entry.event.event();
  if (event.channel() == broadcast_channel) return Decision::send;
  if (!is_copy_current(membership_source_, entry)) {
    if (!is_copy_overdue(membership_source_, entry)) return Decision::wait;
    overdue_event_time_ = std::max(overdue_event_time_, Instant{entry.time});
  }
  const auto membership = memberships_.find(event.channel());
  if (membership == memberships_.end()) return Decision::skip;
  // An outage of the log can delay the save by seconds, or set its clock back.
  const std::int64_t save_time_us = std::max(event.world_time_us(), entry.event.world_time_us());
  const std::int64_t join_time_us = membership->second.join_world_time_us;
  // The offset between two clocks excuses only an event that provably follows the join.
  const bool is_after_join = Instant{entry.earliest_time} > membership->second.presence_time;
  if (save_time_us >= join_time_us - (is_after_join ? max_clock_offset_us : 0))
    return Decision::send;
  // After an outage of a whole shard, both times are too early until it hears of another shard.
  return Instant{entry.time} >= membership->second.absence_time ? Decision::report_gap
                                                                : Decision::skip;
}

// A borrower may change the memberships, so those of a lent character are as old as the lend.
void EventView::update_membership_source(const Object& character) {
  const Instant previous_time =
      std::exchange(character_check_time_, std::min(round_time_, character_source_.confirmed_time));
  const bool has_new_loan = std::exchange(checked_loan_count_, loan_count_) != loan_count_;
  if (!character.is_lent()) {
    membership_source_ = {character_source_.shard, character_check_time_};
  } else if (has_new_loan) {
    membership_source_ = {.confirmed_time = previous_time};
  }
}

void EventView::update_memberships(const Object& character) {
  const Instant absence_time = membership_source_.confirmed_time;
  update_membership_source(character);
  if (channel_source_ == character.data) return;
  const auto previous = std::exchange(channel_source_, character.data);
  if (previous && previous->controller_state() == character.data->controller_state()) return;
  proto::ControllerState state;
  if (!state.ParseFromString(character.data->controller_state())) state.Clear();
  const ObjectId spectated_id{state.spectated()};
  if (std::exchange(spectated_id_, spectated_id) != spectated_id) spectate_time_ = absence_time;
  state.mutable_join_world_times_us()->Resize(state.channels_size(), 0);
  const auto earlier_memberships = std::exchange(memberships_, {});
  for (int index = 0; index < state.channels_size(); ++index) {
    const std::int64_t join_time_us = state.join_world_times_us(index);
    const auto earlier = earlier_memberships.find(state.channels(index));
    const bool is_unchanged =
        earlier != earlier_memberships.end() && earlier->second.join_world_time_us == join_time_us;
    if (!is_unchanged && overdue_event_time_ > absence_time) report_gap();
    memberships_[state.channels(index)] =
        is_unchanged ? earlier->second : Membership{join_time_us, absence_time, round_time_};
  }
}

}  // namespace nimbara::gateway
