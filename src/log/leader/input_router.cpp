#include "log/leader/input_router.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

// From this long before a step, plus the owner's round trip, moves are relayed at once.
constexpr Duration step_margin = 2ms;
// A gateway sends nothing for a disconnected client.
constexpr Duration first_input_timeout = 1s;

}  // namespace

void InputRouter::route_inputs(proto::Inputs& inputs, bool is_returned) {
  std::string_view moves = inputs.moves();
  while (const std::optional<PackedMove> move = take_packed_move(moves)) route_move(*move);
  for (proto::Input& input : *inputs.mutable_inputs()) {
    if (is_returned) {
      if (input.return_count() >= max_input_return_count) continue;
      input.set_return_count(input.return_count() + 1);
    }
    route_input(std::move(input));
  }
}

void InputRouter::handle_applied(const proto::Record& record, const ApplyResult& result,
                                 Instant now) {
  if (record.has_import_entries()) {
    for (const ObjectId id : result.granted_roots) {
      const Object* root = authority_.get_store().find(id);
      if (root == nullptr || root->data->input().login_nonce() == 0) continue;
      imported_characters_[id] = {.deadline = now + first_input_timeout};
    }
  }
  if (!record.has_wake()) return;
  const auto entry = waiting_logins_.find(ObjectId{record.wake().object()});
  if (entry == waiting_logins_.end()) return;
  proto::Input login = std::move(entry->second);
  waiting_logins_.erase(entry);
  if (result.verdict == proto::VERDICT_ACCEPTED || result.verdict == proto::VERDICT_DUPLICATE) {
    route_input(std::move(login));
  }
}

bool InputRouter::is_awaiting_inputs(ObjectId root) const {
  const ObjectStore& store = authority_.get_store();
  const Object* object = store.find(root);
  return object != nullptr && object->is_root() &&
         std::ranges::any_of(store.collect_group(*object),
                             [&](ObjectId id) { return imported_characters_.contains(id); });
}

Instant InputRouter::flush_inputs(Instant now, std::optional<Instant> step_time,
                                  const coordinator::Coordinator& coordinator) {
  std::erase_if(imported_characters_, [&](const auto& entry) {
    return entry.second.has_queued_input || now >= entry.second.deadline;
  });
  Instant deadline = Instant::max();
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [session, queue] = *entry;
    if (!step_time) {
      queue.send_time = now;
    } else if (!queue.send_time) {
      const coordinator::SessionHealth* health = coordinator.find_health(session);
      const Duration round_trip = health != nullptr ? health->get_round_trip() : Duration{};
      queue.send_time = get_move_send_time(now, *step_time - step_margin - round_trip);
    }
    if (!sessions_.is_attached(session) && authority_.find_open_session(session) != nullptr) {
      ++entry;
    } else if (now < *queue.send_time) {
      deadline = std::min(deadline, *queue.send_time);
      ++entry;
    } else {
      sessions_.send(session, queue.message);
      entry = queues_.erase(entry);
    }
  }
  return deadline;
}

void InputRouter::route_move(const PackedMove& move) {
  const SessionId owner = authority_.get_tally().find_owner(move.character);
  if (owner == SessionId{}) return;
  if (const auto entry = imported_characters_.find(move.character);
      entry != imported_characters_.end()) {
    entry->second.has_queued_input = true;
  }
  std::string& moves = *queues_[owner].message.mutable_inputs()->mutable_moves();
  if (moves.size() < max_queued_move_byte_count || sessions_.is_attached(owner))
    moves += move.bytes;
}

void InputRouter::route_input(proto::Input input) {
  const Object* character = authority_.get_store().find(ObjectId{input.character()});
  if (character == nullptr) return;
  if (character->session == SessionId{}) {
    if (input.has_login() && waker_.wake_if_dormant(*character)) {
      waiting_logins_[character->id] = std::move(input);
    }
    return;
  }
  if (const auto entry = imported_characters_.find(character->id);
      entry != imported_characters_.end()) {
    entry->second.has_queued_input = true;
    // The owner gives it the priority of an action that a former owner has returned.
    if (input.has_action() && input.return_count() == 0) input.set_return_count(1);
  }
  Queue& queue = queues_[character->session];
  if (!input.has_move()) queue.send_time = Instant::min();
  proto::Inputs& inputs = *queue.message.mutable_inputs();
  if (inputs.inputs_size() < max_queued_input_count || sessions_.is_attached(character->session)) {
    *inputs.add_inputs() = std::move(input);
  }
}

void send_move_deadlines(const ShardMetadata& metadata, const coordinator::Coordinator& coordinator,
                         std::int64_t world_time_us, const proto::Inputs& inputs, PeerTable& peers,
                         ConnectionId connection) {
  if (!inputs.has_send_time_ns()) return;
  Duration max_round_trip{};
  for (const proto::PartitionMap::Partition& partition : metadata.map.partitions()) {
    if (const auto* health = coordinator.find_health(SessionId{partition.session()})) {
      max_round_trip = std::max(max_round_trip, health->get_round_trip());
    }
  }
  const Duration step = coordinator::get_step_duration(metadata);
  const Duration deadline =
      Duration{inputs.send_time_ns()} % step - std::chrono::microseconds{world_time_us} % step;
  proto::FromReplica message;
  message.mutable_move_deadline()->set_step_ns(step.count());
  for (const Duration transit_time : {Duration{}, max_round_trip / 2}) {
    message.mutable_move_deadline()->set_deadline_ns((deadline - transit_time).count());
    peers.send(connection, message);
  }
}

}  // namespace nimbara::shard
