// Path queries on a navmesh, by Detour.
#pragma once

#include "level/navmesh.h"
#include "level/recast_support.h"

class dtNavMesh;       // NOLINT(readability-identifier-naming)
class dtNavMeshQuery;  // NOLINT(readability-identifier-naming)

namespace nimbara::level {

enum class PathStatus : std::uint8_t {
  found,
  start_not_walkable,
  destination_not_walkable,
  unreachable,
  search_limit_exceeded,  // A path may exist.
};

struct PathResult {
  PathStatus status = PathStatus::found;
  // Empty unless a path was found. The path is straight between two corners only when seen from
  // above: the walker follows the ground.
  std::vector<Vector3> corners;
};

[[nodiscard]] std::string_view describe_path_status(PathStatus status);

// Owns a copy of the navmesh. One thread at a time may use it.
class PathFinder {
 public:
  // Requires a result of bake_navmesh.
  explicit PathFinder(Navmesh navmesh);

  // Moves each position to the nearest walkable point, which must be within 1 m on each axis.
  // The result does not depend on earlier queries.
  [[nodiscard]] PathResult find_path(Vector3 start, Vector3 destination);

 private:
  Navmesh navmesh_;  // Detour writes its links into the tiles.
  RecastPointer<dtNavMesh> mesh_;
  RecastPointer<dtNavMeshQuery> query_;
  std::vector<std::uint32_t> corridor_;
};

}  // namespace nimbara::level
