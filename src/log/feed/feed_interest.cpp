#include "log/feed/feed_interest.h"

namespace nimbara::shard {
namespace {

bool is_overlapping(const Topic& topic, const Region& region) {
  if (is_holder_topic(topic) || !region.instances.contains(topic.cell.instance)) return false;
  const Rectangle& area = region.area;
  const Rectangle cell = get_cell_area(topic);
  return cell.min_x < area.max_x && area.min_x < cell.max_x && cell.min_y < area.max_y &&
         area.min_y < cell.max_y;
}

}  // namespace

void PartitionInterest::install_map(const proto::PartitionMap& map, const TopicSet& topics) {
  const HashMap<PartitionId, Partition> previous = std::exchange(partitions_, {});
  for (const proto::PartitionMap::Partition& entry : map.partitions()) {
    Partition& partition = partitions_[PartitionId{entry.id()}] = {get_region(entry)};
    const auto before = previous.find(PartitionId{entry.id()});
    if (before != previous.end() && before->second.region == partition.region) {
      partition = before->second;
      continue;
    }
    for (const Topic& topic : topics) {
      partition.cell_count += is_overlapping(topic, partition.region) ? 1 : 0;
    }
  }
}

void PartitionInterest::count_topic(const Topic& topic, int change) {
  if (is_holder_topic(topic)) return;
  for (auto& [id, partition] : partitions_) {
    if (is_overlapping(topic, partition.region)) partition.cell_count += change;
  }
}

bool PartitionInterest::has_partition(PartitionId id) const {
  const auto entry = partitions_.find(id);
  return entry != partitions_.end() && entry->second.cell_count > 0;
}

}  // namespace nimbara::shard
