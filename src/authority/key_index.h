// Unique keys and their owners.
#pragma once

#include <string>

#include "core/containers.h"
#include "core/ids.h"

namespace nimbara {

class KeyIndex {
 public:
  // Ignores an empty key.
  void put_key(const std::string& key, ObjectId owner) {
    if (key.empty()) return;
    owners_[key] = owner;
    keys_[owner] = key;
  }
  // Returns false if `owner` has no key.
  bool erase_key(ObjectId owner) {
    const auto entry = keys_.find(owner);
    if (entry == keys_.end()) return false;
    owners_.erase(entry->second);
    keys_.erase(entry);
    return true;
  }

  [[nodiscard]] bool is_taken(const std::string& key) const { return owners_.contains(key); }
  // Returns 0 if no object has the key.
  [[nodiscard]] ObjectId find_owner(const std::string& key) const {
    const auto entry = owners_.find(key);
    return entry == owners_.end() ? ObjectId{} : entry->second;
  }
  [[nodiscard]] bool has_key(ObjectId owner) const { return keys_.contains(owner); }
  [[nodiscard]] const std::string& get_key(ObjectId owner) const { return keys_.at(owner); }

 private:
  HashMap<std::string, ObjectId> owners_;
  HashMap<ObjectId, std::string> keys_;
};

}  // namespace nimbara
