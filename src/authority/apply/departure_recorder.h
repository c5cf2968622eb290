// Objects that leave this shard, sealed or deleted, and their tombstones.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class DepartureRecorder : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void seal_group(std::span<const ObjectId> members, ShardId destination, PartitionId partition,
                  std::uint64_t covered_slot);
  void record_deletion(ObjectId id, const std::optional<Object>& before, bool is_claiming_key);
  // Writes the tombstone of `root`, whose epoch is that at `destination`.
  void record_departure(const Object& root, ShardId destination);
};

}  // namespace nimbara
