// Divides a district among its gateways, into ranges of protocol/area_keys.h.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace nimbara::coordinator {

// With two gateways, each must be ready to mirror the whole district.
inline constexpr std::size_t min_area_count = 3;

using TileSessionCounts = std::map<std::uint32_t, double>;

// `starts` has the lowest key of each gateway's area, or 0 for a gateway without one. Gives each an
// equal share of the sessions, unless the areas are nearly equal already. In a district with too
// few gateways, sessions or occupied tiles, all starts are 0.
void plan_areas(const TileSessionCounts& session_counts, std::vector<std::uint64_t>& starts);

// Divides a district without areas and with few sessions by its saved characters, so that the first
// logins reach their final gateways. It does nothing for few characters, whose moves cost little.
void predict_areas(const TileSessionCounts& session_counts,
                   const TileSessionCounts& character_counts, std::vector<std::uint64_t>& starts);

[[nodiscard]] double count_sessions(const TileSessionCounts& session_counts);

}  // namespace nimbara::coordinator
