// Turns a path on the navmesh, whose heights are approximate, into one on the collision triangles.
#pragma once

#include <span>

#include "level/collision_mesh.h"

namespace nimbara::level {

// `points` are on the navmesh, and about 1 m apart at most. Returns few waypoints, between which
// straight lines pass within 2 cm horizontally and 15 cm vertically of the ground at each point.
// Adds to `test_count` as CollisionMesh::cast_ray does.
[[nodiscard]] std::vector<Vector3> fit_path_to_ground(const CollisionMesh& mesh,
                                                      std::span<const Vector3> points,
                                                      std::int32_t start_height,
                                                      std::size_t& test_count);

}  // namespace nimbara::level
