#include "level/path_finder.h"

#include <recastnavigation/DetourCommon.h>
#include <recastnavigation/DetourNavMeshQuery.h>

#include <algorithm>
#include <span>

#include "core/check.h"
#include "level/ground_path.h"
#include "level/tile_validator.h"

namespace nimbara::level {
namespace {

constexpr float sample_interval_m = 1;
constexpr RecastPoint max_snap_offset_m{1, 1, 1};

struct Endpoint {
  dtPolyRef polygon = 0;
  RecastPoint point{};
};

void check_status(dtStatus status) {
  NIMBARA_CHECK(!dtStatusFailed(status), "Detour returned the status {:#x}", status);
}

// Returns the walkable points within max_snap_offset_m of `point`, the nearest first.
std::vector<Endpoint> list_endpoints(const dtNavMeshQuery& query, RecastPoint point) {
  const dtQueryFilter filter;
  std::array<dtPolyRef, 128> polygons{};
  int polygon_count = 0;
  check_status(query.queryPolygons(point.data(), max_snap_offset_m.data(), &filter, polygons.data(),
                                   &polygon_count, polygons.size()));
  std::vector<Endpoint> endpoints;
  for (const dtPolyRef polygon : std::span(polygons).first(polygon_count)) {
    Endpoint endpoint{polygon};
    check_status(query.closestPointOnPoly(polygon, point.data(), endpoint.point.data(), nullptr));
    // Detour applies the offsets only to the bounding boxes of polygons.
    if (std::ranges::all_of(std::array{0, 1, 2}, [&](int axis) {
          return std::abs(endpoint.point[axis] - point[axis]) <= max_snap_offset_m[axis];
        })) {
      endpoints.push_back(endpoint);
    }
  }
  std::ranges::stable_sort(endpoints, {}, [&](const Endpoint& endpoint) {
    // Like Detour, it ignores an error of the height that is below a step.
    const float rise = std::max(std::abs(endpoint.point[1] - point[1]) - agent_step_height_m, 0.0F);
    return dtVdist2DSqr(endpoint.point.data(), point.data()) + rise * rise;
  });
  return endpoints;
}

}  // namespace

std::string_view describe_path_status(PathStatus status) {
  switch (status) {
    case PathStatus::start_not_walkable:
      return "the start is not within 1 m of a walkable surface";
    case PathStatus::destination_not_walkable:
      return "the destination is not within 1 m of a walkable surface";
    case PathStatus::unreachable:
      return "the destination is unreachable from the start";
    case PathStatus::search_limit_exceeded:
      return "the path search exceeded its node limit";
    case PathStatus::too_long:
      return "the path is longer than 4000 m";
    case PathStatus::found:
      break;
  }
  return "a path exists";
}

PathFinder::PathFinder(Navmesh navmesh, std::shared_ptr<const CollisionMesh> ground)
    : ground_(std::move(ground)),
      navmesh_(std::move(navmesh)),
      mesh_(own_object(dtAllocNavMesh(), dtFreeNavMesh)),
      query_(own_object(dtAllocNavMeshQuery(), dtFreeNavMeshQuery)),
      corridor_(max_search_node_count) {
  const dtNavMeshParams parameters{.tileWidth = tile_side_m,
                                   .tileHeight = tile_side_m,
                                   .maxTiles = static_cast<int>(navmesh_.tiles.size()),
                                   .maxPolys = static_cast<int>(navmesh_.max_tile_polygon_count)};
  if (navmesh_.tiles.empty() || dtStatusFailed(mesh_->init(&parameters)))
    throw std::runtime_error("a navmesh has invalid counts of tiles or polygons");
  for (std::string& tile : navmesh_.tiles) {
    validate_tile(tile);
    if (dtStatusFailed(mesh_->addTile(reinterpret_cast<unsigned char*>(tile.data()),
                                      static_cast<int>(tile.size()), 0, 0, nullptr))) {
      throw std::runtime_error("a navmesh tile has too many polygons, or another tile's position");
    }
  }
  check_status(query_->init(mesh_.get(), max_search_node_count));
}

PathResult PathFinder::find_path(Vector3 start, Vector3 destination, int node_budget) {
  PathResult result;
  const auto find_reachable_endpoint = [&](const std::vector<Endpoint>& endpoints,
                                           Vector3 position) {
    const Vector3 knee{0, 0, to_quanta(agent_step_height_m) + 1};
    return std::ranges::find_if(endpoints, [&](const Endpoint& endpoint) {
      return !ground_->cast_ray(position + knee,
                                to_city_position(endpoint.point.data(), navmesh_.origin) + knee,
                                &result.test_count);
    });
  };
  const auto starts = list_endpoints(*query_, to_recast_point(start, navmesh_.origin));
  const auto first = find_reachable_endpoint(starts, start);
  if (first == starts.end()) return {PathStatus::start_not_walkable};
  const auto ends = list_endpoints(*query_, to_recast_point(destination, navmesh_.origin));
  if (ends.empty()) return {PathStatus::destination_not_walkable};
  // A destination may be inside a solid object, beside which the path then ends.
  auto last = find_reachable_endpoint(ends, destination);
  if (last == ends.end()) last = ends.begin();

  const dtQueryFilter filter;
  check_status(query_->initSlicedFindPath(first->polygon, last->polygon, first->point.data(),
                                          last->point.data(), &filter));
  const dtStatus status = query_->updateSlicedFindPath(node_budget, &result.search_node_count);
  check_status(status);
  result.status = PathStatus::search_limit_exceeded;
  if (dtStatusInProgress(status)) return result;
  int polygon_count = 0;
  check_status(
      query_->finalizeSlicedFindPath(corridor_.data(), &polygon_count, max_search_node_count));
  if (corridor_[polygon_count - 1] != last->polygon) {
    if (!dtStatusDetail(status, DT_OUT_OF_NODES)) result.status = PathStatus::unreachable;
    return result;
  }
  const std::vector<Vector3> points = sample_corridor(first->point, last->point, polygon_count);
  result.status = points.empty() ? PathStatus::too_long : PathStatus::found;
  if (!points.empty())
    result.corners = fit_path_to_ground(*ground_, points, start.z, result.test_count);
  return result;
}

std::vector<Vector3> PathFinder::sample_corridor(const RecastPoint& start, const RecastPoint& end,
                                                 int polygon_count) const {
  // Both ends and a crossing of each portal, and the endpoints.
  const int max_vertex_count = 3 * polygon_count;
  std::vector<float> coordinates(3 * max_vertex_count);
  std::vector<dtPolyRef> polygons(max_vertex_count);  // The one that follows each vertex.
  int vertex_count = 0;
  check_status(query_->findStraightPath(start.data(), end.data(), corridor_.data(), polygon_count,
                                        coordinates.data(), nullptr, polygons.data(), &vertex_count,
                                        max_vertex_count, DT_STRAIGHTPATH_ALL_CROSSINGS));
  std::vector<Vector3> points{to_city_position(start.data(), navmesh_.origin)};
  double length_m = 0;
  for (int index = 0; index + 1 < vertex_count; ++index) {
    const float* from = &coordinates[3 * index];
    const float* to = &coordinates[3 * (index + 1)];
    length_m += dtVdist(from, to);
    if (length_m > max_path_length_m) return {};
    const auto sample_count = static_cast<int>(std::ceil(dtVdist(from, to) / sample_interval_m));
    for (int sample = 1; sample <= sample_count; ++sample) {
      RecastPoint point{};
      dtVlerp(point.data(), from, to, static_cast<float>(sample) / sample_count);
      // A polygon may span a hill, of which only its detail mesh has the heights.
      RecastPoint surface_point{};
      check_status(
          query_->closestPointOnPoly(polygons[index], point.data(), surface_point.data(), nullptr));
      point[1] = surface_point[1];
      points.push_back(to_city_position(point.data(), navmesh_.origin));
    }
  }
  return points;
}

}  // namespace nimbara::level
