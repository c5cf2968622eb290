// What a root keeps of a handler that has failed, so that a corrected script completes its work.
#pragma once

#include "script/handler_table.h"
#include "script/saved_state.h"

namespace nimbara::script {

// A call of the handlers of one type and name.
using Call = proto::ScriptState::FailedCall;

[[nodiscard]] Call make_call(HandlerType type, const std::string& name,
                             std::initializer_list<proto::Value> arguments);

// Does nothing beyond max_failed_call_byte_count.
void add_failed_call(proto::ScriptState& state, Call call, std::uint64_t definition_version);
// A login or logout replaces a failed one, as does a change of the same zone. A late run would
// otherwise report a state that has ended.
void erase_superseded_calls(proto::ScriptState& state, HandlerType type, const std::string& name);

// Returns the timer that follows a run at `now_us`, which was due at `due_time_us`, if any. After a
// failure it is the same timer with an exponential backoff.
[[nodiscard]] std::optional<Timer> make_next_timer(
    Timer timer, std::int64_t due_time_us, std::int64_t now_us,
    std::optional<std::uint64_t> failed_definition_version);

// Both find one that has failed under a version below `definition_version`. This returns its index.
[[nodiscard]] std::optional<int> find_call_to_retry(const proto::ScriptState& state,
                                                    std::uint64_t definition_version);
[[nodiscard]] const Timer* find_timer_to_retry(const proto::ScriptState& state,
                                               std::uint64_t definition_version);

}  // namespace nimbara::script
