#include "game/space/level_sight.h"

#include "core/planted_bugs.h"
#include "level/collision_mesh.h"

namespace nimbara::game {
namespace {

constexpr double ceiling_clearance_m = 0.01;

Vector3 find_foot_point(Vector3 position) {
  return position + Vector3{0, 0, to_quanta(max_foot_depth_m)};
}

}  // namespace

Vector3 find_body_point(const level::CollisionMesh& mesh, Vector3 feet, std::int32_t height) {
  const Vector3 foot = find_foot_point(feet);
  Vector3 point = feet + Vector3{0, 0, height};
  if (const std::optional<level::RayHit> ceiling = mesh.cast_ray(foot, point))
    point.z = std::max(foot.z, ceiling->position.z - to_quanta(ceiling_clearance_m));
  return point;
}

bool is_sight_obstructed(const level::LoadedLevel& level, Vector3 origin, Vector3 target,
                         const std::function<bool(Vector3 start, Vector3 end)>& crosses_box) {
  if (level.collision == nullptr) return true;
  if (is_bug_planted("sight_ignores_level")) return false;
  const level::CollisionMesh& mesh = *level.collision;
  const Vector3 eye = find_body_point(mesh, origin, to_quanta(eye_height_m));
  const auto is_hidden = [&](Vector3 point) {
    return crosses_box(eye, point) || mesh.cast_ray(eye, point);
  };
  return is_hidden(find_foot_point(target)) &&
         is_hidden(find_body_point(mesh, target, to_quanta(eye_height_m)));
}

}  // namespace nimbara::game
