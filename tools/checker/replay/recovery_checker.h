// Checks the records of a forced recovery, and the dependencies that its verification compares.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class RecoveryChecker {
 public:
  explicit RecoveryChecker(ReplayState& state) : state_(state) {}

  void fence_lost_records(const proto::FenceLostRecords& record);
  void fence_shard(const proto::FenceShard& record);
  void observe_shard(const proto::ObserveShard& record);
  // For the observations that accompany a record of any type.
  void apply_observations(const proto::DumpEntry& entry);
  [[nodiscard]] bool has_observed_records(const proto::DumpEntry& entry) const;
  [[nodiscard]] bool has_observed_record(const proto::ObserveShard& record) const;
  void check_fenced_record(const proto::Record& record);

 private:
  ReplayState& state_;
};

}  // namespace nimbara::bench
