#include "tools/checker/replay/movement_limits.h"

#include <algorithm>

#include "level/level_codec.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {
namespace {

constexpr Vector3 center_offset{0, 0, quanta_per_meter * 4 / 5};
// A longer step may have curved around a corner.
constexpr double max_straight_step_length = 0.45 * quanta_per_meter;

// The step may also have gone over a ledge: first up, or first across.
bool crosses_mesh(const level::CollisionMesh& mesh, Vector3 start, Vector3 end) {
  const auto cast_ray = [&](Vector3 first, Vector3 second) {
    return mesh.cast_ray(first + center_offset, second + center_offset);
  };
  const auto is_detour_blocked = [&](Vector3 corner) {
    return cast_ray(start, corner) || cast_ray(corner, end);
  };
  return cast_ray(start, end).value_or(level::RayHit{}).fraction > 0 &&
         is_detour_blocked({start.x, start.y, end.z}) && is_detour_blocked({end.x, end.y, start.z});
}

}  // namespace

bool MovementLimits::add_definition(ShardId shard, BatchNumber batch,
                                    const proto::WorldDefinition& definition,
                                    const proto::Content& content) {
  std::map<InstanceId, CurrentLevel> former_shard_levels =
      std::exchange(current_levels_[shard], {});
  const std::map<InstanceId, FixedLevel> former_levels = std::exchange(fixed_levels_, {});
  for (const proto::Level& level : definition.levels()) {
    const InstanceId instance{level.instance()};
    auto& mesh = levels_[instance][level.collision().hash()];
    if (mesh == nullptr) {
      mesh = std::make_shared<const level::CollisionMesh>(
          level::decode_triangles(assets::assemble_asset(level.collision(), chunks_)));
    }
    const CurrentLevel& former = former_shard_levels[instance];
    current_levels_[shard][instance] = former.mesh == mesh ? former : CurrentLevel{mesh, batch};
    std::int32_t& floor_height = max_floor_heights_.try_emplace(instance, INT32_MIN).first->second;
    floor_height = std::max(floor_height, level.floor_height());
    if (has_definition_ && levels_[instance].size() == 1 && !former_levels.contains(instance))
      intermittent_instances_.insert(instance);
    if (!has_definition_ || (former_levels.contains(instance) && levels_[instance].size() == 1))
      fixed_levels_[instance] = {mesh, level.floor_height()};
  }
  for (const auto& [instance, meshes] : levels_) {
    if (std::ranges::count(definition.levels(), to_number(instance), &proto::Level::instance) == 0)
      intermittent_instances_.insert(instance);
  }
  has_definition_ = true;
  if (definition.instance_templates_size() > templates_.instance_templates_size())
    *templates_.mutable_instance_templates() = definition.instance_templates();
  for (const proto::TypeDefinition& type : content.types()) {
    if (type.kind() != proto::KIND_PLAYER_CHARACTER && type.kind() != proto::KIND_PLAYER_VEHICLE)
      continue;
    TypeLimits& limits = types_[type.name()];
    limits.max_speed_mps = std::max(limits.max_speed_mps, type.max_speed_mm_per_s() / 1'000.0);
    limits.has_default_speed |= type.max_speed_mm_per_s() == 0;
    limits.can_fly |= type.can_fly();
  }
  return !levels_.empty() || !types_.empty();
}

const FixedLevel* MovementLimits::find_fixed_level(InstanceId instance) const {
  const auto entry = fixed_levels_.find(resolve_instance(templates_, instance));
  return entry == fixed_levels_.end() ? nullptr : &entry->second;
}

const MovementLimits::TypeLimits* MovementLimits::find_type(const SavedDetails& details) const {
  if (types_.empty()) return nullptr;
  const auto entry = types_.find(details.has_kind(proto::KIND_PLAYER_CHARACTER)
                                     ? "character"
                                     : details.public_state.type_name());
  return entry == types_.end() ? nullptr : &entry->second;
}

double MovementLimits::get_max_speed_mps(const SavedDetails& details) const {
  const double default_speed_mps = get_speed_limit_mps(details);
  const TypeLimits* type = find_type(details);
  if (type == nullptr || details.public_state.parent() != 0) return default_speed_mps;
  return std::max(type->max_speed_mps, type->has_default_speed ? default_speed_mps : 0);
}

bool MovementLimits::can_fly(const SavedDetails& details) const {
  const TypeLimits* type = find_type(details);
  return type != nullptr && type->can_fly;
}

bool MovementLimits::crosses_level(ShardId shard, BatchNumber loaded_batch, InstanceId instance,
                                   Vector3 start, Vector3 end) const {
  if (get_distance(start, {end.x, end.y, start.z}) > max_straight_step_length) return false;
  instance = resolve_instance(templates_, instance);
  if (!intermittent_instances_.contains(instance) &&
      std::ranges::all_of(levels_.at(instance), [&](const auto& entry) {
        return crosses_mesh(*entry.second, start, end);
      }))
    return true;
  if (fixed_levels_.contains(instance)) return false;
  const auto& levels = current_levels_.at(shard);
  const auto current = levels.find(instance);
  // A body that an edit has put into a surface may leave it on either side.
  return current != levels.end() && current->second.previous_batch < loaded_batch &&
         crosses_mesh(*current->second.mesh, start, end) &&
         !FixedLevel{current->second.mesh, INT32_MIN}.touches_core(start, start);
}

bool MovementLimits::may_touch_level(InstanceId instance, Vector3 start, Vector3 end) const {
  instance = resolve_instance(templates_, instance);
  return std::ranges::any_of(levels_.at(instance), [&](const auto& entry) {
    return FixedLevel{entry.second, max_floor_heights_.at(instance)}.touches_core(start, end);
  });
}

}  // namespace nimbara::bench
