// Bit 63 of MotionState.offset. It is set if a member of a group is known to be where a body may
// be: it is a player that was coupled there, or could walk there from the steering root when the
// group had stopped. A door that closes later changes neither. Each change of the member's position
// clears it.
#pragma once

#include "protocol/codec/motion_state.h"

namespace nimbara::game {

inline constexpr std::uint64_t reachable_position_mask = std::uint64_t{1} << 63U;

[[nodiscard]] inline bool is_position_reachable(MotionState state) {
  return (state.offset & reachable_position_mask) != 0;
}

[[nodiscard]] inline MotionState set_position_reachable(MotionState state, bool is_reachable) {
  state.offset &= ~reachable_position_mask;
  if (is_reachable) state.offset |= reachable_position_mask;
  return state;
}

}  // namespace nimbara::game
