#include "level/polygon_splitter.h"

#include <recastnavigation/Recast.h>

#include <algorithm>
#include <cmath>
#include <span>

namespace nimbara::level {
namespace {

constexpr int block_width = 16;  // In cells.
// Recast stops at 127, and misses more between its samples the more of them a polygon needs.
constexpr unsigned max_detail_vertex_count = 40;
// Detour links edges whose heights differ by up to 1 m, and floors are at least 1.8 m apart.
constexpr float max_border_error_m = 0.3F;

bool is_border_edge(unsigned short neighbor) {
  return neighbor != RC_MESH_NULL_IDX && (neighbor & RC_BORDER_REG) != 0;
}

// Returns the largest vertical distance from the edge of the `vertices` that are on it. The edge is
// parallel to an axis.
float measure_edge_error(const float* start, const float* end, std::span<const float> vertices) {
  const int along = std::abs(end[0] - start[0]) > std::abs(end[2] - start[2]) ? 0 : 2;
  float error = 0;
  for (std::size_t index = 0; index < vertices.size(); index += 3) {
    const float* vertex = &vertices[index];
    const float fraction = (vertex[along] - start[along]) / (end[along] - start[along]);
    if (std::abs(vertex[2 - along] - start[2 - along]) < 0.01F && fraction > 0 && fraction < 1)
      error = std::max(error, std::abs(vertex[1] - std::lerp(start[1], end[1], fraction)));
  }
  return error;
}

}  // namespace

bool PolygonSplitter::split_uneven_polygons(const rcPolyMesh& mesh, const rcPolyMeshDetail& detail,
                                            rcCompactHeightfield& surface) {
  if (depth_ == max_depth) return false;
  ++depth_;
  const auto former_depths = depths_;
  for (int polygon = 0; polygon < mesh.npolys; ++polygon) {
    const unsigned short* indexes = &mesh.polys[2 * polygon * mesh.nvp];
    const auto corner_count = std::find(indexes, indexes + mesh.nvp, RC_MESH_NULL_IDX) - indexes;
    const unsigned vertex_count = detail.meshes[4 * polygon + 1];
    // They begin with the corners.
    const std::span<const float> vertices(&detail.verts[3 * detail.meshes[4 * polygon]],
                                          3 * vertex_count);
    for (int corner = 0; corner < corner_count; ++corner) {
      const unsigned short* start = &mesh.verts[3 * indexes[corner]];
      const auto next = (corner + 1) % corner_count;
      if (vertex_count > max_detail_vertex_count) {
        for (int other = 0; other < corner; ++other)
          split_blocks(start, &mesh.verts[3 * indexes[other]]);
      } else if (is_border_edge(indexes[mesh.nvp + corner]) &&
                 measure_edge_error(&vertices[3 * corner], &vertices[3 * next], vertices) >
                     max_border_error_m) {
        split_blocks(start, &mesh.verts[3 * indexes[next]]);
      }
    }
  }
  if (depths_ == former_depths) return false;
  mark_areas(surface);
  return true;
}

void PolygonSplitter::split_blocks(const unsigned short* first, const unsigned short* second) {
  const int size = 1 << (max_depth - depth_);  // In smallest blocks.
  const auto get_range = [&](int axis) {
    const auto [low, high] = std::minmax(first[axis], second[axis]);
    const auto align = [&](int cell) {
      return std::min(cell / block_width, block_count_per_side - 1) / size * size;
    };
    return std::pair(align(low), align(std::max<int>(low, high - 1)) + size);
  };
  const auto [first_column, end_column] = get_range(0);
  const auto [first_row, end_row] = get_range(2);
  for (int row = first_row; row < end_row; ++row)
    std::fill(&depths_[row][first_column], depths_[row].data() + end_column, depth_);
}

void PolygonSplitter::mark_areas(rcCompactHeightfield& surface) const {
  const auto find_block = [&](int cell) {
    return std::clamp((cell - surface.borderSize) / block_width, 0, block_count_per_side - 1);
  };
  for (int y = 0; y < surface.height; ++y) {
    for (int x = 0; x < surface.width; ++x) {
      const int column = find_block(x);
      const int row = find_block(y);
      const int depth = depths_[row][column];
      if (depth == 0) continue;
      const int shift = max_depth - depth;
      const auto area =
          static_cast<unsigned char>(4 * depth + (column >> shift) % 2 + 2 * ((row >> shift) % 2));
      const rcCompactCell cell = surface.cells[x + y * surface.width];
      std::replace_if(
          surface.areas + cell.index, surface.areas + cell.index + cell.count,
          [](unsigned char former_area) { return former_area != RC_NULL_AREA; }, area);
    }
  }
}

}  // namespace nimbara::level
