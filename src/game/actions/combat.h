// The two halves of an attack: the attacker's action, and the message that the target's owner
// consumes. The functions that take a Transaction& throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// `target` may be 0 if the attack has an aim.
void send_attack(Transaction& transaction, ObjectId target, const proto::Action::Item& attack);

// Requires that `attack` hits the actor, whose `path` is as in trace_shot. Returns a table that
// describes the hit, for change_health.
[[nodiscard]] proto::Value require_hit(const Transaction& transaction,
                                       const proto::MessagePayload::HealthChange& attack,
                                       std::span<const Vector3> path);

}  // namespace nimbara::game
