// Divides a district among its gateways, into ranges of protocol/area_keys.h.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace nimbara::coordinator {

using TileSessionCounts = std::map<std::uint32_t, double>;

// `starts` has the lowest key of each gateway's area, or 0 for a gateway without one. Gives each an
// equal share of the sessions, unless the areas are nearly equal already. In a district with too
// few gateways, sessions or occupied tiles, all starts are 0.
void plan_areas(const TileSessionCounts& session_counts, std::vector<std::uint64_t>& starts);

}  // namespace nimbara::coordinator
