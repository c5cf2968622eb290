#include "log/pipeline/input_router.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

// From this long before a step, plus the owner's round trip, moves are relayed at once.
constexpr Duration step_margin = 2ms;
// A gateway sends nothing for a disconnected client.
constexpr Duration first_input_timeout = 1s;

}  // namespace

std::optional<proto::FromReplica> InputRouter::route_inputs(proto::Inputs& inputs) {
  std::string_view moves = inputs.moves();
  std::vector<std::pair<PackedMove, SessionId>> routes;
  while (const std::optional<PackedMove> move = take_packed_move(moves)) {
    // A loop of lookups alone keeps several cache misses in flight.
    routes.emplace_back(*move, authority_.get_tally().find_owner(move->character));
  }
  for (const auto& [move, owner] : routes) queue_move(move, owner);
  std::optional<proto::FromReplica> refusal;
  for (proto::Input& input : *inputs.mutable_inputs()) {
    if (input.has_login() && sessions_.get_restrictions().is_waking_restricted() &&
        waker_.needs_capacity(ObjectId{input.character()})) {
      *(refusal ? *refusal : refusal.emplace()).mutable_inputs()->add_inputs() = std::move(input);
    } else {
      route_input(std::move(input));
    }
  }
  return refusal;
}

void InputRouter::route_returned_inputs(SessionId former_owner, proto::Inputs& inputs) {
  const auto handoffs = returned_inputs_.find(former_owner);
  for (proto::Input& input : *inputs.mutable_inputs()) {
    if (input.return_count() >= max_input_return_count) continue;
    input.set_return_count(input.return_count() + 1);
    if (handoffs == returned_inputs_.end()) {
      route_input(std::move(input));
    } else if (std::ssize(handoffs->second.back()) < max_queued_input_count) {
      handoffs->second.back().push_back(std::move(input));
    }
  }
}

void InputRouter::handle_handoff_applied(SessionId session) {
  const auto handoffs = returned_inputs_.find(session);
  if (handoffs == returned_inputs_.end()) return;
  std::map<SessionId, proto::FromReplica> moves_by_owner;
  for (proto::Input& input : handoffs->second.front()) {
    const std::optional<SessionId> owner = find_new_owner(ObjectId{input.character()});
    if (owner && input.has_move()) {
      *moves_by_owner[*owner].mutable_inputs()->add_inputs() = std::move(input);
    } else {
      route_input(std::move(input));
    }
  }
  handoffs->second.pop_front();
  if (handoffs->second.empty()) returned_inputs_.erase(handoffs);

  if (const auto queue = queues_.find(session); queue != queues_.end()) {
    const std::string bytes =
        std::exchange(*queue->second.message.mutable_inputs()->mutable_moves(), {});
    std::string_view moves = bytes;
    while (const std::optional<PackedMove> move = take_packed_move(moves)) {
      if (const std::optional<SessionId> owner = find_new_owner(move->character)) {
        *moves_by_owner[*owner].mutable_inputs()->mutable_moves() += move->bytes;
      } else {
        queue_move(*move, authority_.get_tally().find_owner(move->character));
      }
    }
  }

  // A node keeps the moves of unknown characters while a Grant is incomplete.
  proto::FromReplica grant_start;
  grant_start.mutable_grant()->set_is_partial(true);
  for (const auto& [owner, message] : moves_by_owner) {
    sessions_.send(owner, grant_start);
    sessions_.send(owner, message);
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

std::optional<SessionId> InputRouter::find_new_owner(ObjectId character) const {
  const SessionId owner = authority_.get_tally().find_owner(character);
  if (!sessions_.is_attached(owner) || sessions_.has_unsent_grants(owner) ||
      authority_.get_store().get(character).grant_index != authority_.get_metadata().index) {
    return std::nullopt;
  }
  return owner;
}

void InputRouter::queue_move(const PackedMove& move, SessionId owner) {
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
