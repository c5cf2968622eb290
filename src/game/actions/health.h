// Characters' health. The functions that take a Transaction& throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] std::uint32_t get_max_health(const proto::PublicState& state);
[[nodiscard]] std::uint32_t get_health(const proto::PublicState& state);
// Returns why the character can't move or act, or RESULT_OK.
[[nodiscard]] proto::ResultCode find_restraint(const proto::PublicState& state);

// Adds `amount`, negative for damage, to the health of a character in this partition, within 0 and
// its maximum. `cause` is the attacker or healer in the event.
void change_health(Transaction& transaction, ObjectId character, std::int64_t amount,
                   ObjectId cause);
void restore_health(Transaction& transaction, ObjectId character);
[[nodiscard]] bool is_in_weapon_range(const Object& target,
                                      const proto::MessagePayload::HealthChange& change);
// Applies the message of an attack to the actor.
void receive_health_change(Transaction& transaction, ObjectId sender,
                           const proto::MessagePayload::HealthChange& change);

// The rules of the actions attack, treat and respawn.
void attack_character(Transaction& transaction, ObjectId target, ObjectId weapon);
void treat_character(Transaction& transaction, const Object& target, ObjectId item);
void respawn_character(Transaction& transaction);

}  // namespace nimbara::game
