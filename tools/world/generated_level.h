// Levels for worlds that have no files.
#pragma once

#include "level/geometry.h"
#include "protocol/record.pb.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

// Makes `triangles` the level of instance 0, without a navmesh.
void add_level(const std::vector<level::Triangle>& triangles, proto::CreateWorld& world);

// Returns the position on the ground of `city`, below any bridge.
[[nodiscard]] Vector3 find_ground_position(const City& city, Point point);

// Covers the world with at least `triangle_count` triangles of hills, and lifts its objects and
// spawn points onto the highest surface. Lots of 80 m alternately have a bridge and a tower. Bots
// can't find paths, so every slope is walkable, and a tower is round.
void add_generated_level(int triangle_count, proto::CreateWorld& world);

}  // namespace nimbara::bench
