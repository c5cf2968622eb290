// The rules of login and logout. They act on the transaction's actor.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] inline bool is_logged_out(const Object& character) {
  return character.layers == 0 && character.data->input().login_nonce() == 0;
}

// Fences any earlier login and makes the character visible, unless it is a service character.
void log_in(Transaction& transaction, std::uint64_t nonce, bool is_service = false,
            std::uint64_t ticket = 0);
// Releases the character's couplings, stops it and hides it.
void log_out(Transaction& transaction);
// Logs the character out in favour of another one of its user.
void replace_login(Transaction& transaction, std::uint64_t ticket);
// Logs the character out. Even if it is offline, a login that a gateway has sent no longer applies.
void fence_login(Transaction& transaction);
// Returns whether a login with `nonce` that names `login_epoch` could still apply.
[[nodiscard]] bool is_login_undecided(const Object& character, std::uint64_t login_epoch,
                                      std::uint64_t nonce);
// Tells the gateway that the login may end the session of another character.
void approve_login(Transaction& transaction, std::uint64_t nonce);
// Saves `reason` for the gateway. An earlier login continues.
void refuse_login(Transaction& transaction, std::uint64_t nonce, std::uint64_t ticket,
                  const std::string& reason);

}  // namespace nimbara::game
