// Appends the batches, and the versions that they produce, to the timeline.
#pragma once

#include <mutex>

#include "tools/checker/replay/margin_checker.h"
#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class VersionRecorder {
 public:
  VersionRecorder(ReplayState& state, MarginChecker& margins) : state_(state), margins_(margins) {}

  void begin_batch(const proto::BatchHeader& header, SessionId session);
  void begin_log_batch();
  SavedDetails& copy_details(ObjectNumber number);
  // Several threads may call these two, for different objects.
  void append_run(ObjectNumber number, bool is_public_change);
  void close_run(ObjectNumber number);
  void finish_touched_objects();
  void refresh_cached_fields(ReplayedObject& object) const;

 private:
  void finish_object(const TouchedObject& touched);

  ReplayState& state_;
  MarginChecker& margins_;
  std::mutex door_mutex_;  // Guards ReplayState::doors in append_run.
  std::uint64_t highest_slot_ = 0;
  HashMap<PartitionId, std::uint64_t> step_slots_;       // Those of the latest BATCH_STEP.
  HashMap<PartitionId, std::uint64_t> partition_slots_;  // Early steps are not counted.
  HashMap<PartitionId, std::vector<BatchNumber>> early_steps_;
};

}  // namespace nimbara::bench
