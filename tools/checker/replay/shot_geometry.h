// Whether an attack can have hit, by the rules of docs/guides/combat.md.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

inline constexpr double max_muzzle_lead_s = 0.15;
inline constexpr double max_body_speed_mps = 80;  // Driving and falling.

[[nodiscard]] double get_max_rewind_s(const ReplayState& state);

// Returns null unless `attack` must miss `target` in the current batch. An aimed attack's cover is
// checked only for a target that has stood still, because the log does not have the rewound pose.
[[nodiscard]] const char* find_miss_cause(const ReplayState& state,
                                          const proto::MessagePayload::HealthChange& attack,
                                          ObjectNumber target);

}  // namespace nimbara::bench
