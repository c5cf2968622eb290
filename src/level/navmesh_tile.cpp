#include "level/navmesh_tile.h"

#include <recastnavigation/DetourAlloc.h>
#include <recastnavigation/DetourNavMesh.h>
#include <recastnavigation/DetourNavMeshBuilder.h>
#include <recastnavigation/Recast.h>

#include <algorithm>
#include <glm/gtc/type_ptr.hpp>
#include <utility>

#include "level/limits.h"
#include "level/navmesh.h"
#include "level/polygon_splitter.h"

namespace nimbara::level {
namespace {

constexpr float cell_side_m = 0.25F;
constexpr float cell_height_m = 0.1F;
// In cells.
constexpr int border_width = static_cast<int>(tile_border_m / cell_side_m);
constexpr int grid_width = static_cast<int>(tile_side_m / cell_side_m) + 2 * border_width;
constexpr int agent_radius = static_cast<int>(agent_radius_m / cell_side_m);
const int agent_height = static_cast<int>(std::lround(agent_height_m / cell_height_m));
const int agent_step_height = static_cast<int>(std::lround(agent_step_height_m / cell_height_m));
constexpr int min_region_area = 16;
constexpr int merged_region_area = 400;
constexpr float max_contour_error = 0.9F;  // Below agent_radius, or a path could touch a corner.

constexpr float detail_sample_interval_m = 3;
constexpr float max_detail_error_m = 0.2F;

// Recast logs some errors and returns success with a damaged result.
class ErrorContext : public rcContext {
 public:
  void check_result(bool is_successful) const {
    if (!is_successful || !error_.empty()) throw std::runtime_error("Recast failed: " + error_);
  }

 private:
  void doLog(rcLogCategory category, const char* message, int /*byte_count*/) override {
    if (category == RC_LOG_ERROR) error_ = message;
  }

  std::string error_;
};

// The length of the result is twice the area of `triangle`.
glm::dvec3 compute_normal(const RecastTriangle& triangle) {
  const auto get_vertex = [&](int index) {
    return glm::dvec3(glm::make_vec3(triangle[index].data()));
  };
  return glm::cross(get_vertex(1) - get_vertex(0), get_vertex(2) - get_vertex(0));
}

bool has_walkable_slope(const RecastTriangle& triangle) {
  const glm::dvec3 normal = compute_normal(triangle);
  return std::abs(normal.y) > glm::length(normal) * std::cos(glm::radians(agent_max_slope_degrees));
}

std::pair<float, float> get_range(const RecastTriangle& triangle, int axis) {
  return std::minmax({triangle[0][axis], triangle[1][axis], triangle[2][axis]});
}

// Returns an upper bound of the cells between `min` and `max` that `triangle` covers.
std::size_t estimate_cell_count(const RecastTriangle& triangle, RecastPoint min, RecastPoint max) {
  const auto get_width = [&](int axis) {
    const auto [low, high] = get_range(triangle, axis);
    return std::max(std::min(high, max[axis]) - std::max(low, min[axis]), 0.0F) / cell_side_m + 2.0;
  };
  const double area = std::abs(compute_normal(triangle).y) / 2 / (cell_side_m * cell_side_m);
  return static_cast<std::size_t>(
      std::min(get_width(0) * get_width(2), area + 2 * (get_width(0) + get_width(2))));
}

RecastPointer<rcHeightfield> rasterize_triangles(ErrorContext& context, TileCoordinates tile,
                                                 std::span<const RecastTriangle> triangles) {
  RecastPoint min{tile.column * tile_side_m - tile_border_m, INFINITY,
                  tile.row * tile_side_m - tile_border_m};
  RecastPoint max{min[0] + grid_width * cell_side_m, -INFINITY, min[2] + grid_width * cell_side_m};
  std::size_t cell_count = 0;
  for (const RecastTriangle& triangle : triangles) {
    const auto [low, high] = get_range(triangle, 1);
    // Whole metres align the cells of neighbouring tiles.
    min[1] = std::min(min[1], std::floor(low));
    max[1] = std::max(max[1], std::ceil(high));
    cell_count += estimate_cell_count(triangle, min, max);
  }
  check_limit("the height range in metres", static_cast<std::size_t>(max[1] - min[1]),
              max_tile_height_m);
  check_limit("the covered cell count", cell_count, max_tile_cell_count);
  max[1] += cell_height_m;

  auto voxels = own_object(rcAllocHeightfield(), rcFreeHeightField);
  context.check_result(rcCreateHeightfield(&context, *voxels, grid_width, grid_width, min.data(),
                                           max.data(), cell_side_m, cell_height_m));
  for (const RecastTriangle& triangle : triangles) {
    context.check_result(
        rcRasterizeTriangle(&context, triangle[0].data(), triangle[1].data(), triangle[2].data(),
                            has_walkable_slope(triangle) ? RC_WALKABLE_AREA : RC_NULL_AREA, *voxels,
                            agent_step_height));
  }
  return voxels;
}

// Recast's monotone partitioning divides each row into runs of connected walkable spans. A run
// continues the region of one in the previous row if neither touches another. Recast checks neither
// count against its storage.
struct SweepCounts {
  int max_row_run_count = 0;
  std::size_t region_count = 0;
};

SweepCounts count_runs_and_regions(const rcCompactHeightfield& surface) {
  constexpr int west = 0;
  constexpr int north = 3;
  constexpr int no_run = -1;
  constexpr int several_runs = -2;
  struct Run {
    int predecessor = no_run;
    int successor = no_run;
  };
  std::vector<Run> runs;
  std::vector<int> run_indexes(surface.spanCount, no_run);
  const auto find_adjacent_run = [&](int x, int y, int span_index, int direction) {
    const rcCompactSpan& span = surface.spans[span_index];
    if (rcGetCon(span, direction) == RC_NOT_CONNECTED) return no_run;
    const int cell_index =
        x + rcGetDirOffsetX(direction) + (y + rcGetDirOffsetY(direction)) * grid_width;
    const int other_index = surface.cells[cell_index].index + rcGetCon(span, direction);
    return surface.areas[other_index] == surface.areas[span_index] ? run_indexes[other_index]
                                                                   : no_run;
  };
  const auto add_link = [](int& link, int run) {
    link = link == no_run || link == run ? run : several_runs;
  };
  SweepCounts counts;
  for (int y = border_width; y < grid_width - border_width; ++y) {
    const int first_run = static_cast<int>(runs.size());
    for (int x = border_width; x < grid_width - border_width; ++x) {
      const rcCompactCell cell = surface.cells[x + y * grid_width];
      for (int index = cell.index; index < cell.index + cell.count; ++index) {
        if (surface.areas[index] == RC_NULL_AREA) continue;
        int& run = run_indexes[index] = find_adjacent_run(x, y, index, west);
        if (run == no_run) {
          run = static_cast<int>(runs.size());
          runs.emplace_back();
        }
        const int previous_run = find_adjacent_run(x, y, index, north);
        if (previous_run == no_run) continue;
        add_link(runs[run].predecessor, previous_run);
        add_link(runs[previous_run].successor, run);
      }
    }
    const int end_run = static_cast<int>(runs.size());
    counts.max_row_run_count = std::max(counts.max_row_run_count, end_run - first_run);
    for (int run = first_run; run < end_run; ++run) {
      const int predecessor = runs[run].predecessor;
      counts.region_count += predecessor < 0 || runs[predecessor].successor != run;
    }
  }
  return counts;
}

// Recast has room for fewer runs in a row than its grid is wide, which the floors of a tower exceed
// together. It then gets the same spans in a grid with a wider, empty border.
void partition_surface(ErrorContext& context, rcCompactHeightfield& surface) {
  const SweepCounts counts = count_runs_and_regions(surface);
  check_limit("the count of walkable regions", counts.region_count, max_tile_region_count);
  const int padding = std::max(0, (counts.max_row_run_count + 2 - grid_width) / 2);
  const int padded_width = grid_width + 2 * padding;
  std::vector<rcCompactCell> padded_cells(static_cast<std::size_t>(padded_width) * padded_width);
  for (int y = 0; y < grid_width; ++y) {
    std::copy_n(surface.cells + y * grid_width, grid_width,
                &padded_cells[padding + (y + padding) * padded_width]);
  }
  rcCompactCell* const cells = std::exchange(surface.cells, padded_cells.data());
  surface.width = surface.height = padded_width;
  // Watershed regions overlap on spiral stairs (journal/level-navigation.md).
  const bool is_successful = rcBuildRegionsMonotone(&context, surface, border_width + padding,
                                                    min_region_area, merged_region_area);
  surface.cells = cells;
  surface.width = surface.height = grid_width;
  surface.borderSize = border_width;
  context.check_result(is_successful);
}

RecastPointer<rcCompactHeightfield> find_walkable_surface(ErrorContext& context,
                                                          rcHeightfield& voxels) {
  rcFilterLowHangingWalkableObstacles(&context, agent_step_height, voxels);
  rcFilterLedgeSpans(&context, agent_height, agent_step_height, voxels);
  rcFilterWalkableLowHeightSpans(&context, agent_height, voxels);
  auto surface = own_object(rcAllocCompactHeightfield(), rcFreeCompactHeightfield);
  context.check_result(
      rcBuildCompactHeightfield(&context, agent_height, agent_step_height, voxels, *surface));
  context.check_result(rcErodeWalkableArea(&context, agent_radius, *surface));
  return surface;
}

std::string encode_tile(TileCoordinates tile, const rcPolyMesh& mesh,
                        const rcPolyMeshDetail& detail) {
  // Detour's default filter excludes a polygon without flags.
  const std::vector<unsigned short> flags(mesh.npolys, 1);
  dtNavMeshCreateParams parameters{.verts = mesh.verts,
                                   .vertCount = mesh.nverts,
                                   .polys = mesh.polys,
                                   .polyFlags = flags.data(),
                                   .polyAreas = mesh.areas,
                                   .polyCount = mesh.npolys,
                                   .nvp = mesh.nvp,
                                   .detailMeshes = detail.meshes,
                                   .detailVerts = detail.verts,
                                   .detailVertsCount = detail.nverts,
                                   .detailTris = detail.tris,
                                   .detailTriCount = detail.ntris,
                                   .tileX = tile.column,
                                   .tileY = tile.row,
                                   .bmin = {mesh.bmin[0], mesh.bmin[1], mesh.bmin[2]},
                                   .bmax = {mesh.bmax[0], mesh.bmax[1], mesh.bmax[2]},
                                   .walkableHeight = agent_height_m,
                                   .walkableRadius = agent_radius_m,
                                   .walkableClimb = agent_step_height_m,
                                   .cs = cell_side_m,
                                   .ch = cell_height_m,
                                   .buildBvTree = true};
  unsigned char* data = nullptr;
  int byte_count = 0;
  if (!dtCreateNavMeshData(&parameters, &data, &byte_count)) {
    throw std::runtime_error(fmt::format("Detour cannot encode {} vertices", mesh.nverts));
  }
  const RecastPointer<void> owner = own_object<void>(data, dtFree);
  return {data, data + byte_count};
}

}  // namespace

BakedTile bake_tile(TileCoordinates tile, std::span<const RecastTriangle> triangles) {
  ErrorContext context;
  const auto surface =
      find_walkable_surface(context, *rasterize_triangles(context, tile, triangles));
  for (PolygonSplitter splitter;;) {
    partition_surface(context, *surface);
    const auto contours = own_object(rcAllocContourSet(), rcFreeContourSet);
    context.check_result(
        rcBuildContours(&context, *surface, max_contour_error, /*maxEdgeLen=*/0, *contours));
    if (contours->nconts == 0) return {};
    const auto mesh = own_object(rcAllocPolyMesh(), rcFreePolyMesh);
    context.check_result(rcBuildPolyMesh(&context, *contours, DT_VERTS_PER_POLYGON, *mesh));
    if (mesh->npolys == 0) return {};
    const auto detail = own_object(rcAllocPolyMeshDetail(), rcFreePolyMeshDetail);
    context.check_result(rcBuildPolyMeshDetail(&context, *mesh, *surface, detail_sample_interval_m,
                                               max_detail_error_m, *detail));
    if (!splitter.split_uneven_polygons(*mesh, *detail, *surface))
      return {encode_tile(tile, *mesh, *detail), static_cast<std::size_t>(mesh->npolys)};
  }
}

}  // namespace nimbara::level
