#include "log/relay/input_queues.h"

#include <algorithm>
#include <set>

#include "protocol/codec/packed_moves.h"

namespace nimbara::shard {

void InputQueues::set_link(OwnerLink link) {
  const SessionId session = link.session;
  if (link.connection) {
    links_[session] = std::move(link);
  } else {
    links_.erase(session);
  }
}

void InputQueues::install_routes(const std::vector<std::pair<ObjectId, SessionId>>& routes) {
  std::set<SessionId> former_owners;
  for (const auto& [character, owner] : routes) {
    former_owners.insert(std::exchange(routes_[character], owner));
    if (owner == SessionId{}) routes_.erase(character);
  }
  for (const SessionId session : former_owners) {
    auto entry = queues_.extract(session);
    // The queue of a failed node may be arbitrarily old, and gateways resend what still matters.
    if (entry && links_.contains(session)) {
      queue_inputs(*entry.mapped().message.mutable_inputs(), Source::apply);
    } else if (entry) {
      record_loss(SessionId{}, entry.mapped().message.inputs());
    }
    if (auto dropped = dropped_characters_.extract(session))
      dropped_characters_[SessionId{}].merge(dropped.mapped());
  }
}

void InputQueues::queue_inputs(proto::Inputs& inputs, Source source) {
  inputs.set_moves(queue_moves(inputs.moves()));
  int remaining_count = 0;
  for (int index = 0; index < inputs.inputs_size(); ++index) {
    proto::Input& input = *inputs.mutable_inputs(index);
    const SessionId owner = find_owner(ObjectId{input.character()});
    if (owner == SessionId{} || (source == Source::gateway && input.has_login())) {
      inputs.mutable_inputs()->SwapElements(index, remaining_count++);
      continue;
    }
    Queue& queue = queues_[owner];
    if (!input.has_move()) queue.send_time = Instant::min();
    proto::Inputs& queued = *queue.message.mutable_inputs();
    if (queued.inputs_size() < max_queued_input_count || links_.contains(owner)) {
      *queued.add_inputs() = std::move(input);
    } else if (!input.has_move()) {
      dropped_characters_[owner].insert(ObjectId{input.character()});
    }
  }
  inputs.mutable_inputs()->DeleteSubrange(remaining_count, inputs.inputs_size() - remaining_count);
}

Instant InputQueues::send_due_inputs(Instant now) {
  const Instant step_time = now + schedule_.step - get_step_phase(now);
  Instant deadline = Instant::max();
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [session, queue] = *entry;
    const auto link = links_.find(session);
    if (!queue.send_time) {
      const Duration round_trip = link == links_.end() ? Duration{} : link->second.round_trip;
      queue.send_time = get_move_send_time(now, step_time - log_timing.move_margin - round_trip);
    }
    if (link == links_.end()) {
      ++entry;
    } else if (now < *queue.send_time) {
      deadline = std::min(deadline, *queue.send_time);
      ++entry;
    } else {
      send_queue(queue, link->second);
      entry = queues_.erase(entry);
    }
  }
  return deadline;
}

void InputQueues::send_all_inputs() {
  for (const auto& [session, queue] : std::exchange(queues_, {})) {
    if (const auto link = links_.find(session); link != links_.end()) {
      send_queue(queue, link->second);
    }
  }
}

std::vector<ObjectId> InputQueues::take_dropped_characters() {
  std::vector<ObjectId> characters;
  std::erase_if(dropped_characters_, [&](const auto& entry) {
    const auto link = links_.find(entry.first);
    if (entry.first != SessionId{} &&
        (link == links_.end() ||
         link->second.connection->get_queued_byte_count() > max_unsent_byte_count_ / 2)) {
      return false;
    }
    characters.insert(characters.end(), entry.second.begin(), entry.second.end());
    return true;
  });
  return characters;
}

std::array<proto::FromReplica, 2> InputQueues::make_move_deadlines(Duration send_time,
                                                                   Instant now) const {
  Duration max_round_trip{};
  for (const SessionId session : schedule_.sessions) {
    if (const auto link = links_.find(session); link != links_.end()) {
      max_round_trip = std::max(max_round_trip, link->second.round_trip);
    }
  }
  const auto make_message = [&](Duration transit_time) {
    proto::FromReplica message;
    message.mutable_move_deadline()->set_step_ns(schedule_.step.count());
    message.mutable_move_deadline()->set_deadline_ns(
        (send_time % schedule_.step - get_step_phase(now) - transit_time).count());
    return message;
  };
  return {make_message({}), make_message(max_round_trip / 2)};
}

SessionId InputQueues::find_owner(ObjectId character) const {
  const auto route = routes_.find(character);
  return route == routes_.end() ? SessionId{} : route->second;
}

Duration InputQueues::get_step_phase(Instant now) const {
  return (now.time_since_epoch() + schedule_.world_clock_offset) % schedule_.step;
}

std::string InputQueues::queue_moves(std::string_view moves) {
  std::string unrouted_moves;
  while (const std::optional<PackedMove> move = take_packed_move(moves)) {
    const SessionId owner = find_owner(move->character);
    if (owner == SessionId{}) {
      unrouted_moves += move->bytes;
      continue;
    }
    std::string& queued_moves = *queues_[owner].message.mutable_inputs()->mutable_moves();
    if (queued_moves.size() < max_queued_move_byte_count || links_.contains(owner)) {
      queued_moves += move->bytes;
    }
  }
  return unrouted_moves;
}

void InputQueues::send_queue(const Queue& queue, const OwnerLink& link) {
  if (link.connection->get_queued_byte_count() > max_unsent_byte_count_)
    return record_loss(link.session, queue.message.inputs());
  link.connection->send(queue.message.SerializeAsString());
  link.connection->flush_messages();
}

void InputQueues::record_loss(SessionId owner, const proto::Inputs& inputs) {
  for (const proto::Input& input : inputs.inputs()) {
    if (!input.has_move()) dropped_characters_[owner].insert(ObjectId{input.character()});
  }
}

}  // namespace nimbara::shard
