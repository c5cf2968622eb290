#include "level/navmesh.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <future>
#include <map>

#include "level/limits.h"
#include "level/navmesh_tile.h"

namespace nimbara::level {
namespace {

// A Detour polygon reference has 22 bits for the indices of the tile and of the polygon.
constexpr std::size_t polygon_reference_count = std::size_t{1} << 22U;

struct TileJob {
  TileCoordinates coordinates;
  std::vector<const Triangle*> triangles;
  BakedTile result;
};

// Returns the lower north-west corner, which keeps Recast's single-precision coordinates small.
Vector3 find_origin(std::span<const Triangle> triangles) {
  Bounds bounds;
  for (const Triangle& triangle : triangles) bounds.include_triangle(triangle);
  for (const float side_m : to_recast_point(bounds.max, bounds.min)) {
    check_limit("the navmesh's side in metres", static_cast<std::size_t>(std::abs(side_m)),
                max_navmesh_side_m);
  }
  return {bounds.min.x, bounds.max.y, bounds.min.z};
}

RecastTriangle convert_triangle(const Triangle& triangle, Vector3 origin) {
  return {to_recast_point(triangle[0], origin), to_recast_point(triangle[1], origin),
          to_recast_point(triangle[2], origin)};
}

// Returns the first and the last tile along `axis` whose area or border `triangle` may overlap.
std::pair<int, int> get_tile_range(const RecastTriangle& triangle, int axis) {
  const auto [low, high] = std::minmax({triangle[0][axis], triangle[1][axis], triangle[2][axis]});
  return {static_cast<int>(std::max(low - tile_border_m, 0.0F) / tile_side_m),
          static_cast<int>((high + tile_border_m) / tile_side_m)};
}

std::vector<TileJob> list_tile_jobs(std::span<const Triangle> triangles, Vector3 origin) {
  std::map<TileCoordinates, std::vector<const Triangle*>> tiles;
  std::size_t overlap_count = 0;
  for (const Triangle& triangle : triangles) {
    const RecastTriangle vertices = convert_triangle(triangle, origin);
    const auto [first_column, last_column] = get_tile_range(vertices, 0);
    const auto [first_row, last_row] = get_tile_range(vertices, 2);
    for (int column = first_column; column <= last_column; ++column) {
      for (int row = first_row; row <= last_row; ++row) {
        tiles[{column, row}].push_back(&triangle);
        check_limit("the navmesh's tile count", tiles.size(), max_tile_count);
        check_limit("the count of triangle-tile overlaps", ++overlap_count, max_tile_overlap_count);
      }
    }
  }
  std::vector<TileJob> jobs;
  jobs.reserve(tiles.size());
  for (auto& [coordinates, members] : tiles) jobs.push_back({coordinates, std::move(members)});
  return jobs;
}

void run_tile_job(TileJob& job, Vector3 origin) {
  std::vector<RecastTriangle> triangles;
  triangles.reserve(job.triangles.size());
  for (const Triangle* triangle : job.triangles)
    triangles.push_back(convert_triangle(*triangle, origin));
  try {
    job.result = bake_tile(job.coordinates, triangles);
  } catch (const std::runtime_error& error) {
    const RecastPoint point{(job.coordinates.column + 0.5F) * tile_side_m, 0,
                            (job.coordinates.row + 0.5F) * tile_side_m};
    const Vector3 center = to_city_position(point.data(), origin);
    throw std::runtime_error(fmt::format("the navmesh tile around [{:.0f}, {:.0f}]: {}",
                                         to_meters(center.x), to_meters(center.y), error.what()));
  }
}

void run_tile_jobs(std::span<TileJob> jobs, Vector3 origin, std::size_t thread_count) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    try {
      for (std::size_t index = next_index++; index < jobs.size(); index = next_index++) {
        run_tile_job(jobs[index], origin);
      }
    } catch (...) {
      next_index = jobs.size();  // Stops the other workers.
      throw;
    }
  };
  std::vector<std::future<void>> workers(thread_count);
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, run_worker);
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace

Navmesh bake_navmesh(std::span<const Triangle> triangles, std::size_t thread_count) {
  if (triangles.empty()) throw std::runtime_error("the level has no collision triangles");
  Navmesh navmesh{find_origin(triangles)};
  std::vector<TileJob> jobs = list_tile_jobs(triangles, navmesh.origin);
  run_tile_jobs(jobs, navmesh.origin, thread_count);
  for (TileJob& job : jobs) {
    const std::size_t polygon_count = job.result.polygon_count;
    if (polygon_count == 0) continue;
    navmesh.tiles.push_back(std::move(job.result.bytes));
    navmesh.polygon_count += polygon_count;
    navmesh.max_tile_polygon_count = std::max(navmesh.max_tile_polygon_count, polygon_count);
  }
  if (navmesh.tiles.empty()) throw std::runtime_error("the level has no walkable surface");
  check_limit("a navmesh tile's polygon count", navmesh.max_tile_polygon_count,
              std::min(max_tile_polygon_count,
                       polygon_reference_count / std::bit_ceil(navmesh.tiles.size())));
  return navmesh;
}

}  // namespace nimbara::level
