#include "protocol/codec/partition_map.h"

#include <algorithm>

#include "protocol/codec/conversions.h"

namespace nimbara {

Region get_region(const proto::PartitionMap::Partition& partition) {
  Region region{from_proto(partition.area()), {.first = InstanceId{partition.first_instance()}}};
  if (partition.has_last_instance()) region.instances.last = InstanceId{partition.last_instance()};
  return region;
}

void set_region(const Region& region, proto::PartitionMap::Partition& partition) {
  *partition.mutable_area() = to_proto(region.area);
  partition.set_first_instance(to_number(region.instances.first));
  partition.clear_last_instance();
  if (region.instances.last != InstanceRange{}.last)
    partition.set_last_instance(to_number(region.instances.last));
}

bool is_in_tile(const proto::Rectangle& area, Vector3 position) {
  position.x = std::min(position.x, whole_area.max_x - 1);
  position.y = std::min(position.y, whole_area.max_y - 1);
  return from_proto(area).contains(position);
}

Rectangle intersect_rectangles(const Rectangle& first, const Rectangle& second) {
  return {std::max(first.min_x, second.min_x), std::max(first.min_y, second.min_y),
          std::min(first.max_x, second.max_x), std::min(first.max_y, second.max_y)};
}

const proto::PartitionMap::Partition* find_partition(const proto::PartitionMap& map,
                                                     PartitionId id) {
  for (const auto& partition : map.partitions()) {
    if (PartitionId{partition.id()} == id) return &partition;
  }
  return nullptr;
}

const proto::PartitionMap::Partition* find_partition(const proto::PartitionMap& map,
                                                     const Pose& pose) {
  for (const auto& partition : map.partitions()) {
    if (is_in_tile(partition.area(), pose.position) &&
        get_region(partition).instances.contains(pose.instance)) {
      return &partition;
    }
  }
  return nullptr;
}

}  // namespace nimbara
