// Recast's pipeline for one tile: voxels, regions, contours and polygons.
#pragma once

#include <span>
#include <string>

#include "level/recast_support.h"

namespace nimbara::level {

using RecastTriangle = std::array<RecastPoint, 3>;

struct TileCoordinates {
  int column = 0;
  int row = 0;
  auto operator<=>(const TileCoordinates&) const = default;
};

struct BakedTile {
  std::string bytes;
  std::size_t polygon_count = 0;  // 0: no surface is walkable, and `bytes` is empty.
};

// `triangles` include all that overlap the tile or its border. Throws std::runtime_error.
[[nodiscard]] BakedTile bake_tile(TileCoordinates tile, std::span<const RecastTriangle> triangles);

}  // namespace nimbara::level
