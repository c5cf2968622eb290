// Levels for worlds that have no files.
#pragma once

#include "level/geometry.h"
#include "protocol/record.pb.h"

namespace nimbara::bench {

// Makes `triangles` the level of instance 0, without a navmesh.
void add_level(const std::vector<level::Triangle>& triangles, proto::CreateWorld& world);

// Returns at least `triangle_count` triangles that cover the world's bounds: uneven ground, and a
// round tower every 80 m where no object stands. Bots and wandering NPCs can't find paths, so the
// ground stays below a step's height, and a walker slides around a tower.
[[nodiscard]] std::vector<level::Triangle> generate_level(const proto::CreateWorld& world,
                                                          int triangle_count);

}  // namespace nimbara::bench
