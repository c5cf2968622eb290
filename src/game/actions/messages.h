// The receiving side of the one-sided actions.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Consumes a message to the actor and applies its built-in payload. A message whose cash or items
// the actor can't take returns to its sender. `path` is the actor's, as in trace_shot.
void receive_message(Transaction& transaction, MessageId id, std::span<const Vector3> path = {});

}  // namespace nimbara::game
