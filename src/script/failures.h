// What a root keeps of a handler that has failed, so that a corrected script completes its work.
#pragma once

#include "script/handler_table.h"
#include "script/saved_state.h"

namespace nimbara::script {

// A call of the handlers of one type and name.
using Call = proto::ScriptState::FailedCall;

[[nodiscard]] Call make_call(HandlerType type, const std::string& name,
                             std::initializer_list<proto::Value> arguments);

// Saves `call` in `id`, the actor or one of its contents. Calls that no longer fit move to a new
// overflow account, which stays live until they have completed.
void keep_failed_call(game::Transaction& transaction, ObjectId id, Call call,
                      std::uint64_t definition_version);
[[nodiscard]] bool is_overflow_account(const proto::ScriptState& state);
// Updates the kept call of `id` at `index` after another run of it.
void record_retry(game::Transaction& transaction, ObjectId id, int index,
                  std::optional<std::uint64_t> failed_definition_version);
[[nodiscard]] bool has_kept_create_call(const proto::ScriptState& state);
void make_create_call_due(proto::ScriptState& state, std::uint64_t definition_version);
// Returns whether `call`, of a login, a logout or a zone change, must wait for a kept one:
// on_create, or one with which it alternates.
[[nodiscard]] bool awaits_kept_call(const proto::ScriptState& state, const Call& call);
// Keeps such a call of the actor without running it. It is due, as are those that it awaits.
void queue_call(game::Transaction& transaction, Call call, std::uint64_t definition_version);

// Returns the timer that follows a run at `now_us`, which was due at `due_time_us`, if any. After a
// failure it is the same timer with an exponential backoff.
[[nodiscard]] std::optional<Timer> make_next_timer(
    Timer timer, std::int64_t due_time_us, std::int64_t now_us,
    std::optional<std::uint64_t> failed_definition_version);

// Both find one that has failed under a version below `definition_version`. This also finds a due
// one, and returns the index.
[[nodiscard]] std::optional<int> find_call_to_retry(const proto::ScriptState& state,
                                                    std::uint64_t definition_version);
[[nodiscard]] const Timer* find_timer_to_retry(const proto::ScriptState& state,
                                               std::uint64_t definition_version);

// Makes the kept calls of `root` and of its items due. Those beyond max_byte_count of rewritten
// state wait for the next reload, so that the transaction stays within its limits.
void make_kept_calls_due(game::Transaction& transaction, ObjectId root);

}  // namespace nimbara::script
