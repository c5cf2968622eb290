#include "game/space/obstacle_map.h"

#include "game/space/level_sight.h"

namespace nimbara::game {

void ObstacleMap::refresh_root(ObjectId id) {
  const Object* root = store_.find(id);
  root == nullptr ? own_doors_.erase(id) : own_doors_.update_door(*root);
}

bool ObstacleMap::is_line_obstructed(const Pose& pose, Vector3 end) const {
  const Vector3 line = end - pose.position;
  bool is_obstructed = false;
  const auto check_box = [&](ObjectId /*id*/, const Box& box) {
    is_obstructed =
        is_obstructed || (!box.contains(line) && clip_displacement(line, {&box, 1}) != line);
  };
  terrain_.get_buildings().visit_boxes(pose, line, check_box);
  visit_doors(pose, line, check_box);
  const level::LoadedLevel* level = terrain_.find_level(pose.instance);
  return is_obstructed || (level != nullptr && is_sight_obstructed(*level, pose.position, end));
}

}  // namespace nimbara::game
