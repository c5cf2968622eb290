// Gives rows to the users with several characters that a release up to 0.5.0 has stored, before one
// of their districts fails. In a city that has had a forced recovery, it also has every row
// compared with its copies, since either may be lost. It makes one pass over the accounts in each
// leadership, and after each recovery of another shard.
#pragma once

#include "log/directory/user_directory.h"

namespace nimbara::shard {

class UserMigrator {
 public:
  UserMigrator(const Authority& authority, UserDirectory& users, Instant now);

  // Call it for each FenceShard.
  void handle_applied();
  [[nodiscard]] Instant poll(Instant now);

 private:
  const Authority& authority_;
  UserDirectory& users_;
  std::optional<std::vector<ObjectId>> unvisited_characters_;  // Absent before the pass.
  Instant slice_time_;
  std::size_t recovery_count_ = 0;  // In the whole city.
};

}  // namespace nimbara::shard
