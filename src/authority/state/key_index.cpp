#include "authority/state/key_index.h"

#include <algorithm>

namespace nimbara {

void KeyIndex::put_key(const std::string& key, ObjectId owner) {
  if (key.empty()) return;
  erase_key(owner);
  keys_[owner] = key;
  const auto [entry, is_new] = owners_.try_emplace(key, owner);
  if (is_new) return;
  duplicates_.emplace(key, std::min(entry->second, owner));
  entry->second = std::max(entry->second, owner);
}

bool KeyIndex::erase_key(ObjectId owner) {
  const auto entry = keys_.find(owner);
  if (entry == keys_.end()) return false;
  const std::string key = std::move(entry->second);
  keys_.erase(entry);
  if (duplicates_.erase({key, owner}) > 0) return true;
  const auto end = duplicates_.lower_bound({key, owner});
  if (end != duplicates_.begin() && std::prev(end)->first == key) {
    owners_[key] = std::prev(end)->second;
    duplicates_.erase(std::prev(end));
  } else {
    owners_.erase(key);
  }
  return true;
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
