#include "game/space/obstacle_map.h"

#include "game/space/level_sight.h"
#include "level/collision_mesh.h"

namespace nimbara::game {

void ObstacleMap::refresh_root(ObjectId id) {
  const Object* root = store_.find(id);
  root == nullptr ? own_doors_.erase(id) : own_doors_.update_door(*root);
}

bool ObstacleMap::crosses_box(const Pose& pose, Vector3 end) const {
  const Vector3 line = end - pose.position;
  bool is_obstructed = false;
  const auto check_box = [&](ObjectId /*id*/, const Box& box) {
    is_obstructed =
        is_obstructed || (!box.contains(line) && clip_displacement(line, {&box, 1}) != line);
  };
  terrain_.visit_buildings(pose, line, check_box);
  visit_doors(pose, line, check_box);
  return is_obstructed;
}

bool ObstacleMap::is_inside_box(const Pose& pose) const {
  bool is_inside = false;
  const auto check_box = [&](ObjectId /*id*/, const Box& box) { is_inside |= box.contains({}); };
  terrain_.visit_buildings(pose, {}, check_box);
  visit_doors(pose, {}, check_box);
  return is_inside;
}

bool ObstacleMap::is_ray_obstructed(const Pose& pose, Vector3 end) const {
  const level::LoadedLevel* level = terrain_.find_level(pose.instance);
  return crosses_box(pose, end) ||
         (level != nullptr &&
          (!level->collision || level->collision->cast_ray(pose.position, end)));
}

bool ObstacleMap::is_line_obstructed(const Pose& pose, Vector3 end) const {
  const level::LoadedLevel* level = terrain_.find_level(pose.instance);
  return crosses_box(pose, end) ||
         (level != nullptr &&
          is_sight_obstructed(*level, pose.position, end, [&](Vector3 from, Vector3 to) {
            return crosses_box({pose.instance, from}, to);
          }));
}

}  // namespace nimbara::game
