// A session must receive each event at most once, with the saved content, and in the order of its
// stream. The checker takes the versions of the character from the last that its client had before
// the save until the first after the delivery. An event is permitted if one of them is in the
// audience, and required if all are and it was saved during the session. An area event is also
// permitted if its batch gives the character a pose in the area that holds during the event's
// transaction. It is then required too, unless the character walks out of the area within 1 s. If
// that character is borrowed, the event is in the stream that shard 0 relays. An event for
// everybody or for one character may overtake an area or channel event from 2 s after the latter's
// save, in `check_run` only if a fault window or a slow profile can have delayed it. No version
// shows a membership within a batch or a loan, so the saved changes also bound a channel's
// audience: by the order of one log, by their barriers, and otherwise by their times.
//
// A required event is lost if a later one of its stream arrives that may not overtake it, or if the
// session lasts 5 s more; in `check_safety`, until the drain. Only a gap flag between the save and
// that later event excuses it. In `check_run` a fault window or a slow profile must also explain
// the flag.
#include "tools/checker/checks/event_check.h"

#include <algorithm>

#include "tools/checker/checks/client_checks.h"

namespace nimbara::bench {
namespace {

using enum Promise;

// Between the times of two shards' records that neither a log nor a barrier orders.
constexpr Duration max_concurrent_interval = 250ms;
constexpr std::int64_t district_margin = std::int64_t{256} * quanta_per_meter;
// Outside fault windows a gateway decides on an event's audience within this time of its save.
constexpr Duration max_steady_decision_delay = 1s;
// An event for everybody or for one character overtakes an event that has waited this long.
constexpr Duration ordering_timeout = 2s;
// A gateway may decide by the present position of a character that walks across an area's edge.
constexpr double max_step_distance = 4 * quanta_per_meter;

bool is_unconditional(const proto::Event& event) {
  return event.has_character() || event.channel() == broadcast_channel_name;
}

// Each shard has a stream for the areas in and near its district, and one for all other events.
std::size_t get_stream(const Timeline& timeline, const SavedEvent& saved) {
  const proto::Event::Area& area = saved.event.area();
  const auto& districts = timeline.definition.districts();
  const bool is_local =
      saved.event.has_area() && !saved.has_borrowed_receiver &&
      (districts.empty() ||
       read_rectangle(districts[static_cast<int>(saved.shard)].area())
           .contains(read_vector(area.center()), district_margin - area.radius()));
  return 2 * to_number(saved.shard) + (is_local ? 0 : 1);
}

bool is_in_audience(const proto::Event& event, ObjectId character, const VersionCursor& version) {
  if (event.has_area()) {
    const proto::Event::Area& area = event.area();
    return version.get_details().instance == InstanceId{area.instance()} &&
           get_distance(version.get_position(), read_vector(area.center())) <= area.radius();
  }
  if (!event.has_channel()) return ObjectId{event.character()} == character;
  if (event.channel() == broadcast_channel_name) return true;
  const proto::ControllerState state = version.get_details().parse_controller_state();
  return std::ranges::count(state.channels(), event.channel()) > 0;
}

enum class EventOrder : std::uint8_t { before_change, concurrent, after_change };

EventOrder compare_with_change(const Timeline& timeline, const SavedEvent& saved,
                               const SavedMembershipChange& change) {
  using enum EventOrder;
  if (saved.shard == change.shard) {
    return std::pair(saved.batch, saved.position) < std::pair(change.batch, change.position)
               ? before_change
               : after_change;
  }
  const std::size_t shard = to_number(saved.shard);
  const std::uint64_t barrier_index =
      shard < change.barrier_indexes.size() ? change.barrier_indexes[shard] : 0;
  const SavedBatch& batch = timeline.batches[saved.batch];
  const Duration offset = batch.time - timeline.batches[change.batch].time;
  if (batch.index <= barrier_index || (barrier_index == 0 && offset < -max_concurrent_interval))
    return before_change;
  return offset > max_concurrent_interval ? after_change : concurrent;
}

// Returns whether the saved changes allow that the character's membership at the event was
// `is_member`, or nothing without such changes. With `may_be_outdated`, a gateway may have decided
// before another shard's change reached it.
std::optional<bool> allows_membership(const Timeline& timeline, ObjectId character,
                                      const SavedEvent& saved, bool is_member,
                                      bool may_be_outdated) {
  const auto changes = timeline.membership_changes.find({character, saved.event.channel()});
  if (changes == timeline.membership_changes.end()) return std::nullopt;
  bool may_have_begun = changes->second.begin()->second.is_member != is_member;
  for (const auto& [number, change] : changes->second) {
    const EventOrder order = compare_with_change(timeline, saved, change);
    if (may_have_begun &&
        (order != EventOrder::after_change || (may_be_outdated && change.shard != saved.shard)))
      return true;
    may_have_begun = change.is_member == is_member && order != EventOrder::before_change;
  }
  return may_have_begun;
}

}  // namespace

// `context` is null for the checks that hold under any timing.
class EventCheck::SessionCheck {
 public:
  SessionCheck(const EventCheck& check, const ClientHistory& client, const RunContext* context,
               const Period& session)
      : check_(check),
        timeline_(check.timeline_),
        client_(client),
        context_(context),
        character_(timeline_.find_object(client.character)),
        session_(session),
        streams_(2 * timeline_.get_shard_count()) {}

  static void check_sessions(const EventCheck& check, const ClientHistory& client,
                             const RunContext* context, const std::vector<Period>& sessions,
                             bool is_drained) {
    if (check.timeline_.find_object(client.character) == no_object) return;
    auto received = client.game_events.begin();
    for (std::size_t index = 0; index < sessions.size(); ++index) {
      SessionCheck session(check, client, context, sessions[index]);
      const bool is_last = index + 1 == sessions.size();
      for (; received != client.game_events.end() &&
             (is_last || received->time < sessions[index + 1].start);
           ++received) {
        session.check_receipt(*received);
      }
      session.check_losses(is_drained);
    }
  }

 private:
  struct Delivery {
    std::size_t event_number = 0;
    Instant time;
  };
  // Each list is in ascending event order.
  struct StreamDeliveries {
    std::vector<Delivery> conditional;
    std::vector<Delivery> unconditional;
  };

  // Returns when the first event arrived that must follow `event_number`, or Instant::max().
  [[nodiscard]] Instant find_successor_time(std::size_t event_number) const {
    const auto find_time = [&](const std::vector<Delivery>& deliveries) {
      const auto next =
          std::ranges::upper_bound(deliveries, event_number, {}, &Delivery::event_number);
      return next == deliveries.end() ? Instant::max() : next->time;
    };
    const StreamDeliveries& stream = streams_[check_.facts_[event_number].stream];
    const Instant unconditional_time = find_time(stream.unconditional);
    const Instant save_time = get_earliest_save_time(event_number);
    const bool may_be_overtaken = !is_unconditional(timeline_.events[event_number].event) &&
                                  unconditional_time - ordering_timeout >= save_time &&
                                  may_be_delayed({save_time, save_time + ordering_timeout});
    return std::min(find_time(stream.conditional),
                    may_be_overtaken ? Instant::max() : unconditional_time);
  }

  // Returns whether the event's batch has put the character into the area, and no step within
  // max_steady_decision_delay has taken it out.
  [[nodiscard]] bool is_required_at_placed_pose(const SavedEvent& saved) const {
    if (std::ranges::count(saved.placed_ids, client_.character) == 0) return false;
    const proto::Event::Area& area = saved.event.area();
    const Instant end_time = timeline_.batches[saved.batch].time + max_steady_decision_delay;
    VersionCursor version(timeline_, character_, saved.batch);
    for (; is_in_audience(saved.event, client_.character, version); version.advance()) {
      const BatchNumber next = version.get_next_batch();
      if (next == no_batch || timeline_.batches[next].time > end_time) return true;
    }
    return version.get_details().instance != InstanceId{area.instance()} ||
           get_distance(version.get_position(), read_vector(area.center())) >
               area.radius() + max_step_distance;
  }

  void report(Promise promise, const ReceivedEvent& event, std::string_view problem) const {
    check_.findings_.add_violation({promise}, "client {}: event {} at index {} of shard {} {}",
                                   client_.character, event.position, event.index, event.shard,
                                   problem);
  }

  // Returns whether the character was in the audience (or, without `is_inside`, outside it) in any
  // version that a gateway can have had between the event's save and a frame at `time`.
  [[nodiscard]] bool has_version(std::size_t event_number, Instant time, bool is_inside) const {
    const SavedEvent& saved = timeline_.events[event_number];
    const Instant start_time = get_earliest_save_time(event_number);
    const auto next_update =
        std::ranges::upper_bound(client_.own_updates, time, {}, &OwnUpdate::time);
    const Tick last_tick =
        next_update == client_.own_updates.end() ? Tick{UINT64_MAX} : next_update->state.tick;
    VersionCursor version(timeline_, character_,
                          std::min(saved.batch, find_shown_batch(client_, timeline_, start_time)));
    for (; is_in_audience(saved.event, client_.character, version) != is_inside;
         version.advance()) {
      const BatchNumber next = version.get_next_batch();
      if (next == no_batch || (next > saved.batch && timeline_.batches[next].tick > last_tick))
        return false;
    }
    return true;
  }

  [[nodiscard]] Instant get_earliest_save_time(std::size_t event_number) const {
    const Instant time = check_.facts_[event_number].save_period.start;
    if (context_ == nullptr) return time;
    return std::max(time, timeline_.batches[timeline_.events[event_number].batch].time -
                              clock_mapping_tolerance);
  }

  void check_receipt(const ReceivedEvent& event) {
    const auto entry = check_.event_numbers_.find({event.shard, event.index, event.position});
    if (entry == check_.event_numbers_.end()) {
      return report(complete_log, event, "arrived, but the log has no such event with an audience");
    }
    const std::size_t number = entry->second;
    if (event.content_hash != timeline_.events[number].content_hash) {
      report(complete_log, event, "differs from the saved one");
    }
    if (!receipt_times_.try_emplace(number, event.time).second)
      return report(no_duplicate, event, "arrived twice");
    const SavedEvent& saved = timeline_.events[number];
    const bool has_inside_version = has_version(number, event.time, /*is_inside=*/true);
    if (std::ranges::count(saved.placed_ids, client_.character) == 0 &&
        !allows_membership(timeline_, client_.character, saved, /*is_member=*/true,
                           has_inside_version)
             .value_or(has_inside_version)) {
      report(complete_log, event, "arrived outside its audience");
    }
    if (find_successor_time(number) != Instant::max()) {
      return report(tick_order, event, "arrived after a later one of its stream");
    }
    StreamDeliveries& stream = streams_[check_.facts_[number].stream];
    (is_unconditional(timeline_.events[number].event) ? stream.unconditional : stream.conditional)
        .push_back({number, event.time});
  }

  // Returns when the event must have arrived, or Instant::max().
  [[nodiscard]] Instant get_deadline(const SavedEvent& saved) const {
    if (context_ == nullptr) return Instant::max();
    const Instant time = timeline_.batches[saved.batch].time;
    Dependencies dependencies{{character_}, {saved.shard}};
    const bool is_city_event = get_stream(timeline_, saved) % 2 == 1;
    if (is_city_event) dependencies.shards.emplace_back();  // Shard 0 relays it.
    const Instant deadline = context_->get_deadline(time, dependencies);
    return deadline + context_->find_client(character_)->get_round_trip_delay({time, session_.end});
  }

  // Returns whether a fault or the network profile can have delayed the event.
  [[nodiscard]] bool may_be_delayed(const Period& period) const {
    if (context_ == nullptr || context_->overlaps_fault_window(period)) return true;
    const ClientFacts& client = *context_->find_client(character_);
    return client.may_coalesce_steps() && client.get_round_trip_delay(period) > Duration{};
  }

  void check_loss(std::size_t number, bool is_drained) const {
    const SavedEvent& saved = timeline_.events[number];
    const EventFacts& facts = check_.facts_[number];
    const ReceivedEvent id{{}, saved.shard, timeline_.batches[saved.batch].index, saved.position};
    const auto receipt = receipt_times_.find(number);
    Period wait{get_earliest_save_time(number), get_deadline(saved)};
    if (receipt != receipt_times_.end()) {
      if (receipt->second > wait.end) report(seamless_city, id, "arrived over 5 s late");
      return;
    }
    if (const Instant time = find_successor_time(number); time != Instant::max()) {
      wait.end = time;
    } else if (wait.end > session_.end ||
               (context_ == nullptr && (!is_drained || facts.save_period.end == Instant::max()))) {
      return;
    } else {
      wait.end = session_.end;
    }
    if (const Period start{wait.start, wait.start + max_steady_decision_delay};
        !may_be_delayed(start)) {
      wait.end = std::min(wait.end, start.end);
    } else if (std::ranges::any_of(client_.event_gap_times,
                                   [&](Instant time) { return wait.contains(time); })) {
      return;
    }
    if (is_required_at_placed_pose(saved) ||
        (!has_version(number, wait.end, /*is_inside=*/false) &&
         !allows_membership(timeline_, client_.character, saved, /*is_member=*/false,
                            /*may_be_outdated=*/false)
              .value_or(false))) {
      report(seamless_city, id, "is lost without a gap flag that a fault explains");
    }
  }

  void check_losses(bool is_drained) const {
    VersionCursor version(timeline_, character_);
    for (std::size_t number = 0; number < timeline_.events.size(); ++number) {
      if (!session_.contains(get_earliest_save_time(number))) continue;
      const SavedEvent& saved = timeline_.events[number];
      version.seek_batch(saved.batch);
      if (is_in_audience(saved.event, client_.character, version) ||
          is_required_at_placed_pose(saved)) {
        check_loss(number, is_drained);
      }
    }
  }

  const EventCheck& check_;
  const Timeline& timeline_;
  const ClientHistory& client_;
  const RunContext* context_;
  ObjectNumber character_;
  Period session_;
  std::vector<StreamDeliveries> streams_;
  HashMap<std::size_t, Instant> receipt_times_;  // By event number.
};

EventCheck::EventCheck(const History& history, const Timeline& timeline, Findings& findings)
    : timeline_(timeline), findings_(findings), facts_(timeline.events.size()) {
  HashMap<std::pair<ObjectId, std::uint64_t>, Period> action_periods;
  for (const SavedEvent& saved : timeline.events) {
    action_periods[{saved.actor, saved.action_sequence}] = EventFacts{}.save_period;
  }
  for (const ClientHistory& client : history.clients) {
    for (const ActionInput& input : client.actions) {
      const auto entry = action_periods.find({client.character, input.sequence});
      if (entry != action_periods.end()) entry->second.start = input.send_time;
    }
    for (const ReceivedResult& result : client.results) {
      const auto entry = action_periods.find({client.character, result.sequence});
      if (entry != action_periods.end())
        entry->second.end = std::min(entry->second.end, result.time);
    }
  }
  std::vector<Instant> send_times(timeline.get_shard_count(), Instant::min());
  for (std::size_t number = 0; number < facts_.size(); ++number) {
    const SavedEvent& saved = timeline.events[number];
    const Period& period = action_periods.at({saved.actor, saved.action_sequence});
    Instant& send_time = send_times[to_number(saved.shard)];
    send_time = std::max(send_time, period.start);
    facts_[number] = {get_stream(timeline, saved), {send_time, period.end}};
    event_numbers_[{saved.shard, timeline.batches[saved.batch].index, saved.position}] = number;
  }
}

void EventCheck::check_client(const ClientHistory& client, bool is_drained) const {
  SessionCheck::check_sessions(*this, client, nullptr, list_sessions(client, Instant::max()),
                               is_drained);
}

void EventCheck::audit_client(const RunContext& context, const ClientFacts& client) const {
  SessionCheck::check_sessions(*this, *client.history, &context, client.sessions,
                               /*is_drained=*/true);
}

}  // namespace nimbara::bench
