// Applies the operations of a transaction.
#pragma once

#include "tools/checker/replay/action_checker.h"
#include "tools/checker/replay/key_checker.h"
#include "tools/checker/replay/loan_checker.h"
#include "tools/checker/replay/message_checker.h"
#include "tools/checker/replay/object_editor.h"
#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class TransactionApplier {
 public:
  TransactionApplier(ReplayState& state, ObjectEditor& editor, LoanChecker& loans,
                     MessageChecker& messages, KeyChecker& keys, ActionChecker& actions,
                     ObstacleChecker& obstacles)
      : state_(state),
        editor_(editor),
        loans_(loans),
        messages_(messages),
        keys_(keys),
        actions_(actions),
        obstacles_(obstacles) {}

  void apply_transaction(const proto::Transaction& transaction);

 private:
  void apply_operation(const proto::Operation& operation);
  void update_object(const proto::Operation::Update& update);
  [[nodiscard]] bool is_gathered(ObjectNumber number, Vector3 position) const;
  void update_pose(ObjectNumber number, const proto::Pose& pose);
  void set_link(const proto::Operation::Link& link, bool is_linked);
  void record_result(const proto::Operation::RecordResult& record);

  ReplayState& state_;
  ObjectEditor& editor_;
  LoanChecker& loans_;
  MessageChecker& messages_;
  KeyChecker& keys_;
  ActionChecker& actions_;
  ObstacleChecker& obstacles_;
  // The members of the groups on levels that the current transaction has divided, with their
  // positions before that.
  std::map<ObjectNumber, Vector3> former_members_;
};

}  // namespace nimbara::bench
