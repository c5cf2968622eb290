#include "world/zone_overlap.h"

#include <algorithm>
#include <map>
#include <vector>

namespace nimbara::world {
namespace {

// Each range includes its minimum and excludes its maximum.
struct Box {
  const proto::Zone* zone = nullptr;
  std::uint32_t instance = 0;
  std::int32_t min_x = 0, max_x = 0, min_y = 0, max_y = 0, min_z = 0, max_z = 0;
};

Box make_box(const proto::Zone& zone) {
  const proto::Rectangle& area = zone.area();
  return {&zone,
          zone.instance(),
          area.min_x(),
          area.max_x(),
          area.min_y(),
          area.max_y(),
          zone.has_min_z() ? zone.min_z() : INT32_MIN,
          zone.has_max_z() ? zone.max_z() : INT32_MAX};
}

// Sweeps boxes that share an x coordinate along y. Ends precede starts.
bool has_excess_point(const std::vector<const Box*>& boxes) {
  if (std::ssize(boxes) <= max_overlapping_zone_count) return false;
  std::multimap<std::pair<std::int32_t, int>, const Box*> edges;
  for (const Box* box : boxes) {
    edges.emplace(std::pair{box->min_y, 1}, box);
    edges.emplace(std::pair{box->max_y, -1}, box);
  }
  std::map<std::int32_t, int> count_changes;  // By z.
  const auto add_change = [&](std::int32_t z, int change) {
    count_changes[z] += change;
    if (count_changes[z] == 0) count_changes.erase(z);
  };
  for (const auto& [edge, box] : edges) {
    add_change(box->min_z, edge.second);
    add_change(box->max_z, -edge.second);
    int zone_count = 0;
    for (const auto& [z, change] : count_changes) {
      zone_count += change;
      if (zone_count > max_overlapping_zone_count) return true;
    }
  }
  return false;
}

}  // namespace

// Sweeps each instance along x. A new excess lies within the zone that starts there.
const proto::Zone* find_excess_zone(const proto::Content& content) {
  std::vector<Box> boxes;
  std::ranges::transform(content.zones(), std::back_inserter(boxes), make_box);
  std::ranges::stable_sort(boxes, {}, [](const Box& box) {
    return std::pair{box.instance, box.min_x};
  });
  std::vector<Box> open_boxes;
  for (const Box& box : boxes) {
    std::erase_if(open_boxes, [&](const Box& other) {
      return other.instance != box.instance || other.max_x <= box.min_x;
    });
    open_boxes.push_back(box);
    std::vector<const Box*> overlapping_boxes;
    for (const Box& other : open_boxes) {
      if (other.min_y < box.max_y && box.min_y < other.max_y && other.min_z < box.max_z &&
          box.min_z < other.max_z) {
        overlapping_boxes.push_back(&other);
      }
    }
    if (has_excess_point(overlapping_boxes)) return box.zone;
  }
  return nullptr;
}

}  // namespace nimbara::world
