#include "tools/bots/session_recorder.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/codec/message_fingerprint.h"
#include "view_decoder.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t lookups_per_yield = 256;

std::optional<ConnectionEventType> to_history_type(nimbara::ConnectionEvent::Type type) {
  using Type = nimbara::ConnectionEvent::Type;
  switch (type) {
    case Type::logged_in:
      return ConnectionEventType::logged_in;
    case Type::switched:
      return ConnectionEventType::gateway_switched;
    case Type::active_closed:
    case Type::standby_closed:
      return ConnectionEventType::connection_lost;
    case Type::session_ended:
      return ConnectionEventType::session_ended;
    case Type::standby_ready:
    case Type::login_waiting:
      break;
  }
  return std::nullopt;
}

}  // namespace

SessionRecorder::SessionRecorder(Environment& environment, ClientHistory identity,
                                 std::vector<std::string> gateway_addresses,
                                 std::function<void()> yield_thread, bool decodes_only_own_group)
    : environment_(environment),
      recorder_(std::move(identity)),
      stores_frames_(decodes_only_own_group && recorder_.is_sampled()),
      gateway_addresses_(std::move(gateway_addresses)),
      yield_thread_(std::move(yield_thread)) {}

void SessionRecorder::record_login(Instant scheduled_time) {
  recorder_.record_connection_event({ConnectionEventType::login_scheduled, scheduled_time});
}

void SessionRecorder::record_close_request() {
  recorder_.record_connection_event({ConnectionEventType::close_requested, stamp_event()});
}

void SessionRecorder::record_client_event(const nimbara::ConnectionEvent& event,
                                          const Client& client) {
  const std::optional<ConnectionEventType> type = to_history_type(event.type);
  if (!type) return;
  const auto gateway_index = static_cast<std::uint32_t>(
      std::ranges::find(gateway_addresses_, event.address) - gateway_addresses_.begin());
  recorder_.record_connection_event(
      {*type, stamp_event(), gateway_index, client.get_login_epoch(), event.detail});
}

void SessionRecorder::record_result(const proto::ActionResult& result) {
  recorder_.record_result(
      {result.sequence(), stamp_event(), result.code(), ObjectId{result.object()}});
}

void SessionRecorder::record_private_state(const PrivateState& state) {
  PrivateUpdate update{.time = stamp_event(), .balance = state.balance, .tick = state.tick};
  update.is_incomplete = !state.is_inventory_complete;
  for (const HeldItem& item : state.inventory) update.items.push_back(item.id);
  recorder_.record_private_update(std::move(update));
}

void SessionRecorder::record_frame(const ViewFrame& frame, const Client& client) {
  const Instant time = stamp_event();
  instance_ = client.get_private_state().pose.instance;
  recorder_.record_frame_timing({time, stamp_lag_.value_or(Duration{}),
                                 environment_.get_time() - time, message_fingerprint_});
  if (stores_frames_) {
    stored_frames_.push_back({time, instance_, frame.is_reset, std::string(frame.encoded_view)});
    for (const proto::Rectangle* area : frame.withheld_areas)
      stored_frames_.back().withheld_areas.push_back(*area);
  } else {
    record_view(time, frame, client.get_view());
  }
}

// A session's first frame resets the view, so one decoder serves all sessions.
void SessionRecorder::decode_stored_frames() {
  yield_thread_ = {};
  sdk::ViewDecoder decoder(/*decodes_only_own_group=*/false);
  for (; !stored_frames_.empty(); stored_frames_.pop_front()) {
    StoredFrame& stored = stored_frames_.front();
    proto::Frame message;
    message.set_view(std::move(stored.encoded_view));
    if (stored.is_reset) message.mutable_welcome();
    message.mutable_own_pose()->set_instance(to_number(stored.instance));
    message.mutable_withheld_areas()->Add(stored.withheld_areas.begin(),
                                          stored.withheld_areas.end());
    sdk::ViewChanges changes;
    if (const std::optional<std::string> error = decoder.apply_frame(message, changes)) {
      throw std::runtime_error(fmt::format("a sampled bot can't decode a frame: {}", *error));
    }
    instance_ = stored.instance;
    record_view(stored.time,
                {.is_reset = stored.is_reset,
                 .removals = changes.removals,
                 .updates = changes.updates,
                 .discarded_objects = changes.discarded_objects},
                decoder.get_objects());
  }
}

ClientHistory SessionRecorder::take_history() && {
  decode_stored_frames();
  return std::move(recorder_).take_history();
}

void SessionRecorder::record_view(Instant time, const ViewFrame& frame,
                                  std::span<const ViewObject> objects) {
  recorder_.begin_frame(time);
  record_discarded_objects(frame.discarded_objects);
  if (frame.is_reset) {
    recorder_.record_view_reset();
  } else {
    for (const ObjectId id : frame.removals) recorder_.record_view_removal(id);
  }
  if (recorder_.is_sampled()) {
    for (const ObjectUpdate& update : frame.updates) recorder_.prefetch_object(update.view_index);
  }
  for (const ObjectUpdate& update : frame.updates) {
    if (!update.is_entry && !recorder_.needs_states(update.id)) {
      recorder_.record_tick_change(update.id, update.previous_tick, update.tick);
      continue;
    }
    count_lookup();
    const std::uint32_t hash =
        update.has_new_details
            ? hash_public_state(objects[update.view_index].details->serialized_public_state)
            : recorder_.get_public_state_hash(update.id, update.view_index);
    recorder_.record_view_update(make_state(update, hash), update.view_index);
  }
}

void SessionRecorder::record_game_event(const GameEvent& event) {
  recorder_.record_game_event(
      {stamp_event(), event.shard, to_number(event.index), event.position,
       hash_event_content(event.actor, event.name, event.payload.SerializeAsString(),
                          event.channel)});
}

void SessionRecorder::record_discarded_objects(std::span<const ViewObject> objects) {
  for (const ViewObject& object : objects) {
    if (recorder_.needs_states(object.id)) continue;
    count_lookup();
    recorder_.record_last_state(
        make_state(object, hash_public_state(object.details->serialized_public_state)));
  }
}

void SessionRecorder::begin_event(const NetworkEvent& event) {
  event_time_ = std::max(event_time_, event.stamp.time);
  stamp_lag_ = event.stamp.max_lag + (event_time_ - event.stamp.time);
  if (event.message.empty()) return;
  recorder_.record_received_bytes(event_time_, event.message.size());
  if (recorder_.is_sampled()) message_fingerprint_ = compute_message_fingerprint(event.message);
}

void SessionRecorder::count_lookup() {
  if (++lookup_count_ % lookups_per_yield == 0 && yield_thread_) yield_thread_();
}

Instant SessionRecorder::stamp_event() {
  if (!stamp_lag_) event_time_ = environment_.get_time();
  return event_time_;
}

ObservedState SessionRecorder::make_state(const ObjectState& object,
                                          std::uint32_t public_state_hash) const {
  return {object.id,
          object.tick,
          instance_,
          object.position,
          object.last_move_sequence,
          object.last_action_sequence,
          public_state_hash};
}

}  // namespace nimbara::bench
