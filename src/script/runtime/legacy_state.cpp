#include "script/runtime/legacy_state.h"

#include <algorithm>

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::script {
namespace {

using Trigger = proto::ScriptState::Trigger;

// An object whose kept calls have this size receives no further one.
constexpr std::size_t max_destination_byte_count = 16'384;

bool is_presence_call(const Call& call) {
  const HandlerType type = get_handler_type(call);
  return type >= HandlerType::login && type <= HandlerType::zone_leave;
}

// The kept calls are older than the triggers, which are older than the queued changes.
bool convert_presence_calls(proto::ServerState& state) {
  proto::ScriptState& script = *state.mutable_script();
  google::protobuf::RepeatedPtrField<PresenceChange> changes;
  const auto add_change = [&](const auto& source, bool is_entry) -> PresenceChange& {
    PresenceChange& change = *changes.Add();
    change.set_zone(source.name());
    change.set_is_entry(is_entry);
    change.set_definition_version(source.definition_version());
    return change;
  };
  for (Call& call : std::exchange(*script.mutable_failed_calls(), {})) {
    if (call.root() == 0 && is_presence_call(call)) {
      const HandlerType type = get_handler_type(call);
      add_change(call, type == HandlerType::login || type == HandlerType::zone_enter)
          .set_successor_count(call.successor_count());
    } else {
      *script.add_failed_calls() = std::move(call);
    }
  }
  for (Trigger& trigger : std::exchange(*script.mutable_triggers(), {})) {
    if (const Trigger::Type type = trigger.type(); type != Trigger::TYPE_KEY_CLAIM) {
      add_change(trigger, type == Trigger::TYPE_LOGIN || type == Trigger::TYPE_ZONE_ENTER);
    } else {
      *script.add_triggers() = std::move(trigger);
    }
  }
  if (changes.empty()) return false;
  changes.MergeFrom(state.presence().changes());
  state.mutable_presence()->mutable_changes()->Swap(&changes);
  return true;
}

// Release 0.2.0 saved a claim as a trigger. It becomes a KeyClaim unless its subject has left.
Outcome convert_claim_trigger(game::Transaction& transaction, Host& host,
                              proto::ScriptState state) {
  const ObjectId root = transaction.get_actor_id();
  const Trigger trigger = state.triggers(0);
  const ObjectId subject{trigger.subject()};
  state.mutable_triggers()->DeleteSubrange(0, 1);
  set_script_state(transaction, root, std::move(state));
  if (transaction.get_store().contains(subject)) {
    transaction.begin_key_claim(subject, trigger.name());
    return {};
  }
  const std::optional<ObjectId> key_owner =
      host.request_key_owner(trigger.name(), {.digest = trigger.subject()});
  if (!key_owner) return {.must_rerun = true, .parties = {root}};
  add_kept_call(transaction, root, make_claim_call(subject, trigger.name(), *key_owner == subject));
  return {};
}

// Release 0.3.0 kept an item's call in its holder. Overflow accounts have calls of another root.
Outcome move_calls(game::Transaction& transaction, Host& host, proto::ScriptState state) {
  const ObjectId actor = transaction.get_actor_id();
  const ObjectStore& store = transaction.get_store();
  const auto is_writable = [&](ObjectId id) {
    const Object* object = store.find(id);
    return object != nullptr && !host.is_locked(store.get_root(*object));
  };
  const auto has_capacity = [&](ObjectId id) {
    return game::count_bytes(get_script_state(store.get(id)).failed_calls()) <
           max_destination_byte_count;
  };
  const bool is_overflow_account = state.failed_calls(0).root() != 0;
  const ObjectId root = is_overflow_account ? ObjectId{state.failed_calls(0).root()} : actor;
  const bool is_root_absent = !is_writable(root);
  if (is_root_absent && host.request_object(root))
    return {.must_rerun = true, .parties = {actor, root}};

  const int call_count = state.failed_calls_size();
  for (Call& call : std::exchange(*state.mutable_failed_calls(), {})) {
    const ObjectId subject = get_subject(call);
    if (subject == root && is_root_absent) continue;  // A call ends with its deleted subject.
    const ObjectId destination = is_writable(subject) ? subject : root;
    if (destination != actor && is_writable(destination) && has_capacity(destination)) {
      call.clear_root();
      add_kept_call(transaction, destination, std::move(call));
    } else {
      *state.add_failed_calls() = std::move(call);
    }
  }
  if (state.failed_calls_size() == call_count) return {.is_postponed = true};
  if (is_overflow_account && state.failed_calls().empty()) {
    transaction.delete_with_contents(actor);
  } else {
    set_script_state(transaction, actor, std::move(state));
  }
  return {};
}

}  // namespace

bool has_legacy_presence(const proto::ServerState& state) {
  return !state.script().zones().empty() || state.script().login_epoch() != 0;
}

void convert_presence(proto::ServerState& state) {
  const bool is_converted = state.has_presence();
  proto::PresenceState& presence = *state.mutable_presence();
  if (!is_converted) {
    *presence.mutable_zones() = state.script().zones();
    presence.set_login_epoch(state.script().login_epoch());
  }
  state.mutable_script()->clear_zones();
  state.mutable_script()->clear_login_epoch();
}

bool is_legacy_call(ObjectId id, const Call& call) {
  return get_subject(call) != id || is_presence_call(call);
}

bool has_legacy_calls(ObjectId root, const proto::ScriptState& state) {
  return !state.triggers().empty() ||
         std::ranges::any_of(state.failed_calls(), std::bind_front(is_legacy_call, root));
}

Outcome convert_calls(game::Transaction& transaction, Host& host) {
  proto::ServerState state = game::get_server_state(*transaction.get_actor().data);
  if (convert_presence_calls(state)) {
    transaction.set_state(transaction.get_actor_id(), state);
    return {};
  }
  return state.script().triggers().empty()
             ? move_calls(transaction, host, state.script())
             : convert_claim_trigger(transaction, host, state.script());
}

}  // namespace nimbara::script
