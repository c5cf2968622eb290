#include "coordinator/kd_tree.h"

#include <algorithm>
#include <map>

namespace nimbara::coordinator {

std::pair<Region, Region> split_region(const Region& region, Cut cut) {
  Region lower = region;
  Region upper = region;
  if (cut.axis == Axis::instance) {
    lower.instances.last = InstanceId{static_cast<std::uint32_t>(cut.coordinate - 1)};
    upper.instances.first = InstanceId{static_cast<std::uint32_t>(cut.coordinate)};
  } else {
    const auto coordinate = static_cast<std::int32_t>(cut.coordinate);
    (cut.axis == Axis::x ? lower.area.max_x : lower.area.max_y) = coordinate;
    (cut.axis == Axis::x ? upper.area.min_x : upper.area.min_y) = coordinate;
  }
  return {lower, upper};
}

Region get_bounding_region(const Region& first, const Region& second) {
  return {
      {std::min(first.area.min_x, second.area.min_x), std::min(first.area.min_y, second.area.min_y),
       std::max(first.area.max_x, second.area.max_x),
       std::max(first.area.max_y, second.area.max_y)},
      {std::min(first.instances.first, second.instances.first),
       std::max(first.instances.last, second.instances.last)}};
}

std::vector<std::pair<std::size_t, std::size_t>> find_adjacent_pairs(
    std::span<const Region> regions) {
  using Face = std::array<Interval, all_axes.size()>;
  std::vector<std::pair<std::size_t, std::size_t>> pairs;
  for (const Axis axis : all_axes) {
    const auto make_face = [&](const Region& region, std::int64_t Interval::*end) {
      const std::int64_t coordinate = get_interval(region, axis).*end;
      Face face;
      std::ranges::transform(all_axes, face.begin(), [&](Axis other) {
        return other == axis ? Interval{coordinate, coordinate} : get_interval(region, other);
      });
      return face;
    };
    std::map<Face, std::size_t> indexes_by_lower_face;
    for (std::size_t index = 0; index < regions.size(); ++index)
      indexes_by_lower_face[make_face(regions[index], &Interval::min)] = index;
    for (std::size_t index = 0; index < regions.size(); ++index) {
      const auto upper = indexes_by_lower_face.find(make_face(regions[index], &Interval::max));
      if (upper != indexes_by_lower_face.end()) pairs.emplace_back(index, upper->second);
    }
  }
  return pairs;
}

bool is_kd_tree(std::span<Region> regions) {
  if (regions.size() <= 1) return true;
  for (const Axis axis : all_axes) {
    std::ranges::sort(regions, {},
                      [&](const Region& region) { return get_interval(region, axis).min; });
    std::int64_t covered_max = get_interval(regions.front(), axis).max;
    for (std::size_t index = 1; index < regions.size(); ++index) {
      const Interval interval = get_interval(regions[index], axis);
      if (interval.min >= covered_max) {
        return is_kd_tree(regions.first(index)) && is_kd_tree(regions.subspan(index));
      }
      covered_max = std::max(covered_max, interval.max);
    }
  }
  return false;
}

}  // namespace nimbara::coordinator
