#include "gateway/mirror/door_index.h"

#include "game/space/obstacle_map.h"
#include "game/transaction/objects.h"

namespace nimbara::gateway {

void DoorIndex::update_object(const Object& object) {
  if (game::get_kind(object) != proto::KIND_DOOR) return;
  remove_object(object);
  if (object.layers == 0) return;
  doors_.update_door(object);
  if (!object.data->links().empty()) coupled_ids_.insert(object.id);
}

void DoorIndex::remove_object(const Object& object) {
  if (game::get_kind(object) != proto::KIND_DOOR) return;
  doors_.erase(object.id);
  coupled_ids_.erase(object.id);
}

void DoorIndex::refresh_coupled_doors(const ObjectStore& store) {
  for (const ObjectId id : coupled_ids_) doors_.update_door(store.get(id));
}

bool DoorIndex::is_line_obstructed(const game::Terrain& terrain, const Pose& pose,
                                   Vector3 end) const {
  const ObjectStore owned_objects;  // Empty: a gateway knows every door by its saved state.
  return game::ObstacleMap(terrain, doors_, owned_objects).is_line_obstructed(pose, end);
}

}  // namespace nimbara::gateway
