// What a character does with the copy of its user's row. The rules act on the transaction's actor.
#pragma once

#include "game/transaction/transaction.h"
#include "protocol/user.pb.h"

namespace nimbara::game {

[[nodiscard]] inline bool is_deleted(const proto::UserState& user) {
  return user.deletion_wall_time_us() != 0;
}
// Returns whether the offline character may log in with `ticket`; see proto::PlayerSlot.
[[nodiscard]] bool is_ticket_usable(const Object& character, const proto::PlayerLimits& limits,
                                    std::optional<std::uint64_t> ticket);

// Returns whether the character must save `copy`. An erased one never does.
[[nodiscard]] bool is_newer_copy(const Object& character, const proto::UserCopy& copy);
void apply_user_copy(Transaction& transaction, const proto::UserCopy& copy);
// For a message that a release up to 0.5.0 has sent.
void apply_access_copy(Transaction& transaction, const proto::MessagePayload::AccessCopy& copy);

// A deleted character returns the payments and gifts of players and scripts.
[[nodiscard]] bool must_return_goods(const Object& target, const proto::Message& message);
// Refuses the action of a service that has given goods to `target`, if that is a deleted character.
// Staff and shops choose it from a state that may precede its deletion.
void require_undeleted_recipient(const Transaction& transaction, ObjectId target);
void delete_character(Transaction& transaction, std::int64_t wall_time_us);
// Returns why the character can't be deleted now, or an empty string.
[[nodiscard]] std::string find_deletion_obstacle(const Object& character);

}  // namespace nimbara::game
