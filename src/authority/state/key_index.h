// Unique keys and their owners.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/containers.h"
#include "core/ids.h"

namespace nimbara {

// After a forced recovery, several objects may have one key. Its owner is then the one with the
// highest id, so a replica that loads a checkpoint agrees with one that has applied the log.
class KeyIndex {
 public:
  // Ignores an empty key. Any other replaces the key that `owner` has.
  void put_key(const std::string& key, ObjectId owner);
  // Returns false if `owner` has no key.
  bool erase_key(ObjectId owner);

  [[nodiscard]] bool is_taken(const std::string& key) const { return owners_.contains(key); }
  // Returns 0 if no object has the key.
  [[nodiscard]] ObjectId find_owner(const std::string& key) const {
    const auto entry = owners_.find(key);
    return entry == owners_.end() ? ObjectId{} : entry->second;
  }
  // Returns the numbers from 2 on of the account's character keys, ascending. `first_key` is that
  // of number 1, which need not be taken.
  [[nodiscard]] std::span<const std::uint32_t> find_character_numbers(
      const std::string& first_key) const;
  // Returns how many objects have the key of an account's character.
  [[nodiscard]] std::size_t get_character_count() const { return character_count_; }
  [[nodiscard]] bool has_key(ObjectId owner) const { return keys_.contains(owner); }
  [[nodiscard]] const std::string& get_key(ObjectId owner) const { return keys_.at(owner); }
  // Returns up to `max_count` owners whose keys start with `prefix`, out of the first
  // `max_visit_count` keys in hash order. Replicas may return different samples.
  [[nodiscard]] std::vector<ObjectId> sample_owners(std::string_view prefix, std::size_t max_count,
                                                    std::size_t max_visit_count) const;

 private:
  HashMap<std::string, ObjectId> owners_;
  HashMap<ObjectId, std::string> keys_;
  std::set<std::pair<std::string, ObjectId>> duplicates_;  // The entries that owners_ lacks.
  HashMap<std::string, std::vector<std::uint32_t>> character_numbers_;  // By first_key.
  std::size_t character_count_ = 0;
};

}  // namespace nimbara
