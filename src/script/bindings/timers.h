// The repetitions and retries of timers.
#pragma once

#include "script/bindings/saved_state.h"

namespace nimbara::script {

// Returns the timer that follows a run at `now_us`, which was due at `due_time_us`, if any. After a
// failure it is the same timer with an exponential backoff.
[[nodiscard]] std::optional<Timer> make_next_timer(
    Timer timer, std::int64_t due_time_us, std::int64_t now_us,
    std::optional<std::uint64_t> failed_definition_version);

// Returns whether the timer has failed under a version below `definition_version`.
[[nodiscard]] bool needs_retry(const Timer& timer, std::uint64_t definition_version);

}  // namespace nimbara::script
