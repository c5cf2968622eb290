#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace nimbara {

inline constexpr std::string_view account_key_prefix = "account:";
// Marks the accounts of the play page.
inline constexpr std::string_view guest_account_prefix = "guest:";
// Only a token with the claim `service` may log in to an account with this prefix.
inline constexpr std::string_view console_account_prefix = "console:";

// Precedes the number in the key of an account's further characters. No account has it.
inline constexpr char character_number_separator = '\x1f';
inline constexpr std::uint32_t max_character_number = 99;

// Returns the unique key of a character. An account's numbers start at 1 and have no gaps.
[[nodiscard]] inline std::string make_account_key(std::string_view account,
                                                  std::uint32_t character_number = 1) {
  std::string key = std::string{account_key_prefix}.append(account);
  if (character_number > 1) key += character_number_separator + std::to_string(character_number);
  return key;
}

struct AccountKey {
  std::string_view account;
  std::uint32_t character_number = 1;
};

// Returns nothing unless `key` is that of a character. The result refers to `key`.
[[nodiscard]] inline std::optional<AccountKey> parse_account_key(std::string_view key) {
  if (!key.starts_with(account_key_prefix)) return std::nullopt;
  key.remove_prefix(account_key_prefix.size());
  const std::size_t separator = key.find(character_number_separator);
  AccountKey parsed{key.substr(0, separator)};
  if (separator != std::string_view::npos)
    std::from_chars(key.data() + separator + 1, key.data() + key.size(), parsed.character_number);
  return parsed;
}

}  // namespace nimbara
