#include "gateway/view/round_progress.h"

#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {

std::uint32_t RoundProgress::get_clock_rate_permille(ShardId shard, const Pose& pose,
                                                     PartitionId last_partition) const {
  const auto entry = dilated_shards.find(shard);
  if (entry == dilated_shards.end()) return full_rate_permille;
  const auto& [map, rates_permille] = entry->second;
  const proto::PartitionMap::Partition* partition = find_partition(map, last_partition);
  if (partition == nullptr || !get_region(*partition).contains(pose, handoff_margin))
    partition = find_partition(map, pose);
  return partition == nullptr ? full_rate_permille
                              : rates_permille.at(PartitionId{partition->id()});
}

}  // namespace nimbara::gateway
