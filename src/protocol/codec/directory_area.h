// A large city keeps shard 0 free for logins, keys and the node pool. The areas of the shards still
// tile the plane, but that of shard 0 lies outside the bounds, so no player comes near it.
#pragma once

#include <functional>

#include "protocol/codec/districts.h"

namespace nimbara {

inline constexpr std::size_t min_shard_count_without_directory_district = 6;

// Returns whether shard 0 serves no part of the city.
[[nodiscard]] bool is_directory_without_district(const proto::WorldDefinition& definition);

// Sets definition.districts for `shard_count` shards. divide_bounds(district_count) returns
// rectangles that tile the bounds.
void assign_district_areas(std::size_t shard_count,
                           const std::function<std::vector<Rectangle>(std::size_t)>& divide_bounds,
                           proto::WorldDefinition& definition);

// Moves each edge of `area` that is on or outside `bounds` to that of `outer_area`.
void extend_outer_edges(proto::Rectangle& area, const proto::Rectangle& bounds,
                        const Rectangle& outer_area);

}  // namespace nimbara
