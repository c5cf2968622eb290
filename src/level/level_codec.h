// The stored forms of a level's collision triangles and navmesh.
//
// Both start with asset_format_version, which one Zstandard frame follows. Integers have 4 bytes
// and are little-endian. The frame contains:
// - Triangles: for each vertex of each triangle, its x, y and z in quanta, minus those of the
//   previous vertex.
// - Navmesh: the origin's x, y and z, the polygon count, and the highest polygon count of a tile;
//   then each tile's length and its bytes in version 7 of Detour's format.
#pragma once

#include "level/navmesh.h"

namespace nimbara::level {

inline constexpr std::uint32_t asset_format_version = 1;

[[nodiscard]] std::string encode_triangles(std::span<const Triangle> triangles);
[[nodiscard]] std::string encode_navmesh(const Navmesh& navmesh);

// Both throw std::runtime_error if `bytes` are malformed or have another version. PathFinder
// validates the contents of the tiles.
[[nodiscard]] std::vector<Triangle> decode_triangles(std::string_view bytes);
[[nodiscard]] Navmesh decode_navmesh(std::string_view bytes);

}  // namespace nimbara::level
