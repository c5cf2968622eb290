// Path queries on a navmesh, by Detour.
#pragma once

#include "level/collision_mesh.h"
#include "level/navmesh.h"
#include "level/recast_support.h"

class dtNavMesh;       // NOLINT(readability-identifier-naming)
class dtNavMeshQuery;  // NOLINT(readability-identifier-naming)

namespace nimbara::level {

inline constexpr int max_search_node_count = 65'535;  // Detour's node index has 16 bits.
inline constexpr double max_path_length_m = 4'000;

enum class PathStatus : std::uint8_t {
  found,
  start_not_walkable,
  destination_not_walkable,
  unreachable,
  search_limit_exceeded,  // A path may exist.
  too_long,
};

struct PathResult {
  PathStatus status = PathStatus::found;
  // Empty unless a path was found. Straight lines between them follow the ground, as
  // fit_path_to_ground describes. The first and the last are the start and the destination.
  std::vector<Vector3> corners;
  // The work of the query:
  int search_node_count = 0;
  std::size_t test_count = 0;  // As in CollisionMesh::cast_ray.
};

[[nodiscard]] std::string_view describe_path_status(PathStatus status);

// Owns a copy of the navmesh. One thread at a time may use it.
class PathFinder {
 public:
  // Throws std::runtime_error if a tile is damaged, or from an incompatible version of Detour.
  PathFinder(Navmesh navmesh, std::shared_ptr<const CollisionMesh> ground);

  // Moves each position to the nearest walkable point, which must be within 1 m on each axis,
  // and for the start behind no wall.
  // The result does not depend on earlier queries. The search expands at most `node_budget`
  // polygons.
  [[nodiscard]] PathResult find_path(Vector3 start, Vector3 destination,
                                     int node_budget = max_search_node_count);

 private:
  // Returns the points for fit_path_to_ground, or none if the path exceeds max_path_length_m.
  [[nodiscard]] std::vector<Vector3> sample_corridor(const RecastPoint& start,
                                                     const RecastPoint& end,
                                                     int polygon_count) const;

  std::shared_ptr<const CollisionMesh> ground_;
  Navmesh navmesh_;  // Detour writes its links into the tiles.
  RecastPointer<dtNavMesh> mesh_;
  RecastPointer<dtNavMeshQuery> query_;
  std::vector<std::uint32_t> corridor_;
};

}  // namespace nimbara::level
