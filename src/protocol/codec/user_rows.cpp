#include "protocol/codec/user_rows.h"

#include <utility>

namespace nimbara {
namespace {

using Character = proto::UserRow::Character;

template <typename Characters>
auto* find_by_id(Characters& characters, ObjectId id) {
  const auto character = std::ranges::find(characters, to_number(id), &Character::id);
  return character == characters.end() ? nullptr : &*character;
}

}  // namespace

const Character* find_row_character(const proto::UserRow& row, ObjectId id) {
  return find_by_id(row.characters(), id);
}

Character* find_row_character(proto::UserRow& row, ObjectId id) {
  return find_by_id(*row.mutable_characters(), id);
}

bool is_playable(const Character& character) {
  return !is_deleted(character) && !character.is_erased();
}

ObjectId find_default_character(const proto::UserRow& row) {
  for (const Character& character : row.characters()) {
    if (is_playable(character)) return ObjectId{character.id()};
  }
  return {};
}

bool needs_report(const proto::UserRow& row, const Character& character) {
  return character.saved_version() < row.version() || character.deletion().is_pending() ||
         (row.requires_tickets() && character.may_lack_slot());
}

proto::UserCopy make_user_copy(const proto::UserRow& row, const Character& character) {
  proto::UserCopy copy;
  copy.set_version(row.version());
  *copy.mutable_access() = row.access();
  copy.set_ban_version(row.ban_version());
  copy.set_requires_ticket(row.requires_tickets());
  copy.set_deletion_wall_time_us(character.deletion_wall_time_us());
  if (character.deletion().is_pending()) copy.set_deletion_nonce(character.deletion().nonce());
  return copy;
}

// The character may have decided a pending deletion under an earlier copy.
void write_user_copy(const proto::UserCopy& copy, proto::ControllerState& state) {
  const proto::Access previous = std::exchange(*state.mutable_access(), copy.access());
  state.mutable_access()->set_is_service(previous.is_service());
  state.mutable_access()->set_kicked_login_epoch(previous.kicked_login_epoch());
  state.mutable_access()->set_kick_reason(previous.kick_reason());
  proto::UserState& user = *state.mutable_user();
  user.set_row_version(copy.version());
  user.set_requires_ticket(copy.requires_ticket());
  if (copy.deletion_nonce() == 0) user.set_deletion_wall_time_us(copy.deletion_wall_time_us());
  const bool is_decided =
      user.deletion_wall_time_us() != 0 || user.refused_nonce() == copy.deletion_nonce();
  user.set_deletion_nonce(is_decided ? 0 : copy.deletion_nonce());
}

proto::Access get_user_access(proto::Access access) {
  access.clear_kicked_login_epoch();
  access.clear_kick_reason();
  return access;
}

bool requires_ticket(const proto::UserState& user) {
  return user.requires_ticket() || user.first_character() != 0 || !user.other_characters().empty();
}

std::optional<UserDenial> find_user_denial(const proto::Access& access, bool is_kind_decided,
                                           const AccessRequest& request) {
  if (access.is_service() && !request.is_service) return UserDenial::is_service;
  if (request.is_service && !access.is_service() && is_kind_decided) return UserDenial::is_player;
  if (access.ban_expiry_wall_time_us() > std::max<std::int64_t>(request.wall_time_us, 0))
    return UserDenial::is_banned;
  if (request.needs_allowlisting && !access.is_allowlisted()) return UserDenial::is_not_allowlisted;
  return std::nullopt;
}

bool is_user_command(const proto::StaffCommand& command) {
  return command.has_ban() || command.has_unban() || command.has_allowlist() ||
         command.has_undelete() || command.has_registration();
}

void apply_access_command(const proto::StaffCommand& command, proto::Access& access) {
  if (command.has_allowlist()) {
    access.set_is_allowlisted(command.allowlist().is_enabled());
    access.set_is_removed_from_allowlist(!access.is_allowlisted());
    access.clear_removal_cut_time_us();
  } else if (command.has_ban()) {
    if (command.ban().expiry_wall_time_us() >= access.ban_expiry_wall_time_us()) {
      access.set_ban_expiry_wall_time_us(command.ban().expiry_wall_time_us());
      access.set_ban_reason(command.reason());
    }
    access.clear_ban_cut_time_us();
  } else if (command.has_unban()) {
    access.clear_ban_expiry_wall_time_us();
    access.clear_ban_reason();
    access.clear_ban_cut_time_us();
  }
}

}  // namespace nimbara
