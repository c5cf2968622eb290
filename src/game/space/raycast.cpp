#include "game/space/raycast.h"

#include "game/transaction/constants.h"
#include "level/navmesh.h"

namespace nimbara::game {

std::optional<level::RayHit> cast_ray(const Terrain& terrain, const Pose& start, Vector3 end,
                                      std::size_t& test_count) {
  std::optional<level::RayHit> nearest_hit;
  const level::LoadedLevel* level = terrain.find_level(start.instance);
  if (level != nullptr && level->collision != nullptr)
    nearest_hit = level->collision->cast_ray(start.position, end, &test_count);
  const auto add_hit = [&](double fraction, Vector3 normal) {
    if (nearest_hit && nearest_hit->fraction <= fraction) return;
    nearest_hit = {fraction,
                   level::interpolate_position(start.position, end, fraction),
                   {1.0 * normal.x, 1.0 * normal.y, 1.0 * normal.z}};
  };
  const Vector3 line = end - start.position;
  terrain.visit_buildings(start, line, [&](ObjectId /*id*/, const Box& box) {
    ++test_count;
    const std::optional<BoxHit> hit = find_box_hit(line, box);
    if (!hit) return;
    Vector3 normal;
    normal.*hit->axis = line.*hit->axis > 0 ? -1 : 1;
    add_hit(hit->fraction, normal);
  });
  if (const std::int32_t floor_height = terrain.get_floor_height(start.instance);
      start.position.z >= floor_height && end.z < floor_height)
    add_hit(static_cast<double>(start.position.z - floor_height) / -line.z, {0, 0, 1});
  return nearest_hit;
}

std::int32_t find_ground_height(const Terrain& terrain, const Pose& pose, std::size_t& test_count) {
  const std::int32_t floor_height = terrain.get_floor_height(pose.instance);
  Pose start = pose;
  start.position.z = std::clamp(pose.position.z, floor_height, to_quanta(max_altitude_m)) +
                     to_quanta(level::agent_step_height_m);
  const auto hit =
      cast_ray(terrain, start, {pose.position.x, pose.position.y, floor_height}, test_count);
  return hit ? hit->position.z : floor_height;
}

}  // namespace nimbara::game
