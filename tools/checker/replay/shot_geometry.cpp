#include "tools/checker/replay/shot_geometry.h"

#include <algorithm>
#include <glm/geometric.hpp>
#include <glm/vec3.hpp>
#include <ranges>

namespace nimbara::bench {
namespace {

using glm::dvec3;

constexpr double min_body_height_m = 0.25;
constexpr double max_body_height_m = 1.8;
constexpr double pedestrian_radius_m = 0.6;
constexpr double vehicle_radius_m = 2.5;
constexpr double muzzle_radius_m = 0.75;
constexpr double max_display_error_m = 0.25;
constexpr double max_display_lead_s = 0.2;  // Beyond the far interval.
constexpr double max_range_m = 2'000;
constexpr double rounding_margin_m = 0.01;

dvec3 to_metric_vector(Vector3 vector) {
  return {to_meters(vector.x), to_meters(vector.y), to_meters(vector.z)};
}

Vector3 to_quantized_vector(const dvec3& vector) {
  return {to_quanta(vector.x), to_quanta(vector.y), to_quanta(vector.z)};
}

// `offset` and the result are relative to a body's feet.
dvec3 clamp_to_cylinder(const dvec3& offset, double radius_m) {
  const double factor = std::min(1.0, radius_m / std::max(std::hypot(offset.x, offset.y), 1e-9));
  return {factor * offset.x, factor * offset.y,
          std::clamp(offset.z, min_body_height_m, max_body_height_m)};
}

double get_axis_distance_m(const dvec3& offset) {
  return glm::distance(offset, clamp_to_cylinder(offset, 0));
}

// A ternary search, since the distance from the axis is convex along the ray.
dvec3 find_nearest_ray_point(const dvec3& start, const dvec3& direction) {
  dvec3 first = start;
  dvec3 last = start + direction * (glm::length(start) + max_range_m);
  for (int iteration = 0; iteration < 64; ++iteration) {
    const dvec3 third = (last - first) / 3.0;
    if (get_axis_distance_m(first + third) < get_axis_distance_m(last - third)) {
      last -= third;
    } else {
      first += third;
    }
  }
  return first;
}

// Returns an upper bound of the target's speed during the time to which a shot may rewind it.
double find_recent_speed_mps(const ReplayState& state, ObjectNumber target) {
  const Timeline& timeline = state.timeline;
  const double tick_hz = timeline.definition.tick_hz();
  const double duration_s = get_max_rewind_s(state) + 0.5;
  const auto step_count = static_cast<std::size_t>(duration_s * tick_hz) + 2;
  const auto steps = timeline.partition_steps.find(timeline.batches.back().partition);
  const bool has_steps =
      steps != timeline.partition_steps.end() && steps->second.size() >= step_count;
  // The steps exclude an outage, and the time excludes a catch-up.
  const BatchNumber first_batch = std::min(
      has_steps ? steps->second[steps->second.size() - step_count] : no_batch,
      timeline.find_batch(state.time - std::chrono::duration_cast<Duration>(duration_s * 1s)));
  // A mount or a grapple pulls a body at once, and leaves it in a group.
  const VersionRun* next_run = nullptr;
  for (const VersionRun& run : std::views::reverse(timeline.objects[target].runs)) {
    if (next_run != nullptr && !next_run->has_movement_row &&
        !next_run->details->data.links().empty() && next_run->position != run.position)
      return max_body_speed_mps;
    if (run.first_batch <= first_batch) break;
    next_run = &run;
  }
  if (!has_steps) return max_body_speed_mps;
  // The replay may lack the steps before the target's import.
  if (const std::vector<ShardStay>& stays = timeline.objects[target].stays;
      stays.size() > 1 && !state.is_audited(stays.end()[-2].shard) &&
      stays.end()[-2].period.end >= timeline.batches[first_batch].time) {
    return max_body_speed_mps;
  }
  double step_length = 0;
  for (const VersionRun& run : std::views::reverse(timeline.objects[target].runs)) {
    if (run.later_velocities != nullptr) return max_body_speed_mps;
    step_length = std::max(step_length, get_distance({}, run.velocity));
    if (run.first_batch <= first_batch) break;
  }
  // The open run has its later velocities in the object.
  return state.objects[target].run_velocities != nullptr ? max_body_speed_mps
                                                         : to_meters(step_length) * tick_hz;
}

}  // namespace

double get_max_rewind_s(const ReplayState& state) {
  const proto::Content& content = state.shard->content;
  return (content.has_max_rewind_ms() ? content.max_rewind_ms() : 500) / 1'000.0;
}

const char* find_miss_cause(const ReplayState& state,
                            const proto::MessagePayload::HealthChange& attack,
                            ObjectNumber target) {
  const ReplayedObject& object = state.objects[target];
  const FixedLevel* level = state.movement_limits.find_fixed_level(object.details->instance);
  const Vector3 attacker_position = read_vector(attack.origin().position());
  if (!attack.has_aim()) {
    return level != nullptr && level->obstructs_sight(attacker_position, object.position)
               ? "the level hides it"
               : nullptr;
  }
  const proto::Aim& aim = attack.aim();
  const dvec3 attacker = to_metric_vector(attacker_position);
  const dvec3 feet = to_metric_vector(object.position);
  const dvec3 displayed =
      aim.has_target_position() ? to_metric_vector(read_vector(aim.target_position())) : feet;
  const dvec3 origin =
      aim.has_origin() ? to_metric_vector(read_vector(aim.origin())) : attacker + dvec3{0, 0, 1.5};
  const dvec3 offset = find_nearest_ray_point(
      origin - displayed, glm::normalize(to_metric_vector(read_vector(aim.direction()))));
  const double radius_m =
      object.details->has_kind(proto::KIND_NPC_VEHICLE) ? vehicle_radius_m : pedestrian_radius_m;
  if (get_axis_distance_m(offset) >
      (object.details->data.links().empty() ? radius_m : vehicle_radius_m) + rounding_margin_m)
    return "its ray passes beside the displayed body";

  const proto::WorldDefinition& definition = state.shard->definition;
  const double tick_hz = definition.tick_hz();
  const double speed_mps = find_recent_speed_mps(state, target);
  const double display_lead_s =
      max_display_lead_s + (std::max(definition.view().far_interval_ticks(), 10U) + 2) / tick_hz;
  if (glm::distance(displayed, feet) > max_display_error_m + rounding_margin_m +
                                           speed_mps * (get_max_rewind_s(state) + display_lead_s))
    return "no client can have displayed it at the aim's position";
  if (level == nullptr || speed_mps > 0) return nullptr;

  const double muzzle_lead_m =
      max_muzzle_lead_s * tick_hz *
      glm::length(to_metric_vector(read_vector(attack.origin().velocity())));
  for (const dvec3& muzzle : {clamp_to_cylinder(origin - attacker, muzzle_radius_m + muzzle_lead_m),
                              dvec3{0, 0, max_body_height_m / 2}}) {
    for (const dvec3& impact :
         {clamp_to_cylinder(offset, radius_m), clamp_to_cylinder(offset, 0),
          dvec3{0, 0, min_body_height_m}, dvec3{0, 0, 1}, dvec3{0, 0, max_body_height_m}}) {
      if (!level->mesh->cast_ray(to_quantized_vector(attacker + muzzle),
                                 to_quantized_vector(feet + impact)))
        return nullptr;
    }
  }
  return "the level hides it";
}

}  // namespace nimbara::bench
