// The closed doors among the mirrored objects.
#pragma once

#include "game/space/terrain.h"
#include "objects/object_store.h"

namespace nimbara::gateway {

class DoorIndex {
 public:
  // Both ignore an object that is not a door.
  void update_object(const Object& object);
  void remove_object(const Object& object);
  // Follows the doors that move with a group.
  void refresh_coupled_doors(const ObjectStore& store);

  // By the same rule as an action's line of sight.
  [[nodiscard]] bool is_line_obstructed(const game::Terrain& terrain, const Pose& pose,
                                        Vector3 end) const;

 private:
  game::ObstacleGrid doors_;
  HashSet<ObjectId> coupled_ids_;
};

}  // namespace nimbara::gateway
