// Changes the rows of the users, and the staff commands that wait for them.
#pragma once

#include "authority/apply/record_applier.h"
#include "protocol/user.pb.h"

namespace nimbara {

// Returns whether `message` stays in this shard until a ChangeUser gives it another target.
[[nodiscard]] bool awaits_user_directory(const ShardMetadata& metadata,
                                         const proto::Message& message);

class UserApplier : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void change_user(const proto::ChangeUser& change);
  // Returns the row to save. `new_character` is the id that a registration is about to use, or 0.
  [[nodiscard]] proto::UserRow check_row(const proto::ChangeUser& change,
                                         ObjectId new_character) const;
};

}  // namespace nimbara
