// Checks that a session's records have gapless sequences, and that a rejection closes it.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class SessionChecker {
 public:
  explicit SessionChecker(ReplayState& state) : state_(state) {}

  void open_session(const proto::OpenSession& open);
  // `entry` has an accepted record of the session `id`.
  void check_sequence(const proto::DumpEntry& entry, SessionId id);
  void apply_rejection(const proto::DumpEntry& entry);

 private:
  ReplayState& state_;
};

}  // namespace nimbara::bench
