// Applies the records that fence a shard after a forced recovery, and that its verification needs.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class RecoveryApplier : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void fence_lost_records(const proto::FenceLostRecords& record, std::int64_t wall_time_us);
  void fence_shard(const proto::FenceShard& record);
  void observe_shard(const proto::ObserveShard& record);
  // Throws Rejection unless the session record may be accepted.
  void check_observations(const proto::SessionRecord& record) const;
  void lift_fence();
};

}  // namespace nimbara
