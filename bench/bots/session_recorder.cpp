#include "bench/bots/session_recorder.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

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
      break;
  }
  return std::nullopt;
}

}  // namespace

SessionRecorder::SessionRecorder(Environment& environment, ClientHistory identity,
                                 std::vector<std::string> gateway_addresses)
    : environment_(environment),
      recorder_(std::move(identity)),
      gateway_addresses_(std::move(gateway_addresses)) {}

void SessionRecorder::record_login(Instant scheduled_time) {
  recorder_.record_connection_event({ConnectionEventType::login_scheduled, scheduled_time});
}

void SessionRecorder::record_close_request() {
  recorder_.record_connection_event(
      {ConnectionEventType::close_requested, environment_.get_time()});
}

void SessionRecorder::record_client_event(const nimbara::ConnectionEvent& event,
                                          const Client& client) {
  const std::optional<ConnectionEventType> type = to_history_type(event.type);
  if (!type) return;
  const auto gateway_index = static_cast<std::uint32_t>(
      std::ranges::find(gateway_addresses_, event.address) - gateway_addresses_.begin());
  recorder_.record_connection_event(
      {*type, environment_.get_time(), gateway_index, client.get_login_epoch(), event.detail});
}

void SessionRecorder::record_move(std::uint64_t sequence, Instant scheduled_time,
                                  Vector3 velocity_mm_per_s) {
  recorder_.record_move({sequence, scheduled_time, environment_.get_time(), velocity_mm_per_s});
}

void SessionRecorder::record_result(const proto::ActionResult& result) {
  recorder_.record_result(
      {result.sequence(), environment_.get_time(), result.code(), ObjectId{result.object()}});
}

void SessionRecorder::record_private_state(const PrivateState& state) {
  PrivateUpdate update{
      .time = environment_.get_time(), .balance = state.balance, .tick = state.tick};
  for (const HeldItem& item : state.inventory) update.items.push_back(item.id);
  recorder_.record_private_update(std::move(update));
}

void SessionRecorder::record_frame(const ViewFrame& frame, const Client& client) {
  recorder_.begin_frame(environment_.get_time());
  if (frame.is_reset) {
    recorder_.record_view_reset();
  } else {
    for (const ObjectId id : frame.removals) recorder_.record_view_removal(id);
  }
  const InstanceId instance = client.get_private_state().pose.instance;
  for (const ObjectUpdate& update : frame.updates) recorder_.prefetch_object(update.view_index);
  for (const ObjectUpdate& update : frame.updates) {
    const std::uint32_t hash =
        update.has_new_details
            ? hash_public_state(
                  client.get_view()[update.view_index].details->serialized_public_state)
            : recorder_.get_public_state_hash(update.id, update.view_index);
    recorder_.record_view_update({update.id, update.tick, instance, update.position,
                                  update.last_move_sequence, update.last_action_sequence, hash},
                                 update.view_index);
  }
}

void SessionRecorder::record_game_event(const GameEvent& event) {
  recorder_.record_game_event(
      {environment_.get_time(), event.shard, to_number(event.index), event.position,
       hash_event_content(event.actor, event.name, event.payload.SerializeAsString(),
                          event.channel)});
}

void SessionRecorder::record_received_bytes(std::size_t byte_count) {
  recorder_.record_received_bytes(environment_.get_time(), byte_count);
}

}  // namespace nimbara::bench
