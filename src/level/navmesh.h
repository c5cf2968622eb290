// The walkable surfaces of a level, baked by Recast.
#pragma once

#include <span>
#include <string>

#include "level/geometry.h"

namespace nimbara::level {

// Raise it when bake_navmesh gives another result, so that `apply` replaces the stored navmeshes.
inline constexpr int navmesh_bake_version = 2;

// The dimensions of the one kind of agent that a navmesh serves.
inline constexpr float agent_radius_m = 0.25F;
inline constexpr float agent_height_m = 1.8F;
inline constexpr float agent_step_height_m = 0.5F;
inline constexpr float agent_max_slope_degrees = 46;

struct Navmesh {
  Vector3 origin;                  // The tiles' coordinates are relative to this position.
  std::vector<std::string> tiles;  // In Detour's format, which Detour does not validate.
  std::size_t polygon_count = 0;
  std::size_t max_tile_polygon_count = 0;
  bool operator==(const Navmesh&) const = default;
};

// Both sides of a triangle are walkable. The result does not depend on `thread_count`, which is at
// least 1. Throws std::runtime_error if no surface is walkable or a limit is exceeded.
[[nodiscard]] Navmesh bake_navmesh(std::span<const Triangle> triangles, std::size_t thread_count);

}  // namespace nimbara::level
