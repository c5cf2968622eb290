// The rows of the users; see proto::UserRow.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "authority/state/shared_id_map.h"

namespace nimbara {
namespace proto {
class ShardState;
class UserRow;
}  // namespace proto

class UserTable {
 public:
  // Returns 0 if no row has `character`.
  [[nodiscard]] ObjectId find_user(ObjectId character) const {
    const ObjectId* user = users_.find(character);
    return user == nullptr ? ObjectId{} : *user;
  }
  [[nodiscard]] std::optional<proto::UserRow> find_row(ObjectId user) const;
  // Returns how many characters the rows have.
  [[nodiscard]] std::size_t get_character_count() const { return character_count_; }
  // Returns the users of which a character is being erased, or has yet to report; see needs_report.
  [[nodiscard]] std::vector<ObjectId> list_unsettled_users() const {
    return unsettled_users_.collect_sorted_ids();
  }

  // Replaces the row with the same id. A row without characters is erased.
  void put_row(const proto::UserRow& row);
  void remove_character(ObjectId character);

  void save_rows(proto::ShardState& state) const;
  // Throws Rejection.
  void load_rows(const proto::ShardState& state);

 private:
  SharedIdMap<std::string> rows_;  // Serialized.
  SharedIdMap<ObjectId> users_;    // By character.
  SharedIdMap<bool> unsettled_users_;
  std::size_t character_count_ = 0;
};

}  // namespace nimbara
