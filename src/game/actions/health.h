// The health of characters and NPCs. The functions that take a Transaction& throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] bool has_health(proto::Kind kind);
[[nodiscard]] std::uint32_t get_max_health(const proto::PublicState& state);
[[nodiscard]] std::uint32_t get_health(const proto::PublicState& state);
// Returns why the character can't move or act, or RESULT_OK.
[[nodiscard]] proto::ResultCode find_restraint(const proto::PublicState& state);

// Adds `amount`, negative for damage, to the health of a character in this partition, within 0 and
// its maximum. `cause` is the attacker or healer in the event, and `hit` a result of require_hit.
void change_health(Transaction& transaction, ObjectId character, std::int64_t amount,
                   ObjectId cause, const proto::Value& hit = {});
void restore_health(Transaction& transaction, ObjectId character);
// Returns the payload of the damage event: the fields of `hit`, and the target's current health.
[[nodiscard]] proto::Value describe_damage(const Object& target, std::int64_t amount,
                                           ObjectId attacker, const proto::Value& hit);

// The rules of the actions treat and respawn.
void treat_character(Transaction& transaction, const Object& target, ObjectId item);
void respawn_character(Transaction& transaction);

}  // namespace nimbara::game
