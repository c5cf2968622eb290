#include "world/zone_overlap.h"

#include <map>
#include <set>
#include <tuple>

namespace nimbara::world {

// Sweeps each instance along x. An area excludes its maximum, so ends precede starts.
const proto::Zone* find_excess_zone(const proto::Content& content) {
  std::set<std::tuple<std::uint32_t, std::int32_t, int, int>> edges;
  for (int index = 0; index < content.zones_size(); ++index) {
    const proto::Zone& zone = content.zones(index);
    edges.emplace(zone.instance(), zone.area().min_x(), 1, index);
    edges.emplace(zone.instance(), zone.area().max_x(), -1, index);
  }
  std::map<std::int32_t, int> count_changes;  // By y.
  const auto add_change = [&](std::int32_t y, int change) {
    count_changes[y] += change;
    if (count_changes[y] == 0) count_changes.erase(y);
  };
  for (const auto& [instance, x, sign, index] : edges) {
    const proto::Zone& zone = content.zones(index);
    add_change(zone.area().min_y(), sign);
    add_change(zone.area().max_y(), -sign);
    int zone_count = 0;
    for (const auto& [y, change] : count_changes) {
      zone_count += change;
      if (zone_count > max_overlapping_zone_count) return &zone;
    }
  }
  return nullptr;
}

}  // namespace nimbara::world
