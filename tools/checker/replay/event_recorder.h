// Appends a batch's events to the timeline.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class EventRecorder {
 public:
  explicit EventRecorder(ReplayState& state) : state_(state) {}

  void record_events(const proto::Batch& batch);

 private:
  ReplayState& state_;
};

}  // namespace nimbara::bench
