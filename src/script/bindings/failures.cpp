#include "script/bindings/failures.h"

#include <algorithm>

#include "game/transaction/events.h"
#include "script/sandbox/limits.h"

namespace nimbara::script {

Call make_call(HandlerType type, const std::string& name, ObjectId subject,
               std::initializer_list<proto::Value> further_arguments) {
  Call call;
  call.set_handler_type(static_cast<std::uint32_t>(type));
  call.set_name(name);
  *call.add_arguments() = game::make_object_value(subject);
  call.mutable_arguments()->Add(further_arguments.begin(), further_arguments.end());
  return call;
}

Call make_claim_call(ObjectId claimant, const std::string& key, bool is_granted) {
  return make_call(HandlerType::key_claim, "", claimant,
                   {game::make_text_value(key), game::make_boolean_value(is_granted)});
}

HandlerType get_handler_type(const Call& call) {
  return static_cast<HandlerType>(call.handler_type());
}

ObjectId get_subject(const Call& call) {
  return ObjectId{call.arguments().empty() ? 0 : call.arguments(0).object()};
}

void add_kept_call(game::Transaction& transaction, ObjectId id, Call call) {
  proto::ScriptState state = get_script_state(transaction.get_object(id));
  *state.add_failed_calls() = std::move(call);
  set_script_state(transaction, id, std::move(state));
}

std::optional<int> find_kept_create_call(const proto::ScriptState& state) {
  const auto& calls = state.failed_calls();
  const auto call = std::ranges::find(calls, HandlerType::create, get_handler_type);
  if (call == calls.end()) return std::nullopt;
  return static_cast<int>(call - calls.begin());
}

void require_claim_capacity(const Object& claimant) {
  const proto::ScriptState state = get_script_state(claimant);
  const auto kept_call_count = std::ranges::count_if(state.failed_calls(), [&](const Call& call) {
    return get_handler_type(call) == HandlerType::key_claim && get_subject(call) == claimant.id;
  });
  game::require_within_limit(
      claimant.data->key_claims_size() + kept_call_count < max_unfinished_claim_count,
      "object {} has {} key claims whose on_key_claim has not completed", to_number(claimant.id),
      max_unfinished_claim_count);
}

bool can_keep_return_call(const proto::ScriptState& state, const Call& call) {
  std::size_t byte_count = 0;
  for (const Call& kept : state.failed_calls()) {
    if (get_handler_type(kept) == HandlerType::message_return) byte_count += kept.ByteSizeLong();
  }
  // The largest arguments alone exceed the limit.
  return byte_count == 0 || byte_count + call.ByteSizeLong() <= max_return_call_byte_count;
}

}  // namespace nimbara::script
