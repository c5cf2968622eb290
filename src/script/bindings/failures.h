// The calls that an object keeps after their handler has failed. Each stays in the object that it
// concerns until the transaction that completes it.
#pragma once

#include "script/bindings/handler_table.h"
#include "script/bindings/saved_state.h"

namespace nimbara::script {

// A call of the handlers of one type and name.
using Call = proto::ScriptState::FailedCall;

// `subject` is the object that the call concerns, and becomes its first argument.
[[nodiscard]] Call make_call(HandlerType type, const std::string& name, ObjectId subject,
                             std::initializer_list<proto::Value> further_arguments = {});
[[nodiscard]] Call make_claim_call(ObjectId claimant, const std::string& key, bool is_granted);
[[nodiscard]] HandlerType get_handler_type(const Call& call);
[[nodiscard]] ObjectId get_subject(const Call& call);

void add_kept_call(game::Transaction& transaction, ObjectId id, Call call);
// Returns an index of state.failed_calls.
[[nodiscard]] std::optional<int> find_kept_create_call(const proto::ScriptState& state);
[[nodiscard]] inline bool has_kept_create_call(const proto::ScriptState& state) {
  return find_kept_create_call(state).has_value();
}

// Throws game::Refusal if the pending claims of `claimant` and its kept on_key_claim calls have
// reached max_unfinished_claim_count. The call of each accepted claim therefore fits.
void require_claim_capacity(const Object& claimant);
// Returns whether `state` has the capacity to keep `call`, an on_message_return.
[[nodiscard]] bool can_keep_return_call(const proto::ScriptState& state, const Call& call);

}  // namespace nimbara::script
