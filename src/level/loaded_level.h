// The levels that a node or a gateway has in memory.
#pragma once

#include <map>
#include <memory>

#include "core/ids.h"

namespace nimbara::level {

class CollisionMesh;
class PathFinder;

// Both members are null until the process has loaded its first levels.
struct LoadedLevel {
  std::shared_ptr<const CollisionMesh> collision;
  std::shared_ptr<PathFinder> path_finder;  // Only on a node, and only with a navmesh.
};

using LevelSet = std::map<InstanceId, LoadedLevel>;

}  // namespace nimbara::level
