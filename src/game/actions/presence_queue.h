// The backpressure of a character's queue of logins and zone changes.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// The `action` of the transactions that run on_create, and of those that run a queued change.
inline constexpr const char* create_transaction_name = "script_create";
inline constexpr const char* trigger_transaction_name = "script_trigger";

// The server section has further capacity for the changes of the last step and of a logout.
inline constexpr std::size_t max_presence_queue_byte_count = 12'288;

// Returns false if the poses or the server section are full. A login then waits for the handlers.
[[nodiscard]] bool has_login_capacity(const Object& root);
// A character with a full queue stands still with its group, so that it changes no further zone.
[[nodiscard]] bool has_full_presence_queue(const Object& root);
// Throws Refusal if `root` has a full queue, unless the queue waits for this transaction's handler.
void require_presence_capacity(Transaction& transaction, const Object& root);

}  // namespace nimbara::game
