#include "protocol/codec/partition_map.h"

#include <algorithm>

#include "protocol/codec/conversions.h"

namespace nimbara {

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
                                                     Vector3 position) {
  for (const auto& partition : map.partitions()) {
    if (is_in_tile(partition.area(), position)) return &partition;
  }
  return nullptr;
}

}  // namespace nimbara
