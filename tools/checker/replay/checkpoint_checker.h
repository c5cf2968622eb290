// Compares a checkpoint or a final read with the replayed state at its index.
#pragma once

#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/task_pool.h"

namespace nimbara::bench {

class CheckpointChecker {
 public:
  CheckpointChecker(ReplayState& state, TaskPool& tasks) : state_(state), tasks_(tasks) {}

  void check_checkpoint(const proto::ShardState& checkpoint);
  void check_final_read(const proto::Status& status);

 private:
  void compare_object(ObjectNumber number, const proto::Object& saved) const;
  [[nodiscard]] proto::ShardState describe_metadata() const;

  ReplayState& state_;
  TaskPool& tasks_;
};

}  // namespace nimbara::bench
