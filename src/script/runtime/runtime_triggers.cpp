// The handlers that no player calls. Each removes its cause in the handler's own transaction, which
// makes it complete exactly once.
#include <fmt/core.h>

#include "core/planted_bugs.h"
#include "game/actions/instances.h"
#include "game/actions/messages.h"
#include "game/actions/users.h"
#include "game/items/stacks.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "index/saved_fields.h"
#include "script/bindings/api.h"
#include "script/bindings/message_calls.h"
#include "script/bindings/timers.h"
#include "script/runtime/runtime.h"

namespace nimbara::script {
namespace {

void replace_timer(game::Transaction& transaction, const Timer& timer,
                   std::optional<Timer> replacement) {
  proto::ScriptState state = get_script_state(transaction.get_actor());
  erase_timer(state, timer.name(), timer.key());
  if (replacement) *state.add_timers() = std::move(*replacement);
  set_script_state(transaction, transaction.get_actor_id(), std::move(state));
}

}  // namespace

bool Runtime::needs_initialization(const Object& root, const proto::ScriptState& state) const {
  if (state.is_initialized() ? !handlers_.has_named_creation()
                             : !handlers_.has_any(HandlerType::create)) {
    return false;
  }
  const auto has_run = [&](const Handler& handler) {
    return has_run_creation(state, handler.creation_name);
  };
  return !std::ranges::all_of(handlers_.find(HandlerType::create, game::get_type_name(root)),
                              has_run) &&
         !is_service_character(*root.data);
}

Outcome Runtime::run_initialization(game::Transaction& transaction, Host& host) {
  const Object root = transaction.get_actor();
  proto::ScriptState script_state = get_script_state(root);
  Call call = make_call(HandlerType::create, game::get_type_name(root), root.id);
  std::set<std::string> names = get_creation_names(script_state);
  call.mutable_completed_creation_names()->Assign(names.begin(), names.end());
  names.merge(handlers_.list_creation_names(call.name()));
  set_creation_names(script_state, names);
  const bool has_kept_call = has_kept_create_call(script_state);
  set_script_state(transaction, root.id, std::move(script_state));
  if (has_kept_call) return {};  // Its retry includes the added handlers.
  return run_call(transaction, host, std::move(call));
}

Outcome Runtime::run_presence_change(game::Transaction& transaction, Host& host, int index) {
  const ObjectId character = transaction.get_actor_id();
  proto::ServerState state = game::get_server_state(*transaction.get_actor().data);
  const PresenceChange change = state.presence().changes(index);
  remove_presence_change(*state.mutable_presence(), index);
  Call call = make_call(get_handler_type(change), change.zone(), character);
  if (!change.zone().empty()) call.add_arguments()->set_text(change.zone());
  return invoke_call(transaction, host, call, [&] { transaction.set_state(character, state); });
}

Outcome Runtime::run_claim_outcome(game::Transaction& transaction, Host& host, ObjectId claimant,
                                   bool is_granted) {
  const std::string key = transaction.get_object(claimant).data->key_claims(0).key();
  transaction.finish_key_claim(claimant, is_granted);
  if (const Object item = transaction.get_object(claimant);
      !item.is_root() && item.data->key_claims().empty()) {
    transaction.set_state(claimant, game::make_unclaimed_state(item));
  }
  return run_call(transaction, host, make_claim_call(claimant, key, is_granted));
}

// A handler that fails neither strands the group nor lets it be deleted.
Outcome Runtime::run_eviction(game::Transaction& transaction, Host& host) {
  const Object root = transaction.get_actor();
  const auto& instances = transaction.get_content().get_message().instances();
  const auto instance = std::ranges::find(
      instances, to_number(get_range_template(root.pose.instance)), &proto::Content::Instance::id);
  if (instance == instances.end()) return {.is_postponed = true};  // Later scripts have it.
  Outcome outcome;
  if (!handlers_.find(HandlerType::eviction, instance->name()).empty()) {
    outcome =
        invoke_call(transaction, host, make_call(HandlerType::eviction, instance->name(), root.id));
  }
  if (!outcome.must_rerun)
    game::evict_group(transaction, root.id, outcome.result.code() == proto::RESULT_OK);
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
  if (message.is_returned()) {
    Call call = make_return_call(message, payload);
    // Its call may have failed before a reload removed the handler, so it waits like a kept one.
    if (handlers_.find(HandlerType::message_return, payload.name()).empty() &&
        !can_keep_return_call(get_script_state(transaction.get_actor()), call)) {
      return {.is_postponed = true, .error = describe_waiting_return(call)};
    }
    transaction.consume_message(id, /*is_refused=*/false);
    return run_call(transaction, host, std::move(call));
  }
  if (game::must_return_goods(transaction.get_actor(), message) ||
      !game::can_receive_items(transaction.get_actor(), message)) {
    game::receive_message(transaction, id, /*path=*/{});
    return {};
  }
  const proto::Value description = describe_message(message, payload.arguments());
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

Outcome Runtime::retry_call(game::Transaction& transaction, Host& host, ObjectId id, int index) {
  proto::ScriptState state = get_script_state(transaction.get_object(id));
  const Call call = state.failed_calls(index);
  state.mutable_failed_calls()->DeleteSubrange(index, 1);
  // A later reload may restore the handler. No other call may wait for that.
  const HandlerType type = get_handler_type(call);
  const bool is_notification = type == HandlerType::incapacitation ||
                               type == HandlerType::movement_violation ||
                               type == HandlerType::staff_return;
  if (type == HandlerType::create) {
    std::set<std::string> names = handlers_.list_creation_names(call.name());
    names.insert(call.completed_creation_names().begin(), call.completed_creation_names().end());
    set_creation_names(state, names);
  } else if (!is_notification && handlers_.find(type, call.name()).empty()) {
    return {.is_postponed = true};
  }
  return invoke_call(transaction, host, call, [&] { set_script_state(transaction, id, state); });
}

Outcome Runtime::run_migration(game::Transaction& transaction, ObjectId id) {
  return invoke(transaction, /*host=*/nullptr, HandlerType::migration,
                game::get_type_name(transaction.get_object(id)),
                [&](lua_State* /*state*/, Invocation& invocation, proto::ActionResult& /*result*/) {
                  invocation.advance_version(
                      id, *transaction.get_content().find_type(transaction.get_object(id)));
                });
}

Outcome Runtime::invoke_call(game::Transaction& transaction, Host& host, const Call& call,
                             const std::function<void()>& remove_cause) {
  const HandlerType type = get_handler_type(call);
  std::vector<Handler> handlers;
  for (const Handler& handler : handlers_.find(type, call.name())) {
    if (std::ranges::count(call.completed_creation_names(), handler.creation_name) == 0)
      handlers.push_back(handler);
  }
  Outcome outcome =
      invoke(transaction, &host, type, call.name(),
             [&](lua_State* state, Invocation& invocation, proto::ActionResult& /*result*/) {
               // First, because the handler may delete the subject or send it in a message.
               if (remove_cause) remove_cause();
               for (const proto::Value& argument : call.arguments()) push_value(state, argument);
               invocation.call_handlers(handlers, call.arguments_size());
             });
  // A refusal is final, but it has undone the removal too.
  if (remove_cause && outcome.result.code() != proto::RESULT_OK && !outcome.has_failed())
    remove_cause();
  return outcome;
}

Outcome Runtime::run_call(game::Transaction& transaction, Host& host, Call call) {
  Outcome outcome = invoke_call(transaction, host, call);
  if (!outcome.has_failed()) return outcome;
  call.set_definition_version(definition_version_);
  if (get_handler_type(call) == HandlerType::message_return &&
      !can_keep_return_call(get_script_state(transaction.get_actor()), call)) {
    outcome.is_postponed = !is_bug_planted("full_root_drops_return_call");
    return outcome;
  }
  add_kept_call(transaction, get_subject(call), call);
  outcome.kept_call = std::move(call);
  return outcome;
}

}  // namespace nimbara::script
