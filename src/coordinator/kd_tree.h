// Geometry of a k-d tree that is stored as the regions of its leaves.
#pragma once

#include <array>
#include <span>
#include <utility>
#include <vector>

#include "protocol/codec/partition_map.h"

namespace nimbara::coordinator {

enum class Axis : std::uint8_t { x, y, instance };
inline constexpr std::array spatial_axes{Axis::x, Axis::y};
inline constexpr std::array all_axes{Axis::x, Axis::y, Axis::instance};

[[nodiscard]] constexpr std::int64_t get_coordinate(const Pose& pose, Axis axis) {
  if (axis == Axis::instance) return to_number(pose.instance);
  return axis == Axis::x ? pose.position.x : pose.position.y;
}

// Excludes `max`.
struct Interval {
  std::int64_t min = 0;
  std::int64_t max = 0;
  [[nodiscard]] constexpr std::int64_t get_length() const { return max - min; }
  auto operator<=>(const Interval&) const = default;
};

// Requires one of spatial_axes.
[[nodiscard]] constexpr Interval get_interval(const Rectangle& area, Axis axis) {
  return axis == Axis::x ? Interval{area.min_x, area.max_x} : Interval{area.min_y, area.max_y};
}

[[nodiscard]] constexpr Interval get_interval(const Region& region, Axis axis) {
  if (axis != Axis::instance) return get_interval(region.area, axis);
  return {to_number(region.instances.first), std::int64_t{to_number(region.instances.last)} + 1};
}

// A plane that is perpendicular to `axis`. The plane itself belongs to the upper side.
struct Cut {
  Axis axis = Axis::x;
  std::int64_t coordinate = 0;
};

// Returns the lower and the upper side.
[[nodiscard]] std::pair<Region, Region> split_region(const Region& region, Cut cut);
[[nodiscard]] Region get_bounding_region(const Region& first, const Region& second);

// Returns the index pairs of the regions whose union is a region.
[[nodiscard]] std::vector<std::pair<std::size_t, std::size_t>> find_adjacent_pairs(
    std::span<const Region> regions);

// Returns whether recursive cuts can produce `regions`, which tile a region. Reorders them.
[[nodiscard]] bool is_kd_tree(std::span<Region> regions);

}  // namespace nimbara::coordinator
