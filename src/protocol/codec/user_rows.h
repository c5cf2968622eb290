// What shard 0, gateways and tools derive from a proto::UserRow.
#pragma once

#include <algorithm>
#include <optional>

#include "core/ids.h"
#include "protocol/user.pb.h"

namespace nimbara {

// Returns null if the row lacks the character.
[[nodiscard]] const proto::UserRow::Character* find_row_character(const proto::UserRow& row,
                                                                  ObjectId id);
[[nodiscard]] proto::UserRow::Character* find_row_character(proto::UserRow& row, ObjectId id);
// Returns whether the character is neither deleted nor being erased.
[[nodiscard]] bool is_playable(const proto::UserRow::Character& character);
// Returns the oldest playable character, or 0.
[[nodiscard]] ObjectId find_default_character(const proto::UserRow& row);

[[nodiscard]] inline bool is_deleted(const proto::UserRow::Character& character) {
  return character.deletion_wall_time_us() != 0;
}
// Returns whether shard 0 must query the character.
[[nodiscard]] bool needs_report(const proto::UserRow& row,
                                const proto::UserRow::Character& character);

[[nodiscard]] proto::UserCopy make_user_copy(const proto::UserRow& row,
                                             const proto::UserRow::Character& character);
// Ignores the versions.
void write_user_copy(const proto::UserCopy& copy, proto::ControllerState& state);
// Returns the part of a character's Access that is its user's.
[[nodiscard]] proto::Access get_user_access(proto::Access access);
[[nodiscard]] bool requires_ticket(const proto::UserState& user);

enum class UserDenial : std::uint8_t { is_service, is_player, is_banned, is_not_allowlisted };

struct AccessRequest {
  bool is_service = false;
  bool needs_allowlisting = false;
  std::int64_t wall_time_us = 0;
};

// `is_kind_decided` is as in a row.
[[nodiscard]] std::optional<UserDenial> find_user_denial(const proto::Access& access,
                                                         bool is_kind_decided,
                                                         const AccessRequest& request);

// Returns whether shard 0 applies the command, instead of its target.
[[nodiscard]] bool is_user_command(const proto::StaffCommand& command);
// Applies a ban, an unban or an allowlist command, and ignores any other.
void apply_access_command(const proto::StaffCommand& command, proto::Access& access);

}  // namespace nimbara
