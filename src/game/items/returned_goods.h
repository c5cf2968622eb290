// Separates the goods of a staff return from their holder's other goods. The functions throw
// Refusal.
#pragma once

#include "game/transaction/transaction.h"
#include "protocol/game.pb.h"

namespace nimbara::game {

// Returns a hash of the list, whose ids must ascend.
[[nodiscard]] std::uint64_t digest_returned_goods(
    const proto::StaffCommand::Restore::Contents& list);

void validate_contents(const proto::StaffCommand::Restore::Contents& contents);

// Moves the listed cash of the actor's items to the actor, for a return without an item.
void collect_returned_cash(Transaction& transaction,
                           const proto::StaffCommand::Restore::Contents& holders);

// Returns an item with exactly the goods of `restore`. The actor may hold it indirectly.
[[nodiscard]] ObjectId isolate_returned_goods(Transaction& transaction,
                                              const proto::StaffCommand::Restore& restore);

}  // namespace nimbara::game
