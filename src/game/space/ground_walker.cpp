#include "game/space/ground_walker.h"

#include <algorithm>
#include <ranges>

#include "game/space/speed.h"
#include "level/collision_mesh.h"
#include "physics/constants.h"

namespace nimbara::game {
namespace {

constexpr auto max_height_error = static_cast<std::int32_t>(0.15 * quanta_per_meter);
constexpr double min_walkable_normal_z = 0.707;
// The distances at which a leg aims at the ground, in the order of preference.
constexpr std::array lookahead_distances_m{20.0, 5.0, 1.25};

double get_horizontal_length(Vector3 vector) { return get_distance({}, {vector.x, vector.y, 0}); }

// A step does not depart from a horizontal surface, or an NPC would oscillate around that.
bool is_near_plane(std::int32_t plane_height, Vector3 position, Vector3 velocity) {
  const std::int64_t error = position.z - plane_height;
  return std::abs(error) <= max_height_error && error * velocity.z <= 0;
}

// The positions that a triangle supports are convex.
bool is_supported(const level::Triangle& triangle, Vector3 position, Vector3 velocity) {
  if (triangle[0].z == triangle[1].z && triangle[0].z == triangle[2].z &&
      !is_near_plane(triangle[0].z, position, velocity))
    return false;
  constexpr Vector3 offset{0, 0, max_height_error};
  return level::intersect_triangle(triangle, position + offset, position - offset).has_value();
}

}  // namespace

GroundWalker::GroundWalker(const Terrain& terrain, const Pose& pose)
    : terrain_(terrain),
      mesh_(*terrain.find_level(pose.instance)->collision),
      pose_(pose),
      floor_height_(terrain.get_floor_height(pose.instance)) {}

std::uint32_t GroundWalker::count_steps(Vector3 velocity, std::uint32_t max_step_count) const {
  if (std::abs(velocity.z) > get_horizontal_length(velocity)) return 0;
  std::uint32_t step_count = count_supported_steps(velocity, max_step_count);
  // The ground may continue below a ramp or a kerb.
  const Vector3 start = pose_.position + Vector3{0, 0, max_height_error};
  while (step_count > 0) {
    const auto hit = mesh_.cast_ray(start, start + scale_vector(velocity, step_count));
    if (!hit) break;
    step_count = std::min(step_count - 1,
                          std::max(1U, static_cast<std::uint32_t>(hit->fraction * step_count)));
  }
  while (step_count > 0 && !terrain_.is_path_clear(pose_, scale_vector(velocity, step_count)))
    step_count /= 2;
  return step_count;
}

GroundWalker::Slope GroundWalker::find_slope(Vector3 offset, double step_length) const {
  const double distance = get_horizontal_length(offset);
  // Returns the offset to the ground at `length`, unless none is within `tolerance`.
  const auto probe_ground = [&](double length, std::int32_t tolerance) -> std::optional<Vector3> {
    const Vector3 probe = scale_vector(offset, length / distance);
    const auto height = find_ground_height(pose_.position + probe, tolerance);
    if (!height) return std::nullopt;
    return Vector3{probe.x, probe.y, *height - pose_.position.z};
  };
  const auto make_velocity = [&](Vector3 direction) {
    return scale_vector(direction, step_length / get_distance({}, direction));
  };
  for (const double lookahead_m : lookahead_distances_m) {
    const double length = std::min(distance, lookahead_m * quanta_per_meter);
    if (length < 2 * step_length) break;
    const std::optional<Vector3> target = probe_ground(length, static_cast<std::int32_t>(length));
    if (!target) continue;
    const Vector3 velocity = make_velocity(*target);
    const auto max_step_count = static_cast<std::uint32_t>(length / step_length);
    const std::uint32_t step_count = count_steps(velocity, max_step_count);
    if (2 * step_count >= max_step_count) return {velocity, step_count};
  }
  const auto make_step = [&](Vector3 velocity) {
    return Slope{velocity, terrain_.is_path_clear(pose_, velocity) ? 1U : 0U};
  };
  const auto step_rise = static_cast<std::int32_t>(step_length);
  const std::int32_t tolerance = physics::step_height + step_rise;
  if (const auto target = probe_ground(std::max(step_length, 2.0), tolerance))
    return make_step(make_velocity(*target));
  const Vector3 depth{0, 0, step_rise + max_height_error};
  if (pose_.position.z - depth.z <= floor_height_ ||
      mesh_.cast_ray(pose_.position + Vector3{0, 0, physics::step_height}, pose_.position - depth))
    return {};
  const Slope descent = make_step({0, 0, -step_rise});
  return descent.step_count > 0 ? descent : make_step(make_velocity(offset));  // On a building.
}

std::optional<std::int32_t> GroundWalker::find_ground_height(Vector3 position,
                                                             std::int32_t tolerance) const {
  const Vector3 offset{0, 0, tolerance};
  // A ray from the top could end on a bridge or a roof, so the nearer half comes first.
  const Vector3 knee = position + Vector3{0, 0, physics::step_height};
  std::optional<level::RayHit> hit = mesh_.cast_ray(knee, position - offset);
  if (!hit) hit = mesh_.cast_ray(knee, position + offset);
  if (hit) {
    return std::abs(hit->normal[2]) >= min_walkable_normal_z ? std::optional(hit->position.z)
                                                             : std::nullopt;
  }
  return position.z - tolerance <= floor_height_ ? std::optional(floor_height_) : std::nullopt;
}

// One search of the hierarchy covers all the steps on a triangle.
std::uint32_t GroundWalker::count_supported_steps(Vector3 velocity,
                                                  std::uint32_t max_step_count) const {
  const auto get_position = [&](std::uint32_t step) {
    return pose_.position + scale_vector(velocity, step);
  };
  std::uint32_t step_count = 0;
  while (step_count < max_step_count) {
    const std::uint32_t first_step = step_count + 1;
    const auto add_support = [&](const auto& is_step_supported) {
      if (!is_step_supported(first_step)) return;
      const auto steps = std::views::iota(first_step, max_step_count + 1);
      const auto end = std::ranges::partition_point(steps, is_step_supported);
      step_count =
          std::max(step_count, first_step - 1 + static_cast<std::uint32_t>(end - steps.begin()));
    };
    add_support([&](std::uint32_t step) {
      return is_near_plane(floor_height_, get_position(step), velocity);
    });
    const Vector3 offset{0, 0, max_height_error};
    const auto add_triangle = [&](const level::Triangle& triangle) {
      add_support(
          [&](std::uint32_t step) { return is_supported(triangle, get_position(step), velocity); });
    };
    mesh_.visit_triangles({get_position(first_step) - offset, get_position(first_step) + offset},
                          std::ref(add_triangle));
    if (step_count < first_step) break;
  }
  return step_count;
}

}  // namespace nimbara::game
