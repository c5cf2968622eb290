// Checks that a lent group is changed only by its borrower, and is restored with those changes.
#pragma once

#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/object_editor.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class LoanChecker {
 public:
  LoanChecker(ReplayState& state, VersionRecorder& versions, FenceChecker& fences,
              ObjectEditor& editor)
      : state_(state), versions_(versions), fences_(fences), editor_(editor) {}

  void lend_group(const proto::Operation::Lend& lend);
  void open_loans(const proto::Transaction& transaction);
  void close_loans();
  void consume_loan(proto::Message& pending, bool is_refused);
  // Returns whether a borrower has deleted `root`, which stays present until the restore.
  [[nodiscard]] bool is_deleted_in_loan(ObjectId root) const;
  [[nodiscard]] bool is_restored_pose(ObjectNumber number, const proto::Pose& pose) const;
  void check_restored_poses();
  void attribute_pending_links(const proto::Transaction& transaction, Effects& effects) const;

 private:
  void pack_lent_root(ObjectNumber number, proto::Message& message);
  void unpack_lent_items(const proto::Message& message);

  ReplayState& state_;
  VersionRecorder& versions_;
  FenceChecker& fences_;
  ObjectEditor& editor_;
  std::vector<proto::Message> open_loans_;
  // The destinations of the teleports in the loan that the current transaction restores.
  std::map<ObjectNumber, proto::Pose> restored_poses_;
};

}  // namespace nimbara::bench
