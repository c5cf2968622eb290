#include "game/space/level_sight.h"

#include "core/planted_bugs.h"
#include "level/collision_mesh.h"

namespace nimbara::game {
namespace {

constexpr double ceiling_clearance_m = 0.01;

Vector3 find_foot_point(Vector3 position) {
  return position + Vector3{0, 0, to_quanta(max_foot_depth_m)};
}

Vector3 find_eye_point(const level::CollisionMesh& mesh, Vector3 position) {
  const Vector3 foot = find_foot_point(position);
  Vector3 eye = position + Vector3{0, 0, to_quanta(eye_height_m)};
  if (const std::optional<level::RayHit> ceiling = mesh.cast_ray(foot, eye))
    eye.z = std::max(foot.z, ceiling->position.z - to_quanta(ceiling_clearance_m));
  return eye;
}

}  // namespace

bool is_sight_obstructed(const level::LoadedLevel& level, Vector3 origin, Vector3 target) {
  if (level.collision == nullptr) return true;
  if (is_bug_planted("sight_ignores_level")) return false;
  const level::CollisionMesh& mesh = *level.collision;
  const Vector3 eye = find_eye_point(mesh, origin);
  return mesh.cast_ray(eye, find_foot_point(target)) &&
         mesh.cast_ray(eye, find_eye_point(mesh, target));
}

}  // namespace nimbara::game
