// The partitions whose every batch a gateway must hear of: those that overlap one of its cells.
#pragma once

#include "log/feed/feed_topics.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::shard {

class PartitionInterest {
 public:
  void install_map(const proto::PartitionMap& map, const TopicSet& topics);
  // `change` is 1 for an added topic and -1 for a removed one.
  void count_topic(const Topic& topic, int change);
  [[nodiscard]] bool has_partition(PartitionId id) const;

 private:
  struct Partition {
    Region region;
    int cell_count = 0;
  };

  HashMap<PartitionId, Partition> partitions_;
};

}  // namespace nimbara::shard
