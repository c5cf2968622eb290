// What frames need of the RoundScheduler, at one moment.
#pragma once

#include <map>

#include "core/geometry.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

inline constexpr std::uint32_t full_rate_permille = 1'000;

struct RoundProgress {
  struct ShardClocks {
    proto::PartitionMap map;
    std::map<PartitionId, std::uint32_t> rates_permille;  // Of each partition of `map`.
  };

  // Returns the clock rate of the partition that has a root at `pose`. That is
  // `last_partition`, which has saved its latest change, unless the root is beyond its handoff
  // margin.
  [[nodiscard]] std::uint32_t get_clock_rate_permille(ShardId shard, const Pose& pose,
                                                      PartitionId last_partition) const;

  Slot slot{};                   // The highest one seen.
  std::uint64_t step_count = 0;  // The steps that have started or will start a round.
  // Increases when a feed has advanced by steps that no round has among its due slots, as by a
  // snapshot. Objects may then have long been in the range of a view that lacks them.
  std::uint64_t gap_count = 0;
  bool has_unsent_steps = false;  // The next round waits only for more steps of its slot.
  std::map<ShardId, ShardClocks> dilated_shards;  // Those with a partition below the full rate.
};

}  // namespace nimbara::gateway
