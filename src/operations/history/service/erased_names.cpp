#include "operations/history/service/erased_names.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "protocol/codec/accounts.h"

namespace nimbara::history {
namespace {

// Some scripts have no spaces, so every character outside ASCII is a word of its own.
bool is_word_boundary(std::string_view text, std::size_t index) {
  if (index == 0 || index == text.size()) return true;
  const auto is_word_byte = [](char byte) {
    return std::isalnum(byte, std::locale::classic()) || byte == '_';
  };
  const bool is_continuation = (static_cast<unsigned char>(text[index]) & 0xC0U) == 0x80U;
  return !is_continuation && !(is_word_byte(text[index - 1]) && is_word_byte(text[index]));
}

}  // namespace

ErasedNames::ErasedNames(const ErasureList& list) {
  for (const auto& [character, time_us] : list)
    accounts_.emplace(character.account_checksum, Account{character.account_hash, time_us});
}

bool ErasedNames::redact_text(std::string& text, std::int64_t time_us) const {
  std::string redacted;
  bool has_name = false;
  for (std::size_t begin = 0; begin < text.size();) {
    // A repetition must not find an account named "erased" in its placeholder.
    if (std::string_view(text).substr(begin).starts_with(erased_name_placeholder)) {
      redacted += erased_name_placeholder;
      begin += erased_name_placeholder.size();
      continue;
    }
    std::size_t size =
        is_word_boundary(text, begin) ? std::min(text.size() - begin, max_account_byte_count) : 0;
    while (size > 0 && !(is_word_boundary(text, begin + size) &&
                         is_erased_name(std::string_view(text).substr(begin, size), time_us))) {
      --size;
    }
    has_name |= size > 0;
    redacted += size > 0 ? erased_name_placeholder : std::string_view(text).substr(begin, 1);
    begin += std::max<std::size_t>(size, 1);
  }
  text = std::move(redacted);
  return has_name;
}

bool ErasedNames::redact_members(nlohmann::json& json, std::int64_t time_us) const {
  if (!json.is_object()) return false;
  bool has_name = false;
  for (const auto& [key, value] : json.items()) {
    const bool is_free_text = key == "reason" || key == "text" || key == "truncated";
    has_name |= is_free_text && value.is_string()
                    ? redact_text(value.get_ref<std::string&>(), time_us)
                    : redact_members(value, time_us);
  }
  return has_name;
}

// Staff capitalize names, and the play page shows a guest without its prefix.
bool ErasedNames::is_erased_name(std::string_view name, std::int64_t time_us) const {
  const std::string text(name);
  return std::ranges::any_of(std::array{text, boost::to_lower_copy(text, std::locale::classic())},
                             [&](const std::string& account) {
                               return is_erased_account(account, time_us) ||
                                      is_erased_account(std::string(guest_account_prefix) + account,
                                                        time_us);
                             });
}

// The list has milliseconds.
bool ErasedNames::is_erased_account(std::string_view account, std::int64_t time_us) const {
  const auto [begin, end] = accounts_.equal_range(compute_account_checksum(account));
  return std::any_of(begin, end, [&](const auto& entry) {
    return time_us / 1'000 <= entry.second.erasure_time_us / 1'000 &&
           (entry.second.hash == 0 || entry.second.hash == compute_account_hash(account));
  });
}

}  // namespace nimbara::history
