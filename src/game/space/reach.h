// What a character can touch or hit. The functions throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Requires that no building, closed door or part of a level is between `origin` and `target`.
void require_line_of_sight(const Transaction& transaction, const Pose& origin,
                           const Object& target);
// Requires that `target` is within the actor's interaction radius and line of sight.
void require_in_reach(const Transaction& transaction, const Object& target);

}  // namespace nimbara::game
