// Gives rows to the users with several characters that a release up to 0.5.0 has stored, before one
// of their districts fails. It makes one pass over the accounts in each leadership.
#pragma once

#include "log/directory/user_directory.h"

namespace nimbara::shard {

class UserMigrator {
 public:
  UserMigrator(const Authority& authority, UserDirectory& users, Instant now);

  [[nodiscard]] Instant poll(Instant now);

 private:
  const Authority& authority_;
  UserDirectory& users_;
  std::optional<std::vector<ObjectId>> unvisited_characters_;  // Absent before the pass.
  Instant slice_time_;
};

}  // namespace nimbara::shard
