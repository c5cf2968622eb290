#include "game/space/terrain.h"

#include "game/transaction/constants.h"
#include "level/collision_mesh.h"
#include "level/navmesh.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

// Unlike std::clamp, it is defined for an empty range.
std::int32_t clamp_coordinate(std::int32_t value, std::int32_t min, std::int64_t excluded_max) {
  return static_cast<std::int32_t>(
      std::max<std::int64_t>(min, std::min<std::int64_t>(value, excluded_max - 1)));
}

std::int32_t shorten_component(std::int32_t requested, std::int32_t allowed) {
  return std::clamp(allowed, std::min(0, requested), std::max(0, requested));
}

}  // namespace

Vector3 clamp_position(const Rectangle& bounds, std::int32_t floor_height, Vector3 position) {
  constexpr auto max_altitude = static_cast<std::int32_t>(max_altitude_m * quanta_per_meter);
  return {clamp_coordinate(position.x, bounds.min_x, bounds.max_x),
          clamp_coordinate(position.y, bounds.min_y, bounds.max_y),
          std::clamp(position.z, std::min(floor_height, 0), max_altitude)};
}

const proto::Level* find_level_definition(const proto::WorldDefinition& definition,
                                          InstanceId instance) {
  const auto level =
      std::ranges::find(definition.levels(), to_number(get_defined_instance(definition, instance)),
                        &proto::Level::instance);
  return level == definition.levels().end() ? nullptr : &*level;
}

std::int32_t get_floor_height(const proto::WorldDefinition& definition, InstanceId instance) {
  const proto::Level* level = find_level_definition(definition, instance);
  return level == nullptr ? 0 : level->floor_height();
}

const std::int32_t Terrain::headroom = to_quanta(level::agent_height_m);

Terrain::Terrain(const proto::WorldDefinition& definition, level::LevelSet levels)
    : bounds_(from_proto(definition.bounds())),
      flight_ceiling_(to_quanta(std::clamp(definition.flight_ceiling_m(), 0.0, max_altitude_m))),
      levels_(std::move(levels)) {
  for (const proto::Level& level : definition.levels())
    floor_heights_[InstanceId{level.instance()}] = level.floor_height();
  for (const proto::InstanceTemplate& entry : definition.instance_templates())
    template_ids_.set(entry.instance());
  ObjectId id{};
  for (const proto::Building& building : definition.buildings()) {
    // A footprint includes its minimum edges, and a Box excludes all its faces.
    const Rectangle footprint = from_proto(building.footprint());
    const Vector3 min{std::max(footprint.min_x, bounds_.min_x),
                      std::max(footprint.min_y, bounds_.min_y), 0};
    const Vector3 max{std::min(footprint.max_x, bounds_.max_x),
                      std::min(footprint.max_y, bounds_.max_y), building.height()};
    if (min.x >= max.x || min.y >= max.y) continue;
    id = get_successor(id);
    buildings_.put(id, InstanceId{building.instance()}, {min - Vector3{1, 1, 1}, max});
  }
}

const level::LoadedLevel* Terrain::find_level(InstanceId instance) const {
  const auto entry = levels_.find(resolve_copy(instance));
  return entry == levels_.end() ? nullptr : &entry->second;
}

std::int32_t Terrain::get_floor_height(InstanceId instance) const {
  const auto entry = floor_heights_.find(resolve_copy(instance));
  return entry == floor_heights_.end() ? 0 : entry->second;
}

Vector3 Terrain::clamp_position(InstanceId instance, Vector3 position) const {
  return game::clamp_position(bounds_, position.z < 0 ? get_floor_height(instance) : 0, position);
}

Vector3 Terrain::clip_to_bounds(const Pose& pose, Vector3 displacement) const {
  const Vector3 allowed =
      clamp_position(pose.instance, pose.position + displacement) - pose.position;
  return {shorten_component(displacement.x, allowed.x),
          shorten_component(displacement.y, allowed.y),
          shorten_component(displacement.z, allowed.z)};
}

Vector3 Terrain::clip_climb(Vector3 position, Vector3 displacement) const {
  displacement.z = std::min(displacement.z, std::max(0, flight_ceiling_ - position.z));
  return displacement;
}

bool Terrain::is_path_clear_of_boxes(const Pose& pose, Vector3 displacement) const {
  // The first condition implies the second, and is much cheaper.
  bool is_clear = (displacement.z == 0 && bounds_.contains(pose.position + displacement)) ||
                  clip_to_bounds(pose, displacement) == displacement;
  visit_blocking_boxes(pose, displacement, [&](const Box& box) {
    is_clear = is_clear && clip_displacement(displacement, {&box, 1}) == displacement;
  });
  return is_clear;
}

bool Terrain::is_path_clear(const Pose& pose, Vector3 displacement) const {
  if (!is_path_clear_of_boxes(pose, displacement)) return false;
  const level::LoadedLevel* level = find_level(pose.instance);
  if (level == nullptr) return true;
  const Vector3 start = pose.position + Vector3{0, 0, to_quanta(level::agent_step_height_m) + 1};
  return level->collision && !level->collision->cast_ray(start, start + displacement);
}

}  // namespace nimbara::game
