#include "game/space/shot.h"

#include <glm/geometric.hpp>

#include "core/planted_bugs.h"
#include "game/space/level_sight.h"
#include "game/transaction/objects.h"
#include "physics/local_geometry.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

using glm::dvec3;
using physics::to_displacement;
using physics::to_vector;

constexpr double meter = quanta_per_meter;
// A client extrapolates a saved pose by up to the view's far interval plus this margin, and may
// deviate from that by a distance plus a time at the target's speed.
constexpr double extrapolation_margin_s = 0.1;
constexpr std::uint32_t default_far_interval_ticks = 10;
constexpr double max_display_error = 0.25 * meter;
constexpr double max_display_error_s = 0.1;
// The heights above the feet between which a shot starts and ends.
constexpr double min_body_height = max_foot_depth_m * meter;
constexpr double max_body_height = physics::body_height;
// How far from the target's axis a shot hits. Both exceed any game's own shapes.
constexpr double pedestrian_radius = 0.6 * meter;
constexpr double vehicle_radius = 2.5 * meter;
// The muzzle may be this far from the attacker's saved axis, plus a time at its speed.
constexpr double max_muzzle_distance = 0.75 * meter;
constexpr double max_muzzle_lead_s = 0.15;

dvec3 find_nearest_point(const dvec3& start, const dvec3& extent, const dvec3& point) {
  const double squared_length = std::max(glm::dot(extent, extent), 1.0);
  return start + extent * std::clamp(glm::dot(point - start, extent) / squared_length, 0.0, 1.0);
}

// Returns the nearest offset from a body's feet that is within `radius` of its axis.
Vector3 clamp_to_body(dvec3 offset, double radius) {
  const double factor = radius / std::max(radius, glm::length(dvec3{offset.x, offset.y, 0}));
  return to_displacement({factor * offset.x, factor * offset.y,
                          std::clamp(offset.z, min_body_height, max_body_height)});
}

// Returns the point of `path` that is nearest to `displayed`, if a client can have displayed that.
std::optional<Vector3> rewind_target(std::span<const Vector3> path, Vector3 velocity,
                                     const dvec3& displayed,
                                     const proto::WorldDefinition& definition) {
  const double tick_hz = definition.tick_hz();
  const double max_extrapolated_step_count =
      std::max(definition.view().far_interval_ticks(), default_far_interval_ticks) +
      extrapolation_margin_s * tick_hz;
  dvec3 rewound = to_vector(path.front());
  double error = glm::distance(rewound, displayed);
  double max_step_length = 0;
  const auto add_step = [&](const dvec3& end, const dvec3& step) {
    const dvec3 extent = step * (1 + max_extrapolated_step_count);
    error = std::min(error,
                     glm::distance(find_nearest_point(end - step, extent, displayed), displayed));
    max_step_length = std::max(max_step_length, glm::length(step));
  };
  add_step(rewound, to_vector(velocity));
  for (std::size_t index = 1; index < path.size(); ++index) {
    const dvec3 step = to_vector(path[index - 1] - path[index]);
    add_step(to_vector(path[index - 1]), step);
    const dvec3 point = find_nearest_point(to_vector(path[index]), step, displayed);
    if (glm::distance(point, displayed) < glm::distance(rewound, displayed)) rewound = point;
  }
  if (error > max_display_error + max_display_error_s * tick_hz * max_step_length &&
      !is_bug_planted("shot_trusts_displayed_position"))
    return std::nullopt;
  return to_displacement(rewound);
}

// Returns where a ray passes the axis of a body whose feet are the origin. `direction` has
// length 1.
dvec3 find_closest_approach(const dvec3& start, const dvec3& direction) {
  const double squared_width = direction.x * direction.x + direction.y * direction.y;
  const double distance =
      squared_width == 0 ? 0 : -(start.x * direction.x + start.y * direction.y) / squared_width;
  const dvec3 axis_point{0, 0,
                         std::clamp(start.z + std::max(distance, 0.0) * direction.z,
                                    min_body_height, max_body_height)};
  return start + direction * std::max(glm::dot(axis_point - start, direction), 0.0);
}

Shot trace_unaimed_shot(const Pose& attacker, Vector3 target, double range,
                        const ObstacleMap* obstacles) {
  if (get_distance(attacker.position, target) > range) return {};
  const bool is_obstructed =
      obstacles != nullptr && obstacles->is_line_obstructed(attacker, target);
  return {is_obstructed ? proto::RESULT_OBSTRUCTED : proto::RESULT_OK, attacker.position, target};
}

}  // namespace

// The attacker's claims decide only whether it has aimed well, which a cheat could fake anyway. The
// range and the obstacles apply to points on the two saved bodies.
Shot trace_shot(const proto::MessagePayload::HealthChange& attack, const Object& target,
                std::span<const Vector3> path, const proto::WorldDefinition& definition,
                const ObstacleMap* obstacles) {
  const Pose attacker = from_proto(attack.origin());
  const double range = attack.range_mm() * meter / 1'000;
  if (target.layers == 0 || target.pose.instance != attacker.instance) return {};
  if (attack.has_steering_position() && obstacles != nullptr &&
      obstacles->is_line_obstructed({attacker.instance, from_proto(attack.steering_position())},
                                    target.pose.position))
    return {proto::RESULT_OBSTRUCTED, attacker.position, target.pose.position};
  if (!attack.has_aim())
    return trace_unaimed_shot(attacker, target.pose.position, range, obstacles);

  const proto::Aim& aim = attack.aim();
  const dvec3 displayed = to_vector(aim.has_target_position() ? from_proto(aim.target_position())
                                                              : target.pose.position);
  const std::optional<Vector3> feet =
      rewind_target(path.empty() ? std::span(&target.pose.position, 1) : path, target.pose.velocity,
                    displayed, definition);
  if (!feet) return {};
  const dvec3 origin =
      to_vector(aim.has_origin() ? from_proto(aim.origin())
                                 : attacker.position + Vector3{0, 0, to_quanta(eye_height_m)});
  const dvec3 approach = find_closest_approach(
      origin - displayed, glm::normalize(to_vector(from_proto(aim.direction()))));
  const double radius =
      get_kind(target) == proto::KIND_NPC_VEHICLE ? vehicle_radius : pedestrian_radius;
  // A game displays a rider in its seat, beside the saved position.
  const double aim_radius = target.data->links().empty() ? radius : vehicle_radius;
  if (glm::distance(approach, {0, 0, std::clamp(approach.z, min_body_height, max_body_height)}) >
          aim_radius &&
      !is_bug_planted("shot_ignores_direction"))
    return {};

  const double muzzle_radius = max_muzzle_distance + max_muzzle_lead_s * definition.tick_hz() *
                                                         get_distance({}, attacker.velocity);
  Shot shot{proto::RESULT_OK,
            attacker.position + clamp_to_body(origin - to_vector(attacker.position), muzzle_radius),
            *feet + clamp_to_body(approach, radius)};
  if (get_distance(shot.muzzle, shot.impact) > range + radius) return {};
  if (obstacles == nullptr || is_bug_planted("shot_ignores_cover")) return shot;
  // No part of a body is in or behind an obstacle, as seen from its axis.
  const auto retract_point = [&](Vector3 axis_point, Vector3 point) {
    const bool is_reachable =
        !obstacles->is_ray_obstructed({attacker.instance, axis_point}, point) &&
        !obstacles->is_inside_box({attacker.instance, point});
    return is_reachable ? point : axis_point;
  };
  shot.muzzle =
      retract_point(attacker.position + Vector3{0, 0, physics::body_height / 2}, shot.muzzle);
  // A report may have taken the target under a ceiling that is lower than its axis.
  const level::LoadedLevel* level = obstacles->get_terrain().find_level(attacker.instance);
  shot.impact =
      retract_point(level != nullptr && level->collision != nullptr
                        ? find_body_point(*level->collision, *feet, shot.impact.z - feet->z)
                        : Vector3{feet->x, feet->y, shot.impact.z},
                    shot.impact);
  if (obstacles->is_ray_obstructed({attacker.instance, shot.muzzle}, shot.impact))
    shot.code = proto::RESULT_OBSTRUCTED;
  return shot;
}

}  // namespace nimbara::game
