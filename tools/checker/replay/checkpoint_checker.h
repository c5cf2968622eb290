// Compares a checkpoint or a final read with the replayed state at its index.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class CheckpointChecker {
 public:
  explicit CheckpointChecker(ReplayState& state) : state_(state) {}

  void check_checkpoint(const proto::ShardState& checkpoint);
  void check_final_read(const proto::Status& status);

 private:
  [[nodiscard]] proto::ShardState describe_metadata() const;

  ReplayState& state_;
};

}  // namespace nimbara::bench
