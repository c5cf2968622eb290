#include "game/space/ground_walker.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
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

constexpr double max_section_length = 10.5 * quanta_per_meter;

using WideInteger = __int128;
using WideVector = std::array<WideInteger, 3>;

Vector3 multiply_vector(Vector3 vector, std::uint32_t count) {
  const auto factor = static_cast<std::int32_t>(count);
  return {vector.x * factor, vector.y * factor, vector.z * factor};
}

double get_horizontal_length(Vector3 vector) { return get_distance({}, {vector.x, vector.y, 0}); }

// The steps from `first` to `last`, both included. Step k ends at k times the velocity.
struct StepRange {
  std::int64_t first = 0;
  std::int64_t last = 0;

  [[nodiscard]] bool is_empty() const { return first > last; }

  // Keeps the steps k for which `value` + k * `change` >= 0.
  void require_nonnegative(WideInteger value, WideInteger change) {
    const bool has_first = value + first * change >= 0;
    const bool has_last = value + last * change >= 0;
    if (is_empty() || (has_first && has_last)) return;
    if (has_first) {
      last = static_cast<std::int64_t>(value / -change);
    } else {
      first = has_last ? static_cast<std::int64_t>((change - value - 1) / change) : last + 1;
    }
  }

  // Keeps the steps within max_height_error of a plane through `point`. `normal` points upward. No
  // step departs from a horizontal plane, or an NPC would oscillate around that.
  void require_near_plane(Vector3 point, const WideVector& normal, Vector3 velocity) {
    const WideInteger error = -normal[0] * point.x - normal[1] * point.y - normal[2] * point.z;
    const WideInteger change =
        normal[0] * velocity.x + normal[1] * velocity.y + normal[2] * velocity.z;
    const bool is_horizontal = normal[0] == 0 && normal[1] == 0;
    const WideInteger max_error = normal[2] * max_height_error;
    require_nonnegative((is_horizontal && change > 0 ? 0 : max_error) - error, -change);
    require_nonnegative((is_horizontal && change < 0 ? 0 : max_error) + error, change);
  }
};

// Returns those of `steps` from `start` that end near `triangle`.
StepRange find_supported_steps(const level::Triangle& triangle, Vector3 start, Vector3 velocity,
                               StepRange steps) {
  const auto cross = [](std::int64_t a, std::int64_t b, std::int64_t c, std::int64_t d) {
    return WideInteger{a} * d - WideInteger{b} * c;
  };
  const Vector3 u = triangle[1] - triangle[0];
  const Vector3 v = triangle[2] - triangle[0];
  const WideInteger area = cross(u.x, u.y, v.x, v.y);
  if (area == 0) return {1, 0};
  const int sign = area < 0 ? -1 : 1;
  for (std::size_t index = 0; index < triangle.size(); ++index) {
    const Vector3 edge = triangle[(index + 1) % 3] - triangle[index];
    const Vector3 offset = start - triangle[index];
    steps.require_nonnegative(sign * cross(edge.x, edge.y, offset.x, offset.y),
                              sign * cross(edge.x, edge.y, velocity.x, velocity.y));
    if (steps.is_empty()) return steps;
  }
  steps.require_near_plane(
      triangle[0] - start,
      {sign * cross(u.y, u.z, v.y, v.z), sign * cross(u.z, u.x, v.z, v.x), sign * area}, velocity);
  return steps;
}

// Returns how many of `step_count` steps from `start` do not meet `triangle`.
std::uint32_t count_clear_steps(const level::Triangle& triangle, Vector3 start, Vector3 velocity,
                                std::uint32_t step_count) {
  const auto is_clear = [&](std::uint32_t count) {
    return !level::intersect_triangle(triangle, start, start + multiply_vector(velocity, count));
  };
  if (is_clear(step_count)) return step_count;
  const auto counts = std::views::iota(1U, step_count);
  return static_cast<std::uint32_t>(std::ranges::partition_point(counts, is_clear) -
                                    counts.begin());
}

}  // namespace

GroundWalker::GroundWalker(const Terrain& terrain, const Pose& pose)
    : terrain_(terrain),
      mesh_(*terrain.find_level(pose.instance)->collision),
      pose_(pose),
      floor_height_(terrain.get_floor_height(pose.instance)) {}

std::uint32_t GroundWalker::count_steps(Vector3 velocity, std::uint32_t max_step_count) const {
  if (std::abs(velocity.z) > get_horizontal_length(velocity)) return 0;
  const auto section_step_count = static_cast<std::uint32_t>(std::clamp<double>(
      max_section_length / std::max(1.0, get_horizontal_length(velocity)), 1, max_step_count + 1));
  std::uint32_t step_count = 0;
  while (step_count < max_step_count) {
    const std::uint32_t requested_count = std::min(section_step_count, max_step_count - step_count);
    const std::uint32_t count = count_section_steps(
        pose_.position + multiply_vector(velocity, step_count), velocity, requested_count);
    step_count += count;
    if (count < requested_count) break;
  }
  while (step_count > 0 &&
         !terrain_.is_path_clear_of_boxes(pose_, multiply_vector(velocity, step_count)))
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

// One search of the hierarchy finds both the ground and the obstacles.
std::uint32_t GroundWalker::count_section_steps(Vector3 start, Vector3 velocity,
                                                std::uint32_t step_count) const {
  constexpr Vector3 ankle{0, 0, max_height_error};  // The ground may continue below a ramp.
  constexpr Vector3 knee{0, 0, physics::step_height + 1};
  const level::SegmentClipper segment(start, start + multiply_vector(velocity, step_count));
  boost::container::small_vector<StepRange, 16> ranges{StepRange{1, step_count}};
  ranges[0].require_near_plane({0, 0, floor_height_ - start.z}, {0, 0, 1}, velocity);
  const auto add_triangle = [&](const level::Triangle& triangle) {
    for (const Vector3 offset : {ankle, knee})
      step_count = count_clear_steps(triangle, start + offset, velocity, step_count);
    const StepRange range = find_supported_steps(triangle, start, velocity, {1, step_count});
    if (!range.is_empty()) ranges.push_back(range);
  };
  mesh_.search_triangles(
      /*limit=*/1,
      [&](const level::Bounds& box) {
        return segment.find_entry({box.min - knee, box.max + ankle});
      },
      add_triangle);
  std::ranges::sort(ranges, {}, &StepRange::first);
  std::int64_t supported_count = 0;
  for (const StepRange& range : ranges) {
    if (!range.is_empty() && range.first <= supported_count + 1)
      supported_count = std::max(supported_count, range.last);
  }
  return std::min(step_count, static_cast<std::uint32_t>(supported_count));
}

}  // namespace nimbara::game
