// The rules of a user's several characters. They act on the transaction's actor.
//
// The first character has the user's Access. Each other one subscribes to it before its first
// login, and from then on gets a copy of every change, so a login reads only its own character.
#pragma once

#include "game/transaction/transaction.h"
#include "protocol/game.pb.h"

namespace nimbara::game {

[[nodiscard]] inline bool is_deleted(const proto::UserState& user) {
  return user.deletion_wall_time_us() != 0;
}
// Returns whether the character's own Access says nothing about its user yet.
[[nodiscard]] inline bool lacks_access_copy(const proto::UserState& user) {
  return user.first_character() != 0 && user.access_revision() == 0;
}
// Returns whether the offline character may log in with `ticket`; see proto::PlayerSlot.
[[nodiscard]] bool is_ticket_usable(const Object& character, const proto::PlayerLimits& limits,
                                    std::optional<std::uint64_t> ticket);

void subscribe_to_access(Transaction& transaction);
void accept_access_subscription(Transaction& transaction, ObjectId subscriber);
// Call it after a change of the first character's Access.
void publish_access(Transaction& transaction);
void apply_access_copy(Transaction& transaction, const proto::MessagePayload::AccessCopy& copy);

// Time 0 undoes the deletion.
void set_deletion_time(Transaction& transaction, std::int64_t wall_time_us);

}  // namespace nimbara::game
