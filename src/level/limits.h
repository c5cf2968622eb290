// The limits of a level. docs/guides/levels.md lists those that a large level can reach.
#pragma once

#include <fmt/core.h>

#include <cstddef>
#include <stdexcept>
#include <string_view>

namespace nimbara::level {

// Applies to the sum of the source files, and to the packed level.
inline constexpr std::size_t max_level_byte_count = std::size_t{512} << 20U;
// Applies to visual and collision triangles separately. Each instance of a mesh counts.
inline constexpr std::size_t max_triangle_count = 2'000'000;
inline constexpr std::size_t max_node_count = 200'000;
inline constexpr std::size_t max_mesh_instance_count = 200'000;
inline constexpr std::size_t max_node_depth = 128;
inline constexpr std::size_t max_name_byte_count = 1'024;  // Per node, mesh or file URI.
inline constexpr std::size_t max_json_depth = 64;
inline constexpr std::size_t max_json_value_count = 8'000'000;
inline constexpr std::size_t max_sparse_element_count = 16'000'000;  // In all accessors.
inline constexpr double max_coordinate_m = 500'000;

inline constexpr std::size_t max_navmesh_side_m = 16'000;  // Floats resolve 1 mm up to this.
inline constexpr std::size_t max_tile_count = 8'192;       // A tile is 64 m by 64 m.
// Counts the pairs of a tile and a triangle whose bounding box overlaps it.
inline constexpr std::size_t max_tile_overlap_count = 16'000'000;
// These four follow from the widths of Recast's and Detour's fields. So do the limits of 63
// walkable surfaces above one point, and of 2^22 polygons for all tiles, whose count is rounded up
// to a power of two.
inline constexpr std::size_t max_tile_height_m = 800;
inline constexpr std::size_t max_tile_cell_count = 16'000'000;
inline constexpr std::size_t max_tile_polygon_count = 32'767;
inline constexpr std::size_t max_tile_region_count = 32'000;  // Before small ones are merged.

// Throws std::runtime_error if `value` exceeds `limit`.
inline void check_limit(std::string_view quantity_name, std::size_t value, std::size_t limit) {
  if (value <= limit) return;
  throw std::runtime_error(
      fmt::format("{} reaches {}, above the limit of {}", quantity_name, value, limit));
}

}  // namespace nimbara::level
