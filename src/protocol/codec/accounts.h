#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/ids.h"
#include "core/limits.h"

namespace nimbara {

inline constexpr std::string_view account_key_prefix = "account:";
// Marks the accounts of the play page.
inline constexpr std::string_view guest_account_prefix = "guest:";
// Only a token with the claim `service` may log in to an account with this prefix.
inline constexpr std::string_view console_account_prefix = "console:";

// Precedes the number in the key of an account's further characters. No account has it.
inline constexpr char character_number_separator = '\x1f';
inline constexpr std::uint32_t max_character_number = 99;
inline constexpr std::size_t max_account_byte_count =
    max_unique_key_byte_count - account_key_prefix.size();
// The separator and the number don't count toward max_unique_key_byte_count.
inline constexpr std::size_t max_character_key_byte_count = max_unique_key_byte_count + 3;

// The target of the staff commands that shard 0 applies to a user. No object has this id, because
// the genesis session creates none.
inline constexpr ObjectId user_directory_id = make_object_id({}, genesis_session, 0);

[[nodiscard]] inline bool is_valid_account(std::string_view account) {
  return !account.empty() && account.size() <= max_account_byte_count &&
         account.find(character_number_separator) == std::string_view::npos;
}

[[nodiscard]] inline std::size_t get_max_key_byte_count(std::string_view key) {
  const bool has_number = key.starts_with(account_key_prefix) &&
                          key.find(character_number_separator) != std::string_view::npos;
  return has_number ? max_character_key_byte_count : max_unique_key_byte_count;
}

// Returns the unique key of a character. An account's numbers start at 1. An erasure or a repair
// may leave gaps.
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
