#include "script/failures.h"

#include <algorithm>
#include <set>

#include "game/privileged_actions.h"
#include "script/limits.h"

namespace nimbara::script {
namespace {

HandlerType get_type(const Call& call) { return static_cast<HandlerType>(call.handler_type()); }

// Returns the type that alternates with `type`, if any.
std::optional<HandlerType> find_opposite_type(HandlerType type) {
  if (type == HandlerType::login) return HandlerType::logout;
  if (type == HandlerType::logout) return HandlerType::login;
  if (type == HandlerType::zone_enter) return HandlerType::zone_leave;
  if (type == HandlerType::zone_leave) return HandlerType::zone_enter;
  return std::nullopt;
}

bool is_alternating(const Call& call) { return find_opposite_type(get_type(call)).has_value(); }

// Returns whether both are logins or logouts, or changes of one zone.
bool are_in_one_sequence(const Call& first, const Call& second) {
  return is_alternating(first) && first.name() == second.name() &&
         (get_type(first) == get_type(second) ||
          find_opposite_type(get_type(first)) == get_type(second));
}

void make_due(Call& call, std::uint64_t definition_version) {
  call.set_definition_version(std::max(call.definition_version(), definition_version));
  call.set_is_due(true);
}

// on_create stays in its root, as do alternating calls while they fit, because later calls must
// wait for them.
void move_excess_calls(game::Transaction& transaction, proto::ScriptState& state) {
  proto::ScriptState remaining;
  proto::ScriptState overflow;
  std::size_t alternating_byte_count = 0;
  for (const Call& call : state.failed_calls()) {
    if (is_alternating(call)) alternating_byte_count += call.ByteSizeLong();
    const bool stays =
        get_type(call) == HandlerType::create ||
        (is_alternating(call) && alternating_byte_count <= max_alternating_call_byte_count);
    *(stays ? remaining : overflow).add_failed_calls() = call;
  }
  if (game::count_bytes(overflow.failed_calls()) <= max_failed_call_byte_count) return;
  for (Call& call : *overflow.mutable_failed_calls())
    call.set_root(to_number(transaction.get_actor_id()));
  proto::Action::CreateObject request;
  request.set_kind(proto::KIND_ACCOUNT);
  set_script_state(transaction, game::create_object(transaction, Object{}, request),
                   std::move(overflow));
  state.mutable_failed_calls()->Swap(remaining.mutable_failed_calls());
}

Duration get_backoff(std::uint32_t previous_error_count) {
  constexpr std::uint32_t max_exponent = 20;
  return std::min(min_timer_backoff * (1 << std::min(previous_error_count, max_exponent)),
                  max_timer_backoff);
}

}  // namespace

Call make_call(HandlerType type, const std::string& name,
               std::initializer_list<proto::Value> arguments) {
  Call call;
  call.set_handler_type(static_cast<std::uint32_t>(type));
  call.set_name(name);
  call.mutable_arguments()->Add(arguments.begin(), arguments.end());
  return call;
}

void keep_failed_call(game::Transaction& transaction, ObjectId id, Call call,
                      std::uint64_t definition_version) {
  proto::ScriptState state = get_script_state(transaction.get_object(id));
  call.set_definition_version(definition_version);
  *state.add_failed_calls() = std::move(call);
  move_excess_calls(transaction, state);
  set_script_state(transaction, id, std::move(state));
}

void make_kept_calls_due(game::Transaction& transaction, ObjectId root) {
  constexpr std::size_t max_byte_count = std::size_t{128} << 10U;
  std::vector<ObjectId> ids = transaction.get_store().collect_contents(root);
  ids.insert(ids.begin(), root);
  std::size_t byte_count = 0;
  for (const ObjectId id : ids) {
    const Object object = transaction.get_object(id);
    proto::ScriptState state = get_script_state(object);
    if (state.failed_calls().empty()) continue;
    for (Call& call : *state.mutable_failed_calls()) call.set_is_due(true);
    set_script_state(transaction, id, std::move(state));
    byte_count += object.data->server_state().size();
    if (byte_count > max_byte_count) return;
  }
}

bool is_overflow_account(const proto::ScriptState& state) {
  return !state.failed_calls().empty() && state.failed_calls(0).root() != 0;
}

void record_retry(game::Transaction& transaction, ObjectId id, int index,
                  std::optional<std::uint64_t> failed_definition_version) {
  if (!transaction.get_store().contains(id)) return;
  proto::ScriptState state = get_script_state(transaction.get_object(id));
  Call& call = *state.mutable_failed_calls(index);
  const bool completes_on_create =
      get_type(call) == HandlerType::create && !failed_definition_version;
  if (failed_definition_version) {
    call.set_definition_version(*failed_definition_version);
    call.set_is_due(false);
  } else if (const auto opposite_type = find_opposite_type(get_type(call));
             opposite_type && call.successor_count() > 0) {
    call.set_handler_type(static_cast<std::uint32_t>(*opposite_type));
    call.set_successor_count(call.successor_count() - 1);
  } else if (is_overflow_account(state) && state.failed_calls_size() == 1) {
    return transaction.delete_with_contents(id);
  } else {
    state.mutable_failed_calls()->DeleteSubrange(index, 1);
  }
  set_script_state(transaction, id, std::move(state));
  // They may have failed only in Invocation::require_writable.
  if (completes_on_create) make_kept_calls_due(transaction, id);
}

bool has_kept_create_call(const proto::ScriptState& state) {
  return std::ranges::count(state.failed_calls(), HandlerType::create, get_type) > 0;
}

void make_create_call_due(proto::ScriptState& state, std::uint64_t definition_version) {
  for (Call& call : *state.mutable_failed_calls()) {
    if (get_type(call) == HandlerType::create) make_due(call, definition_version);
  }
}

bool awaits_kept_call(const proto::ScriptState& state, const Call& call) {
  return has_kept_create_call(state) ||
         std::ranges::any_of(state.failed_calls(),
                             [&](const Call& kept) { return are_in_one_sequence(kept, call); });
}

void queue_call(game::Transaction& transaction, Call call, std::uint64_t definition_version) {
  proto::ScriptState state = get_script_state(transaction.get_actor());
  make_create_call_due(state, definition_version);
  Call* predecessor = nullptr;
  const Call* last_call = nullptr;
  std::size_t byte_count = 0;
  for (Call& kept : *state.mutable_failed_calls()) {
    if (!is_alternating(kept)) continue;
    byte_count += kept.ByteSizeLong();
    last_call = &kept;
    if (!are_in_one_sequence(kept, call)) continue;
    make_due(kept, definition_version);
    predecessor = &kept;
  }
  // As a successor, the call overtakes those that follow its predecessor.
  const bool is_successor = predecessor != nullptr &&
                            (predecessor == last_call || byte_count > max_ordered_call_byte_count);
  if (predecessor != nullptr) {
    // Two of one type had an opposite one between them, which had no handler and so no trigger.
    const bool repeats_type =
        (get_type(*predecessor) == get_type(call)) == (predecessor->successor_count() % 2 == 0);
    predecessor->set_successor_count(predecessor->successor_count() + (repeats_type ? 1 : 0) +
                                     (is_successor ? 1 : 0));
  }
  if (!is_successor) {
    make_due(call, definition_version);
    *state.add_failed_calls() = std::move(call);
    move_excess_calls(transaction, state);
  }
  set_script_state(transaction, transaction.get_actor_id(), std::move(state));
}

std::optional<Timer> make_next_timer(Timer timer, std::int64_t due_time_us, std::int64_t now_us,
                                     std::optional<std::uint64_t> failed_definition_version) {
  const std::int64_t interval_us = timer.interval_us();
  if (interval_us <= 0 && !failed_definition_version) return std::nullopt;
  std::int64_t time_us = now_us;
  if (failed_definition_version) time_us += to_microseconds(get_backoff(timer.error_count()));
  if (interval_us > 0) {
    // Only a retry after a reload runs before its time, and it replaces the failed repetition.
    if (timer.error_count() == 0) time_us = std::max(time_us, due_time_us);
    // It skips the repetitions that were missed, and keeps its phase.
    time_us += interval_us - (((time_us - due_time_us) % interval_us) + interval_us) % interval_us;
  }
  timer.set_due_time_us(time_us);
  timer.set_error_count(failed_definition_version ? timer.error_count() + 1 : 0);
  timer.set_failed_definition_version(failed_definition_version.value_or(0));
  return timer;
}

std::optional<int> find_call_to_retry(const proto::ScriptState& state,
                                      std::uint64_t definition_version) {
  const auto& calls = state.failed_calls();
  const bool awaits_create_call = has_kept_create_call(state);
  // Only the first call of each sequence can run. Logins and logouts have no name.
  std::set<std::string_view> sequence_names;
  for (int index = 0; index < calls.size(); ++index) {
    const Call& call = calls[index];
    if (is_alternating(call) && (awaits_create_call || !sequence_names.insert(call.name()).second))
      continue;
    if (call.definition_version() < definition_version ||
        (call.is_due() && call.definition_version() == definition_version))
      return index;
  }
  return std::nullopt;
}

const Timer* find_timer_to_retry(const proto::ScriptState& state,
                                 std::uint64_t definition_version) {
  for (const Timer& timer : state.timers()) {
    if (timer.error_count() > 0 && timer.failed_definition_version() < definition_version)
      return &timer;
  }
  return nullptr;
}

}  // namespace nimbara::script
