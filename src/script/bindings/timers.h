// The repetitions and retries of timers.
#pragma once

#include "script/bindings/saved_state.h"

namespace nimbara::script {

// Returns the timer that follows a run at `now_us`, which was due at `due_time_us`, if any. After a
// failure it is the same timer with an exponential backoff.
[[nodiscard]] std::optional<Timer> make_next_timer(
    Timer timer, std::int64_t due_time_us, std::int64_t now_us,
    std::optional<std::uint64_t> failed_definition_version);

// Finds a timer that has failed under a version below `definition_version`.
[[nodiscard]] const Timer* find_timer_to_retry(const proto::ScriptState& state,
                                               std::uint64_t definition_version);

}  // namespace nimbara::script
