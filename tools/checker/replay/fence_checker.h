// Checks that only an object's current owner writes it, and that its ticks rise.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class FenceChecker {
 public:
  explicit FenceChecker(ReplayState& state) : state_(state) {}

  void check_fences(const proto::Batch& batch, SessionId session);
  void check_grant(ObjectNumber number, SessionId session, Epoch epoch);
  void check_tick(ObjectNumber number);

 private:
  ReplayState& state_;
};

}  // namespace nimbara::bench
