// Rays against everything static in an instance: its level, its buildings and its floor plane.
#pragma once

#include "game/space/terrain.h"
#include "level/collision_mesh.h"

namespace nimbara::game {

// Returns the first hit between start.position and `end`. A building that contains the start is
// ignored. Adds the number of tested shapes to `test_count`.
[[nodiscard]] std::optional<level::RayHit> cast_ray(const Terrain& terrain, const Pose& start,
                                                    Vector3 end, std::size_t& test_count);

// Returns the z coordinate of the highest surface below `pose`, or at most a step above it. The
// result is at least the floor height.
[[nodiscard]] std::int32_t find_ground_height(const Terrain& terrain, const Pose& pose,
                                              std::size_t& test_count);

}  // namespace nimbara::game
