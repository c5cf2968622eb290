// The rules of login and logout. They act on the transaction's actor.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] inline bool is_logged_out(const Object& character) {
  return character.layers == 0 && character.data->input().login_nonce() == 0;
}

// Fences any earlier login and makes the character visible, unless it is a service character.
void log_in(Transaction& transaction, std::uint64_t nonce, bool is_service = false);
// Releases the character's couplings, stops it and hides it.
void log_out(Transaction& transaction);

}  // namespace nimbara::game
