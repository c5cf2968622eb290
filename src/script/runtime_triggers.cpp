// The handlers that no player calls. Each removes its cause in the handler's own transaction, which
// makes it complete exactly once.
#include <fmt/core.h>

#include "game/events.h"
#include "game/stacks.h"
#include "script/api.h"
#include "script/runtime.h"

namespace nimbara::script {
namespace {

HandlerType get_handler_type(Trigger::Type type) {
  switch (type) {
    case Trigger::TYPE_LOGIN:
      return HandlerType::login;
    case Trigger::TYPE_LOGOUT:
      return HandlerType::logout;
    case Trigger::TYPE_ZONE_ENTER:
      return HandlerType::zone_enter;
    case Trigger::TYPE_ZONE_LEAVE:
      return HandlerType::zone_leave;
    default:
      return HandlerType::key_claim;
  }
}

// Returns the Message of sdk/lua/nimbara.lua.
proto::Value describe_message(const proto::Message& message, const proto::Value& arguments) {
  proto::Value items;
  proto::Value::List& list = *items.mutable_list();
  for (const proto::Object& item : message.items()) {
    if (item.holder() == 0) list.add_elements()->set_object(item.id());
  }
  return game::make_table_value({{"sender", game::make_object_value(ObjectId{message.sender()})},
                                 {"arguments", arguments},
                                 {"money", game::make_integer_value(message.amount())},
                                 {"items", items}});
}

void replace_timer(game::Transaction& transaction, const Timer& timer,
                   std::optional<Timer> replacement) {
  proto::ScriptState state = get_script_state(transaction.get_actor());
  erase_timer(state, timer.name(), timer.key());
  if (replacement) *state.add_timers() = std::move(*replacement);
  set_script_state(transaction, transaction.get_actor_id(), std::move(state));
}

Call make_claim_call(ObjectId claimant, const std::string& key, bool is_granted) {
  return make_call(HandlerType::key_claim, "",
                   {game::make_object_value(claimant), game::make_text_value(key),
                    game::make_boolean_value(is_granted)});
}

Call make_trigger_call(ObjectId root, const Trigger& trigger) {
  Call call =
      make_call(get_handler_type(trigger.type()), trigger.name(), {game::make_object_value(root)});
  if (!trigger.name().empty()) call.add_arguments()->set_text(trigger.name());
  return call;
}

}  // namespace

void defer_oldest_trigger(game::Transaction& transaction) {
  const ObjectId root = transaction.get_actor_id();
  proto::ScriptState state = get_script_state(transaction.get_actor());
  const auto oldest = std::ranges::find_if(*state.mutable_triggers(), [](const Trigger& trigger) {
    return trigger.type() != Trigger::TYPE_KEY_CLAIM;
  });
  game::require(oldest != state.triggers().end(), proto::RESULT_LIMIT_EXCEEDED);
  const Trigger trigger = std::move(*oldest);
  state.mutable_triggers()->erase(oldest);
  set_script_state(transaction, root, std::move(state));
  queue_call(transaction, make_trigger_call(root, trigger), trigger.definition_version());
}

bool Runtime::needs_initialization(const Object& root, const proto::ScriptState& state) const {
  return !state.is_initialized() && handlers_.has_any(HandlerType::create) &&
         !handlers_.find(HandlerType::create, game::get_type_name(root)).empty();
}

Outcome Runtime::run_initialization(game::Transaction& transaction, Host& host) {
  const Object root = transaction.get_actor();
  proto::ScriptState script_state = get_script_state(root);
  script_state.set_is_initialized(true);
  set_script_state(transaction, root.id, std::move(script_state));
  return run_call(transaction, host,
                  make_call(HandlerType::create, game::get_type_name(root),
                            {game::make_object_value(root.id)}));
}

Outcome Runtime::run_trigger(game::Transaction& transaction, Host& host) {
  const ObjectId root = transaction.get_actor_id();
  proto::ScriptState script_state = get_script_state(transaction.get_actor());
  const Trigger trigger = script_state.triggers(0);
  const HandlerType type = get_handler_type(trigger.type());
  const ObjectId subject{trigger.subject()};
  std::optional<ObjectId> key_owner;
  // Release 0.2.0 saved a claim as a trigger. It becomes a KeyClaim unless its subject has left.
  if (type == HandlerType::key_claim && !transaction.get_store().contains(subject)) {
    key_owner = host.request_key_owner(trigger.name());
    if (!key_owner) return {.must_rerun = true, .parties = {root}};
  }
  script_state.mutable_triggers()->DeleteSubrange(0, 1);
  set_script_state(transaction, root, script_state);
  if (key_owner) {
    return run_call(transaction, host,
                    make_claim_call(subject, trigger.name(), *key_owner == subject));
  }
  if (type == HandlerType::key_claim) {
    transaction.begin_key_claim(subject, trigger.name());
    return {};
  }
  Call call = make_trigger_call(root, trigger);
  if (!awaits_kept_call(script_state, call)) return run_call(transaction, host, std::move(call));
  queue_call(transaction, std::move(call), definition_version_);
  return {};
}

Outcome Runtime::run_claim_outcome(game::Transaction& transaction, Host& host, ObjectId claimant,
                                   bool is_granted) {
  const std::string key = transaction.get_object(claimant).data->key_claims(0).key();
  transaction.finish_key_claim(claimant, is_granted);
  if (const Object item = transaction.get_object(claimant);
      !item.is_root() && item.data->key_claims().empty()) {
    transaction.set_state(claimant, game::make_unclaimed_state(item));
  }
  Call call = make_claim_call(claimant, key, is_granted);
  Outcome outcome = invoke_call(transaction, host, call);
  // An item takes the call to its next holder.
  if (outcome.has_failed())
    keep_failed_call(transaction, claimant, std::move(call), definition_version_);
  return outcome;
}

Outcome Runtime::run_timer(game::Transaction& transaction, Host& host, const Timer& timer,
                           std::int64_t due_time_us) {
  const std::int64_t now_us = timer.is_wall_time()
                                  ? to_microseconds(host.get_wall_time().time_since_epoch())
                                  : transaction.get_world_time_us();
  replace_timer(transaction, timer, make_next_timer(timer, due_time_us, now_us, std::nullopt));
  Outcome outcome = invoke(
      transaction, &host, HandlerType::timer, timer.name(),
      [&](lua_State* state, Invocation& invocation, proto::ActionResult& /*result*/) {
        const std::span<const Handler> handlers = handlers_.find(HandlerType::timer, timer.name());
        if (handlers.empty())
          raise_error(
              state, fmt::format("a timer is due, but no script has on_timer('{}')", timer.name()));
        push_object(state, transaction.get_actor_id());
        push_value(state, timer.arguments());
        push_string(state, timer.key());
        invocation.call_handlers(handlers, 3);
      });
  if (outcome.has_failed())
    replace_timer(transaction, timer,
                  make_next_timer(timer, due_time_us, now_us, definition_version_));
  return outcome;
}

// A script can't refuse a returned message, so its consumption does not depend on the handler.
Outcome Runtime::run_message(game::Transaction& transaction, Host& host,
                             const proto::Message& message,
                             const proto::MessagePayload::Script& payload) {
  const MessageId id{message.id()};
  const proto::Value description = describe_message(message, payload.arguments());
  if (message.is_returned()) {
    transaction.consume_message(id, /*is_refused=*/false);
    return run_call(transaction, host,
                    make_call(HandlerType::message_return, payload.name(),
                              {game::make_object_value(transaction.get_actor_id()), description}));
  }
  Outcome outcome =
      invoke(transaction, &host, HandlerType::message, payload.name(),
             [&](lua_State* state, Invocation& invocation, proto::ActionResult& /*result*/) {
               transaction.consume_message(id, /*is_refused=*/false);
               push_object(state, transaction.get_actor_id());
               push_value(state, description);
               invocation.call_handlers(handlers_.find(HandlerType::message, payload.name()), 2);
             });
  if (!outcome.must_rerun && outcome.result.code() != proto::RESULT_OK)
    transaction.consume_message(id, /*is_refused=*/true);
  return outcome;
}

Outcome Runtime::retry_call(game::Transaction& transaction, Host& host, ObjectId id) {
  proto::ScriptState script_state = get_script_state(transaction.get_object(id));
  const int index = find_call_to_retry(script_state, definition_version_).value();
  const Call& call = script_state.failed_calls(index);
  // A later reload may restore the handler. No other call may wait for that.
  if (const auto type = static_cast<HandlerType>(call.handler_type());
      handlers_.find(type, call.name()).empty()) {
    if (type == HandlerType::message_return || type == HandlerType::key_claim) {
      record_retry(transaction, id, index, definition_version_);
      return {};
    }
    if (type == HandlerType::create) {
      script_state.clear_is_initialized();
      set_script_state(transaction, id, script_state);
    }
  }
  // The handler may send an item in a message, whose copy of it must not have the call.
  const bool is_item = id != transaction.get_actor_id();
  if (is_item) record_retry(transaction, id, index, std::nullopt);
  Outcome outcome = invoke_call(transaction, host, call);
  if (outcome.has_failed()) {
    if (is_item) set_script_state(transaction, id, script_state);
    record_retry(transaction, id, index, definition_version_);
  } else if (!is_item) {
    record_retry(transaction, id, index, std::nullopt);
  }
  return outcome;
}

Outcome Runtime::run_migration(game::Transaction& transaction, ObjectId id) {
  return invoke(transaction, /*host=*/nullptr, HandlerType::migration,
                game::get_type_name(transaction.get_object(id)),
                [&](lua_State* /*state*/, Invocation& invocation, proto::ActionResult& /*result*/) {
                  invocation.advance_version(
                      id, *transaction.get_content().find_type(transaction.get_object(id)));
                });
}

Outcome Runtime::invoke_call(game::Transaction& transaction, Host& host, const Call& call) {
  const auto type = static_cast<HandlerType>(call.handler_type());
  return invoke(transaction, &host, type, call.name(),
                [&](lua_State* state, Invocation& invocation, proto::ActionResult& /*result*/) {
                  // The root counts as read, like an actor, and its calls end with it.
                  if (call.root() != 0 && invocation.find_object(ObjectId{call.root()}) == nullptr)
                    return;
                  for (const proto::Value& argument : call.arguments()) push_value(state, argument);
                  invocation.call_handlers(handlers_.find(type, call.name()),
                                           call.arguments_size());
                });
}

Outcome Runtime::run_call(game::Transaction& transaction, Host& host, Call call) {
  Outcome outcome = invoke_call(transaction, host, call);
  if (outcome.has_failed())
    keep_failed_call(transaction, transaction.get_actor_id(), std::move(call), definition_version_);
  return outcome;
}

}  // namespace nimbara::script
