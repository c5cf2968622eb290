#pragma once

#include <string>
#include <string_view>

namespace nimbara {

inline constexpr std::string_view account_key_prefix = "account:";
inline constexpr std::string_view guest_account_prefix = "guest:";  // Of the play page.
// Only a token with the claim `service` may log in to an account with this prefix.
inline constexpr std::string_view console_account_prefix = "console:";

// Returns the unique key of the account's character.
[[nodiscard]] inline std::string make_account_key(const std::string& account) {
  return std::string{account_key_prefix} + account;
}

}  // namespace nimbara
