// The end of each server section is reserved, so that a character can always save a zone change.
#pragma once

#include "core/limits.h"
#include "protocol/game.pb.h"

namespace nimbara::game {

inline constexpr std::size_t presence_reserve_byte_count = 4'096;
inline constexpr std::size_t max_unreserved_byte_count =
    max_server_section_byte_count - presence_reserve_byte_count;

// Returns the size of `state` without the queued changes and poses, which may use the reserve.
[[nodiscard]] inline std::size_t count_unreserved_bytes(proto::ServerState state) {
  state.mutable_presence()->clear_changes();
  state.mutable_presence()->clear_last_passed_zone();
  state.mutable_presence()->clear_login_epoch();
  state.mutable_presence()->clear_definition_version();
  state.clear_zone_change_poses();
  return state.ByteSizeLong();
}

}  // namespace nimbara::game
