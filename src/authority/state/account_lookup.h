// Finds the characters and the row of an account in the state of shard 0.
#pragma once

#include "authority/state/authority_state.h"
#include "protocol/user.pb.h"

namespace nimbara {

struct AccountState {
  // Returns whether the row has every character. The others precede rules version 6 or come from an
  // import, and decide for themselves until the leader has added them.
  [[nodiscard]] bool is_row_complete() const {
    return row.characters_size() == std::ssize(characters);
  }

  std::vector<ObjectId> characters;    // Ascending by number, including the deleted ones.
  std::vector<std::uint32_t> numbers;  // Parallel to `characters`.
  proto::UserRow row;                  // Its revision is 0 if none is saved.
};

[[nodiscard]] AccountState read_account(const AuthorityState& directory, std::string_view account);
// Returns nothing unless `character` has the key of an account.
[[nodiscard]] std::optional<std::string> find_account_name(const AuthorityState& directory,
                                                           ObjectId character);
// Returns whether `character` has the key of an account, and is not being erased.
[[nodiscard]] bool has_user(const AuthorityState& directory, ObjectId character);
// Without a row, it knows only the characters in shard 0.
[[nodiscard]] bool is_service_character(const AuthorityState& directory, ObjectId character);
// Returns `saved_state`, which is that of `character`, with the present copy of its user's row.
[[nodiscard]] proto::ControllerState read_current_state(const AuthorityState& directory,
                                                        ObjectId character,
                                                        proto::ControllerState saved_state);

}  // namespace nimbara
