#include "level/path_finder.h"

#include <recastnavigation/DetourNavMeshQuery.h>

#include <optional>

#include "core/check.h"

namespace nimbara::level {
namespace {

constexpr int max_search_node_count = 65'535;  // Detour's node index has 16 bits.
constexpr RecastPoint max_snap_offset_m{1, 1, 1};

struct Endpoint {
  dtPolyRef polygon = 0;
  RecastPoint point{};
};

void check_status(dtStatus status) {
  NIMBARA_CHECK(dtStatusSucceed(status), "Detour returned the status {:#x}", status);
}

std::optional<Endpoint> find_endpoint(const dtNavMeshQuery& query, RecastPoint point) {
  const dtQueryFilter filter;
  Endpoint endpoint;
  check_status(query.findNearestPoly(point.data(), max_snap_offset_m.data(), &filter,
                                     &endpoint.polygon, endpoint.point.data()));
  if (endpoint.polygon == 0) return std::nullopt;
  // Detour applies the offsets only to the bounding boxes of polygons.
  for (std::size_t axis = 0; axis < point.size(); ++axis) {
    if (std::abs(endpoint.point[axis] - point[axis]) > max_snap_offset_m[axis]) return std::nullopt;
  }
  return endpoint;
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
    case PathStatus::found:
      break;
  }
  return "a path exists";
}

PathFinder::PathFinder(Navmesh navmesh)
    : navmesh_(std::move(navmesh)),
      mesh_(own_object(dtAllocNavMesh(), dtFreeNavMesh)),
      query_(own_object(dtAllocNavMeshQuery(), dtFreeNavMeshQuery)),
      corridor_(max_search_node_count) {
  const dtNavMeshParams parameters{.tileWidth = tile_side_m,
                                   .tileHeight = tile_side_m,
                                   .maxTiles = static_cast<int>(navmesh_.tiles.size()),
                                   .maxPolys = static_cast<int>(navmesh_.max_tile_polygon_count)};
  check_status(mesh_->init(&parameters));
  for (std::string& tile : navmesh_.tiles) {
    check_status(mesh_->addTile(reinterpret_cast<unsigned char*>(tile.data()),
                                static_cast<int>(tile.size()), 0, 0, nullptr));
  }
  check_status(query_->init(mesh_.get(), max_search_node_count));
}

PathResult PathFinder::find_path(Vector3 start, Vector3 destination) {
  const auto first = find_endpoint(*query_, to_recast_point(start, navmesh_.origin));
  if (!first) return {PathStatus::start_not_walkable};
  const auto last = find_endpoint(*query_, to_recast_point(destination, navmesh_.origin));
  if (!last) return {PathStatus::destination_not_walkable};

  const dtQueryFilter filter;
  int polygon_count = 0;
  const dtStatus status =
      query_->findPath(first->polygon, last->polygon, first->point.data(), last->point.data(),
                       &filter, corridor_.data(), &polygon_count, max_search_node_count);
  check_status(status);
  if (corridor_[polygon_count - 1] != last->polygon) {
    return {dtStatusDetail(status, DT_OUT_OF_NODES) ? PathStatus::search_limit_exceeded
                                                    : PathStatus::unreachable};
  }
  const int max_corner_count = 2 * polygon_count;  // Both ends of each portal, and the endpoints.
  std::vector<float> coordinates(3 * max_corner_count);
  int corner_count = 0;
  check_status(query_->findStraightPath(first->point.data(), last->point.data(), corridor_.data(),
                                        polygon_count, coordinates.data(), nullptr, nullptr,
                                        &corner_count, max_corner_count));
  PathResult result;
  for (int index = 0; index < corner_count; ++index) {
    result.corners.push_back(to_city_position(&coordinates[3 * index], navmesh_.origin));
  }
  return result;
}

}  // namespace nimbara::level
