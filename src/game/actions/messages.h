// The receiving side of the one-sided actions.
#pragma once

#include "game/transaction/objects.h"
#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] inline bool holds_items(proto::Kind kind) {
  return !is_npc(kind) && kind != proto::KIND_DOOR;
}
// Returns false if the message has items, and must return because the target's kind holds none.
[[nodiscard]] bool can_receive_items(const Object& target, const proto::Message& message);

// Consumes a message to the actor and applies its built-in payload. A message whose cash or items
// the actor can't take returns to its sender. `path` is the actor's, as in trace_shot.
void receive_message(Transaction& transaction, MessageId id, std::span<const Vector3> path = {});

}  // namespace nimbara::game
