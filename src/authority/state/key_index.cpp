#include "authority/state/key_index.h"

#include <algorithm>

#include "protocol/codec/accounts.h"

namespace nimbara {
namespace {

// Returns nothing unless make_account_key returns `key` for a number from 2 on.
std::optional<AccountKey> parse_further_character_key(const std::string& key) {
  const std::optional<AccountKey> parsed = parse_account_key(key);
  if (!parsed || parsed->character_number < 2 || parsed->character_number > max_character_number ||
      make_account_key(parsed->account, parsed->character_number) != key) {
    return std::nullopt;
  }
  return parsed;
}

}  // namespace

void KeyIndex::put_key(const std::string& key, ObjectId owner) {
  if (key.empty()) return;
  erase_key(owner);
  keys_[owner] = key;
  const auto [entry, is_new] = owners_.try_emplace(key, owner);
  if (key.starts_with(account_key_prefix)) ++character_count_;
  if (is_new) {
    if (const auto further = parse_further_character_key(key)) {
      auto& numbers = character_numbers_[make_account_key(further->account)];
      numbers.insert(std::ranges::lower_bound(numbers, further->character_number),
                     further->character_number);
    }
    return;
  }
  duplicates_.emplace(key, std::min(entry->second, owner));
  entry->second = std::max(entry->second, owner);
}

bool KeyIndex::erase_key(ObjectId owner) {
  const auto entry = keys_.find(owner);
  if (entry == keys_.end()) return false;
  const std::string key = std::move(entry->second);
  keys_.erase(entry);
  if (key.starts_with(account_key_prefix)) --character_count_;
  if (duplicates_.erase({key, owner}) > 0) return true;
  const auto end = duplicates_.lower_bound({key, owner});
  if (end != duplicates_.begin() && std::prev(end)->first == key) {
    owners_[key] = std::prev(end)->second;
    duplicates_.erase(std::prev(end));
  } else {
    owners_.erase(key);
    if (const auto further = parse_further_character_key(key)) {
      const auto numbers = character_numbers_.find(make_account_key(further->account));
      std::erase(numbers->second, further->character_number);
      if (numbers->second.empty()) character_numbers_.erase(numbers);
    }
  }
  return true;
}

std::span<const std::uint32_t> KeyIndex::find_character_numbers(
    const std::string& first_key) const {
  const auto entry = character_numbers_.find(first_key);
  if (entry == character_numbers_.end()) return {};
  return entry->second;
}

std::vector<ObjectId> KeyIndex::sample_owners(std::string_view prefix, std::size_t max_count,
                                              std::size_t max_visit_count) const {
  std::vector<ObjectId> owners;
  for (const auto& [key, owner] : owners_) {
    if (owners.size() == max_count || max_visit_count-- == 0) break;
    if (key.starts_with(prefix)) owners.push_back(owner);
  }
  return owners;
}

}  // namespace nimbara
