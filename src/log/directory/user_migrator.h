// Gives rows to the users that a release up to 0.5.0, an import or a world's creation has stored,
// so that their logins need neither a commit nor the districts of their other characters. In a city
// that has had a forced recovery, it also has every row compared with its copies, since either may
// be lost. It makes one pass over the accounts in each leadership that has such work, after each
// import, and after each recovery of another shard.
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
  // Schedules a pass if the number of characters without a row has risen.
  void detect_import(Instant now);

  const Authority& authority_;
  UserDirectory& users_;
  std::optional<std::vector<ObjectId>> unvisited_characters_;  // Absent before the pass.
  Instant slice_time_ = Instant::max();
  std::int64_t rowless_count_ = 0;  // At the latest poll.
  std::size_t recovery_count_ = 0;  // In the whole city.
};

}  // namespace nimbara::shard
