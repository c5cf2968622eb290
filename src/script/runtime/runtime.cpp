// The transaction around a handler, and actions. runtime_triggers.cpp has the other handlers.
#include "script/runtime/runtime.h"

#include <fmt/core.h>

#include "game/actions/coupling.h"
#include "game/actions/doors.h"
#include "game/actions/health.h"
#include "game/actions/users.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "game/transaction/rate_limit.h"
#include "script/bindings/api.h"
#include "script/bindings/value_checks.h"
#include "script/runtime/loader.h"
#include "script/sandbox/freezing.h"

namespace nimbara::script {
namespace {

constexpr std::size_t max_error_byte_count = 4'096;

// Shortens `text`, and makes it valid UTF-8.
std::string sanitize_error(std::string text) {
  text.resize(std::min(text.size(), max_error_byte_count));
  if (!is_utf8(text))
    std::ranges::replace_if(
        text, [](unsigned char byte) { return byte >= 0x80; }, '?');
  return text;
}

// The same answers as the log gives for a target in another partition.
void require_nearby(const game::Transaction& transaction, ObjectId target_id) {
  const Object target = transaction.get_object(target_id);
  game::require(target.layers != 0, proto::RESULT_UNKNOWN_TARGET);
  game::require_group_reach(transaction, target);
}

}  // namespace

Runtime::Runtime(const game::Content& content, std::uint64_t definition_version)
    : sandbox_(std::make_unique<Sandbox>()),
      load_errors_(load_scripts(*sandbox_, handlers_, content, node_load_budget)),
      presence_rules_(content, handlers_, definition_version),
      definition_version_(definition_version) {}

Runtime::~Runtime() = default;

bool Runtime::is_scripted(const game::ParsedAction& parsed) const {
  return parsed.action.has_script() ||
         !handlers_.find(HandlerType::before_action, parsed.name).empty() ||
         !handlers_.find(HandlerType::after_action, parsed.name).empty();
}

void Runtime::prepare_action(ObjectId actor, bool is_privileged, game::ParsedAction& parsed) const {
  if (!parsed.action.has_script() || parsed.refusal != proto::RESULT_OK) return;
  const std::span<const Handler> handlers =
      handlers_.find(HandlerType::action, parsed.action.script().name());
  const ObjectId target{parsed.action.target()};
  if (handlers.empty()) {
    parsed.refusal = proto::RESULT_UNKNOWN_ACTION;
  } else if (handlers[0].options.is_privileged && !is_privileged) {
    parsed.refusal = proto::RESULT_NOT_PERMITTED;
  } else if (!is_acceptable(parsed.action.script().arguments())) {
    parsed.refusal = proto::RESULT_MALFORMED;
  } else if (target != ObjectId{} && target != actor && !handlers[0].options.allows_remote_target) {
    parsed.parties = {target};
    parsed.reach = game::Reach::nearby;
    parsed.allows_restrained_actor = handlers[0].options.allows_restrained_actor;
  }
}

Outcome Runtime::run_action(game::Transaction& transaction, Host& host,
                            const game::ParsedAction& parsed, bool is_privileged) {
  Outcome outcome = parsed.action.has_script() ? run_script_action(transaction, host, parsed)
                                               : run_hooked_action(transaction, host, parsed);
  if (is_privileged && !outcome.get_failure_message().empty())
    outcome.result.set_detail(
        game::make_text_value(outcome.get_failure_message()).SerializeAsString());
  transaction.get_record().set_action(parsed.name);
  transaction.get_record().set_result(outcome.result.code());
  return outcome;
}

bool Runtime::admit_error_event(const game::Transaction& transaction, const std::string& handler) {
  std::int64_t& time_us = error_rate_times_us_[handler];
  try {
    time_us =
        game::consume_rate(transaction, time_us, error_event_interval, error_event_burst_count);
    return true;
  } catch (const game::Refusal&) {
    return false;
  }
}

Outcome Runtime::invoke(game::Transaction& transaction, Host* host, HandlerType type,
                        const std::string& name, const Body& body) {
  const std::string handler = describe_handler(type, name);
  if (!handlers_.find(type, name).empty()) transaction.get_record().set_handler(handler);
  const game::Transaction::Savepoint savepoint = transaction.get_savepoint();
  Outcome outcome;
  Invocation invocation(*sandbox_, handlers_, transaction, host, definition_version_);
  if (type == HandlerType::create) invocation.mark_as_creation();
  if (type != HandlerType::create && handlers_.has_any(HandlerType::create))
    invocation.protect_initialization();
  const std::optional<Failure> failure = sandbox_->run([&](lua_State* state) {
    if (const auto entry = quarantined_handlers_.find(handler);
        entry != quarantined_handlers_.end()) {
      raise_error(state, fmt::format("{} is quarantined until the world's files change, because "
                                     "the log rejected its batch: {}",
                                     handler, entry->second));
    }
    if (host != nullptr && host->has_commit_failed()) {
      raise_error(state, fmt::format("the changes of {} exceed the limits of a transaction once "
                                     "its links to other districts are added",
                                     handler));
    }
    invocation.call_guarded([&] {
      body(state, invocation, outcome.result);
      invocation.finish_handler();
      require_incapacitation_capacity(transaction);
      if (transaction.get_record().ByteSizeLong() > max_change_byte_count) {
        sandbox_->abort(fmt::format("the handler's changes exceed the limit of {} bytes",
                                    max_change_byte_count));
      }
      return 0;
    });
  });
  outcome.instruction_count =
      handler_budget.instruction_count - sandbox_->get_remaining_instruction_count();
  outcome.must_rerun = invocation.must_rerun();
  outcome.parties = std::move(invocation.get_parties());
  outcome.error = restore_upvalues(sandbox_->get_state());
  if (outcome.must_rerun) outcome.error.clear();
  if (!failure && outcome.error.empty()) return outcome;

  transaction.roll_back(savepoint);
  if (outcome.must_rerun) return outcome;
  outcome.has_met_kept_create_call = invocation.has_met_kept_create_call();
  if (failure) {
    const auto refusal =
        sandbox_->is_aborted() ? std::nullopt : find_refusal(sandbox_->get_state(), 1);
    if (refusal) outcome.result = *refusal;
    if (outcome.result.code() == proto::RESULT_LIMIT_EXCEEDED) {
      proto::Value message;
      message.ParseFromString(outcome.result.detail());
      outcome.exceeded_limit = message.text();
      outcome.result.clear_detail();  // It may name a hidden field.
    }
    if (!refusal)
      outcome.error =
          failure->message + (failure->traceback.empty() ? "" : "\n") + failure->traceback;
    if (sandbox_->is_aborted() || outcome.result.code() == proto::RESULT_LIMIT_EXCEEDED)
      outcome.migrated_ids = std::move(invocation.get_migrated_ids());
  }
  if (!outcome.error.empty()) {
    outcome.error = sanitize_error(std::move(outcome.error));
    outcome.result.Clear();
    outcome.result.set_code(proto::RESULT_SCRIPT_ERROR);
    // The gateway limits the rate of actions.
    if (type <= HandlerType::after_action || admit_error_event(transaction, handler))
      transaction.emit_event(
          game::make_event("script_error", {{"error", game::make_text_value(outcome.error)}}));
  }
  transaction.get_record().set_result(outcome.result.code());
  return outcome;
}

// The rule runs once before the hooks, so that they see only actions with valid parties.
Outcome Runtime::run_hooked_action(game::Transaction& transaction, Host& host,
                                   const game::ParsedAction& parsed) {
  const std::span<const Handler> before_hooks =
      handlers_.find(HandlerType::before_action, parsed.name);
  if (!before_hooks.empty()) {
    Outcome trial{.result = game::run_action(transaction, parsed)};
    if (trial.result.code() != proto::RESULT_OK) return trial;
    transaction.roll_back({});
  }
  return invoke(transaction, &host,
                before_hooks.empty() ? HandlerType::after_action : HandlerType::before_action,
                parsed.name,
                [&](lua_State* state, Invocation& invocation, proto::ActionResult& result) {
                  const auto call_hooks = [&](std::span<const Handler> hooks) {
                    if (hooks.empty()) return;
                    push_object(state, transaction.get_actor_id());
                    push_action(state, parsed.action, ObjectId{result.object()});
                    invocation.call_handlers(hooks, 2);
                    invocation.finish_handler();
                  };
                  if (parsed.reach != game::Reach::remote) {
                    std::ranges::copy(parsed.parties, std::back_inserter(invocation.get_parties()));
                  }
                  call_hooks(before_hooks);
                  result = game::run_action(transaction, parsed);
                  if (result.code() != proto::RESULT_OK) raise_refusal(state, result);
                  call_hooks(handlers_.find(HandlerType::after_action, parsed.name));
                });
}

Outcome Runtime::run_script_action(game::Transaction& transaction, Host& host,
                                   const game::ParsedAction& parsed) {
  return invoke(transaction, &host, HandlerType::action, parsed.action.script().name(),
                [&](lua_State* state, Invocation& invocation, proto::ActionResult& result) {
                  game::require(parsed.refusal == proto::RESULT_OK, parsed.refusal);
                  const Handler& handler =
                      handlers_.find(HandlerType::action, parsed.action.script().name())[0];
                  if (!handler.options.allows_restrained_actor) {
                    const proto::ResultCode restraint =
                        game::find_restraint(game::get_public_state(*transaction.get_actor().data));
                    game::require(restraint == proto::RESULT_OK, restraint);
                  }
                  for (const ObjectId target : parsed.parties) {
                    require_nearby(transaction, target);
                    if (!handler.options.allows_locked_target)
                      game::require_unlocked(transaction.get_object(target));
                    invocation.get_parties().push_back(target);
                  }
                  invocation.push_handler(handler);
                  push_object(state, transaction.get_actor_id());
                  push_value(state, parsed.action.script().arguments());
                  push_object(state, ObjectId{parsed.action.target()});
                  lua_call(state, 3, 1);
                  game::require_undeleted_recipient(transaction, ObjectId{parsed.action.target()});
                  result.set_detail(read_value(state, -1, "the return value").SerializeAsString());
                });
}

}  // namespace nimbara::script
