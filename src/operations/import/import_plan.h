// What remains to be done of an import, by shard 0's present state.
#pragma once

#include <functional>
#include <optional>

#include "core/containers.h"
#include "core/ids.h"
#include "operations/import/row_set.h"
#include "protocol/peer.pb.h"

namespace nimbara::data_import {

// Returns the reply of shard 0's leader, or throws. It may send the request more than once.
using RequestSender = std::function<proto::FromReplica(proto::ToReplica)>;

struct ImportPlan {
  struct Character {
    std::string unique_key;
    ObjectId first_character{};  // The first character of its account; 0 for that character itself.
    std::optional<std::size_t> previous_row_index;  // The account's previous new character.
  };

  std::vector<std::size_t> new_row_indexes;         // The rows that are not created, ascending.
  std::vector<std::size_t> unreserved_row_indexes;  // Those of them without an id.
  // The ids below are complete once no row is unreserved.
  std::vector<ObjectId> row_ids;               // Parallel to RowSet::rows.
  std::vector<ObjectId> reference_ids;         // Parallel to RowSet::references.
  HashMap<std::size_t, Character> characters;  // The new ones, by row index.
};

// Changes nothing. With `extends_accounts`, a character may be added to an account that exists
// outside `set`. Throws InvalidImport for the rows that conflict with the city.
[[nodiscard]] ImportPlan plan_import(const RowSet& set, bool extends_accounts,
                                     const RequestSender& send_request);
[[nodiscard]] bool is_row_created(const std::string& row_key, const RequestSender& send_request);

}  // namespace nimbara::data_import
