#include "log/pipeline/input_router.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

// A gateway sends nothing for a disconnected client.
constexpr Duration first_input_timeout = 1s;

}  // namespace

InputRouter::InputRouter(const Authority& authority, SessionTable& sessions, DormantWaker& waker,
                         const coordinator::Coordinator& coordinator, const LeaderClock& clock,
                         RelayLink& relay)
    : authority_(authority),
      sessions_(sessions),
      waker_(waker),
      coordinator_(coordinator),
      clock_(clock),
      relay_(relay) {
  publish_schedule();
}

std::optional<proto::FromReplica> InputRouter::route_inputs(proto::Inputs& inputs) {
  std::string_view moves = inputs.moves();
  while (const std::optional<PackedMove> move = take_packed_move(moves)) {
    if (authority_.get_live_objects().find_owner(move->character) == SessionId{}) continue;
    note_input(move->character);
    *resolved_inputs_.mutable_moves() += move->bytes;
  }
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
    if (input.return_count() >= max_input_return_count) {
      if (!input.has_move()) characters_with_dropped_inputs_.insert(ObjectId{input.character()});
      continue;
    }
    input.set_return_count(input.return_count() + 1);
    if (handoffs == returned_inputs_.end()) {
      route_input(std::move(input));
    } else if (std::ssize(handoffs->second.back()) < max_queued_input_count) {
      handoffs->second.back().push_back(std::move(input));
    } else if (!input.has_move()) {
      characters_with_dropped_inputs_.insert(ObjectId{input.character()});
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
  update_routes(result);
  if (result.has_map_changed || result.has_definition_changed) publish_schedule();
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

void InputRouter::publish_link(SessionId session) {
  const coordinator::SessionHealth* health = coordinator_.find_health(session);
  relay_.send_without_wakeup(OwnerLink{session, sessions_.find_channel(session),
                                       health != nullptr ? health->get_round_trip() : Duration{}});
}

void InputRouter::flush_inputs(Instant now) {
  std::erase_if(imported_characters_, [&](const auto& entry) {
    return entry.second.has_queued_input || now >= entry.second.deadline;
  });
  if (clock_.get_offset() != published_clock_offset_) publish_schedule();
  const std::vector<SessionId> changed_sessions = sessions_.take_attachment_changes();
  for (const SessionId session : changed_sessions) {
    publish_link(session);
    record_attachment(session);
  }
  const std::size_t byte_count = resolved_inputs_.ByteSizeLong();
  if (byte_count == 0 && changed_sessions.empty()) return;
  RouteUpdate update{.inputs = std::exchange(resolved_inputs_, {})};
  for (const ObjectId character : std::exchange(unrouted_characters_, {})) {
    set_route(character, update);
  }
  relay_.send_message(std::move(update), byte_count);
}

// The former connection of a node may have lost inputs, and the node discards its backlog.
void InputRouter::record_attachment(SessionId session) {
  if (authority_.find_open_session(session) == nullptr) attached_sessions_.erase(session);
  if (!sessions_.is_attached(session) || attached_sessions_.insert(session).second) return;
  for (const auto& [character, owner] : routes_) {
    if (owner == session) characters_with_dropped_inputs_.insert(character);
  }
}

std::optional<proto::FromReplica> InputRouter::take_drop_notice() {
  if (characters_with_dropped_inputs_.empty()) return std::nullopt;
  proto::FromReplica message;
  for (const ObjectId character : std::exchange(characters_with_dropped_inputs_, {}))
    message.mutable_dropped_inputs()->add_characters(to_number(character));
  return message;
}

std::optional<SessionId> InputRouter::find_new_owner(ObjectId character) const {
  const SessionId owner = authority_.get_live_objects().find_owner(character);
  if (!sessions_.is_attached(owner) || sessions_.has_unsent_grants(owner) ||
      authority_.get_store().get(character).grant_index != authority_.get_metadata().index) {
    return std::nullopt;
  }
  return owner;
}

void InputRouter::note_input(ObjectId character) {
  if (const auto entry = imported_characters_.find(character);
      entry != imported_characters_.end()) {
    entry->second.has_queued_input = true;
  }
  if (!routes_.contains(character)) unrouted_characters_.push_back(character);
}

void InputRouter::set_route(ObjectId character, RouteUpdate& update) {
  const SessionId owner = authority_.get_live_objects().find_owner(character);
  if (std::exchange(routes_[character], owner) != owner)
    update.routes.emplace_back(character, owner);
  if (owner == SessionId{}) routes_.erase(character);
}

void InputRouter::update_routes(const ApplyResult& result) {
  RouteUpdate update;
  for (const ObjectId id : result.granted_roots) {
    if (routes_.contains(id)) set_route(id, update);
  }
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.is_movement_only && routes_.contains(change.id)) set_route(change.id, update);
  }
  if (const std::size_t byte_count = update.routes.size() * sizeof(update.routes.front())) {
    relay_.send_without_wakeup(std::move(update), byte_count);
  }
}

void InputRouter::publish_schedule() {
  const ShardMetadata& metadata = authority_.get_metadata();
  published_clock_offset_ = clock_.get_offset();
  StepSchedule schedule{coordinator::get_step_duration(metadata), published_clock_offset_};
  for (const proto::PartitionMap::Partition& partition : metadata.map.partitions()) {
    schedule.sessions.push_back(SessionId{partition.session()});
  }
  relay_.send_without_wakeup(std::move(schedule));
}

void InputRouter::route_input(proto::Input input) {
  const Object* character = authority_.get_store().find(ObjectId{input.character()});
  if (character == nullptr) return;
  if (character->session == SessionId{}) {
    if ((input.has_login() || input.has_revocation() || input.has_user_copy() ||
         input.has_refresh()) &&
        waker_.wake_if_dormant(*character)) {
      waiting_logins_[character->id] = std::move(input);
    }
    return;
  }
  // The owner gives it the priority of an action that a former owner has returned.
  if (imported_characters_.contains(character->id) && input.has_action() &&
      input.return_count() == 0) {
    input.set_return_count(1);
  }
  note_input(character->id);
  *resolved_inputs_.add_inputs() = std::move(input);
}

}  // namespace nimbara::shard
