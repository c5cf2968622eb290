// Queries on a PartitionMap.
#pragma once

#include <limits>

#include "core/geometry.h"
#include "protocol/record.pb.h"

namespace nimbara {

// The area that the partitions of a map tile.
inline constexpr Rectangle whole_area{
    std::numeric_limits<std::int32_t>::min(), std::numeric_limits<std::int32_t>::min(),
    std::numeric_limits<std::int32_t>::max(), std::numeric_limits<std::int32_t>::max()};

// A root stays in its partition up to this far outside the area, so that one which moves along a
// border causes no handoffs.
inline constexpr std::int64_t handoff_margin = 16 * quanta_per_meter;

// Includes both ends.
struct InstanceRange {
  InstanceId first{};
  InstanceId last{std::numeric_limits<std::uint32_t>::max()};

  [[nodiscard]] constexpr bool contains(InstanceId instance) const {
    return first <= instance && instance <= last;
  }
  bool operator==(const InstanceRange&) const = default;
};

// The space that a partition covers: one area in each of some instances.
struct Region {
  Rectangle area;
  InstanceRange instances;

  // `margin` enlarges only the area.
  [[nodiscard]] constexpr bool contains(const Pose& pose, std::int64_t margin = 0) const {
    return area.contains(pose.position, margin) && instances.contains(pose.instance);
  }
  bool operator==(const Region&) const = default;
};

[[nodiscard]] Region get_region(const proto::PartitionMap::Partition& partition);
void set_region(const Region& region, proto::PartitionMap::Partition& partition);

// For an area that tiles whole_area with others, so that every position is in exactly one.
[[nodiscard]] bool is_in_tile(const proto::Rectangle& area, Vector3 position);

// The minimum of the result exceeds its maximum on an axis on which the two are disjoint.
[[nodiscard]] Rectangle intersect_rectangles(const Rectangle& first, const Rectangle& second);

// Both return nullptr if no partition matches; by pose, only for an empty map.
[[nodiscard]] const proto::PartitionMap::Partition* find_partition(const proto::PartitionMap& map,
                                                                   PartitionId id);
[[nodiscard]] const proto::PartitionMap::Partition* find_partition(const proto::PartitionMap& map,
                                                                   const Pose& pose);

}  // namespace nimbara
