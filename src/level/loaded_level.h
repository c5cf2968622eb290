// The levels that a node or a gateway has in memory.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "core/ids.h"

namespace nimbara::level {

class CollisionMesh;
class PathFinder;

// Every member is null until the process has loaded its first levels.
struct LoadedLevel {
  std::shared_ptr<const CollisionMesh> collision;
  std::shared_ptr<PathFinder> path_finder;   // Only on a node, and only with a navmesh.
  std::shared_ptr<const std::string> model;  // Only on a gateway.
};

using LevelSet = std::map<InstanceId, LoadedLevel>;

}  // namespace nimbara::level
