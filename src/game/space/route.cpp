#include "game/space/route.h"

#include <algorithm>
#include <numbers>
#include <optional>
#include <ranges>

#include "core/planted_bugs.h"
#include "game/space/direction.h"
#include "game/space/ground_walker.h"
#include "game/space/speed.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

constexpr int max_waypoint_attempt_count = 32;
// A velocity is rounded to whole quanta, which changes it by less than this.
constexpr double max_rounding_error = 0.9;
constexpr double negligible_miss_distance = 0.03 * quanta_per_meter;
constexpr double max_navmesh_shortcut = 0.1 * quanta_per_meter;  // Below the agent's radius.
constexpr std::uint32_t base_leg_step_count = 128;
constexpr double max_leg_length = 128.0 * quanta_per_meter;         // Bounds the building query.
constexpr double max_continuation_length = 6.0 * quanta_per_meter;  // On the ground of a level.
// The offset of a more distant waypoint may overflow.
constexpr double max_aim_distance = 500'000.0 * quanta_per_meter;
constexpr double detour_length = 64.0 * quanta_per_meter;
constexpr double full_turn = 2 * std::numbers::pi;
constexpr double heading_units_per_radian = 65'536 / full_turn;
constexpr double heading_units_per_degree = 65'536 / 360.0;

// Returns a value in [0, 1) that depends on every bit of the three arguments.
double draw_fraction(std::uint64_t seed, ObjectId id, std::uint64_t stream) {
  constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15U;  // 2^64 divided by the golden ratio.
  std::uint64_t state = 0;
  for (const std::uint64_t word : {seed, to_number(id), stream, seed}) {
    state = (state + word + 1) * multiplier;
    state ^= state >> 29U;
  }
  return static_cast<double>(state >> 11U) * 0x1p-53;
}

bool has_wander_area(const proto::Route& route) {
  return route.is_wandering_city() || route.wander_radius() > 0;
}

Vector3 make_offset(double length, double turn_fraction) {
  return {static_cast<std::int32_t>(std::lround(length * std::cos(turn_fraction * full_turn))),
          static_cast<std::int32_t>(std::lround(length * std::sin(turn_fraction * full_turn))), 0};
}

Vector3 draw_waypoint(const Rectangle& bounds, ObjectId id, const proto::Route& route) {
  const double first = draw_fraction(route.wander_seed(), id, 0);
  const double second = draw_fraction(route.wander_seed(), id, 1);
  if (route.is_wandering_city()) {
    return {static_cast<std::int32_t>(std::lerp(bounds.min_x, bounds.max_x, first)),
            static_cast<std::int32_t>(std::lerp(bounds.min_y, bounds.max_y, second)), 0};
  }
  return from_proto(route.wander_center()) +
         make_offset(route.wander_radius() * std::sqrt(first), second);
}

// Outside the wander circle, one wall can obstruct every waypoint in it.
void add_detour(const Object& npc, double step_length, proto::Route& route) {
  if (!route.waypoints().empty() || route.is_wandering_city() || route.wander_radius() == 0 ||
      get_distance(npc.pose.position, from_proto(route.wander_center())) <=
          route.wander_radius() + step_length) {
    return;
  }
  const double direction = draw_fraction(route.wander_seed(), npc.id, 2);
  *route.add_waypoints() = to_proto(npc.pose.position + make_offset(detour_length, direction));
}

std::optional<Vector3> get_waypoint(const Terrain& terrain, const Object& npc,
                                    const proto::Route& route) {
  if (!route.waypoints().empty())
    return terrain.clamp_position(npc.pose.instance, from_proto(route.waypoints(0)));
  if (has_wander_area(route))
    return terrain.clamp_position(npc.pose.instance,
                                  draw_waypoint(terrain.get_bounds(), npc.id, route));
  return std::nullopt;
}

// Returns the point at `length` from `origin` toward `target`, or `target` if that is nearer.
Vector3 advance_toward(Vector3 origin, Vector3 target, double length) {
  const double distance = get_distance(origin, target);
  if (distance <= length) return target;
  const auto interpolate_axis = [&](std::int32_t Vector3::*axis) {
    return static_cast<std::int32_t>(std::lerp(origin.*axis, target.*axis, length / distance));
  };
  return {interpolate_axis(&Vector3::x), interpolate_axis(&Vector3::y),
          interpolate_axis(&Vector3::z)};
}

// Returns whether the straight path to the route's second waypoint, if any, is clear.
bool can_cut_corner(const Terrain& terrain, Pose pose, const proto::Route& route) {
  if (route.waypoints_size() < 2) return true;
  if (route.is_navmesh_path())
    return get_distance(pose.position, from_proto(route.waypoints(0))) <= max_navmesh_shortcut;
  const Vector3 target = terrain.clamp_position(pose.instance, from_proto(route.waypoints(1)));
  while (pose.position != target) {
    const Vector3 next = advance_toward(pose.position, target, max_leg_length);
    if (!terrain.is_path_clear(pose, next - pose.position)) return false;
    pose.position = next;
  }
  return true;
}

std::uint16_t get_heading(Vector3 direction) {
  return static_cast<std::uint16_t>(
      std::lround(std::atan2(direction.y, direction.x) * heading_units_per_radian));
}

// Returns whether `velocity` leads to the waypoint at `offset` about as well as a new aim would.
// Once false, it stays false for further steps with that velocity.
bool is_on_course(Vector3 offset, Vector3 velocity, double step_length) {
  const double distance = get_distance({}, offset);
  const double speed = get_distance({}, velocity);
  if (distance < step_length || std::abs(speed - step_length) > max_rounding_error) return false;
  const double x = offset.x;
  const double y = offset.y;
  const double z = offset.z;
  const double miss_distance =
      std::hypot(y * velocity.z - z * velocity.y, z * velocity.x - x * velocity.z,
                 x * velocity.y - y * velocity.x) /
      speed;
  return x * velocity.x + y * velocity.y + z * velocity.z > 0 &&
         miss_distance <= std::max(distance / step_length * max_rounding_error,
                                   std::min(step_length / 4, negligible_miss_distance));
}

// The id spreads the next planning of NPCs that were adopted together over many steps.
std::uint32_t get_max_step_count(const Object& npc, double step_length) {
  return static_cast<std::uint32_t>(std::clamp(
      max_leg_length / step_length, 1.0,
      static_cast<double>(base_leg_step_count + to_number(npc.id) % base_leg_step_count)));
}

// Returns a leg with step_count 0 if the first step is obstructed. It keeps a velocity that is on
// course, so a new owner that plans in the middle of a leg continues that leg exactly.
Leg aim_at(const Terrain& terrain, const Object& npc, const Course& course) {
  const double step_length = course.step_length;
  const Vector3 offset = course.waypoint - npc.pose.position;
  const Vector3 velocity =
      is_on_course(offset, npc.pose.velocity, step_length)
          ? npc.pose.velocity
          : scale_vector(offset, std::min(1.0, step_length / get_distance({}, offset)));
  const auto later_steps = std::views::iota(1U, get_max_step_count(npc, step_length));
  const auto first_off_course = std::ranges::partition_point(later_steps, [&](std::uint32_t step) {
    return is_on_course(offset - scale_vector(velocity, step), velocity, step_length);
  });
  Leg leg{velocity, get_heading(velocity),
          1 + static_cast<std::uint32_t>(first_off_course - later_steps.begin())};
  while (leg.step_count > 0 && !course.is_navmesh_path &&
         !terrain.is_path_clear(npc.pose, scale_vector(leg.velocity, leg.step_count))) {
    leg.step_count /= 2;
  }
  return leg;
}

// Like aim_at, but the ground decides the height. course.waypoint is at the height of `npc`.
Leg follow_ground(const Terrain& terrain, const Object& npc, const Course& course) {
  if (terrain.find_level(npc.pose.instance)->collision == nullptr)
    return {{}, npc.pose.heading, /*step_count=*/1};
  const Vector3 offset = course.waypoint - npc.pose.position;
  // Returns the first step from `first_step` on that `velocity` does not take toward the waypoint.
  const auto find_course_end = [&](Vector3 velocity, std::uint32_t first_step,
                                   std::uint32_t end_step) {
    if (std::abs(get_distance({}, velocity) - course.step_length) > max_rounding_error)
      return first_step;
    velocity.z = 0;
    const auto steps = std::views::iota(first_step, end_step);
    const auto end = std::ranges::partition_point(steps, [&](std::uint32_t step) {
      const Vector3 remainder = offset - scale_vector(velocity, step);
      return get_distance({}, remainder) >= course.step_length &&
             is_on_course(remainder, velocity, get_distance({}, velocity));
    });
    return first_step + static_cast<std::uint32_t>(end - steps.begin());
  };
  const GroundWalker walker(terrain, npc.pose);
  GroundWalker::Slope slope{npc.pose.velocity};
  // A takeover continues every NPC's leg at once, so that takes only a short search.
  const auto max_step_count =
      std::min(get_max_step_count(npc, course.step_length),
               1 + static_cast<std::uint32_t>(max_continuation_length / course.step_length));
  slope.step_count =
      walker.count_steps(slope.velocity, find_course_end(slope.velocity, 0, max_step_count));
  if (slope.step_count == 0) {
    slope = walker.find_slope(offset, course.step_length);
    if (slope.step_count > 1)
      slope.step_count = find_course_end(slope.velocity, 1, slope.step_count);
  }
  const bool is_vertical = slope.velocity.x == 0 && slope.velocity.y == 0;
  return {slope.velocity, is_vertical ? npc.pose.heading : get_heading(slope.velocity),
          slope.step_count};
}

Leg steer_along(const Terrain& terrain, const Object& npc, const Course& course) {
  if (course.weave_degrees == 0 || course.waypoint.z != npc.pose.position.z) {
    return aim_at(terrain, npc, course);
  }
  Leg leg = weave_along(terrain, npc, course);
  if (leg.step_count == 0) leg = aim_at(terrain, npc, course);
  leg.step_count = std::min(leg.step_count, 1U);
  return leg;
}

}  // namespace

void advance_route(proto::Route& route) {
  if (route.waypoints().empty()) {
    route.set_wander_seed(route.wander_seed() + 1);
  } else {
    route.mutable_waypoints()->DeleteSubrange(0, 1);
  }
}

Leg plan_leg(const Terrain& terrain, std::uint32_t tick_hz, const Object& npc,
             proto::Route& route) {
  if (route.speed_mm_per_s() == 0) return {.heading = npc.pose.heading};
  const double step_length = std::max(1.0, get_step_length(route.speed_mm_per_s(), tick_hz));
  const bool follows_ground = has_wander_area(route) && !route.is_navmesh_path() &&
                              terrain.find_level(npc.pose.instance) != nullptr &&
                              !is_bug_planted("wanderer_ignores_ground");
  for (int attempt = 0; attempt < max_waypoint_attempt_count; ++attempt) {
    std::optional<Vector3> waypoint = get_waypoint(terrain, npc, route);
    if (!waypoint) return {.heading = npc.pose.heading, .has_route_changed = attempt > 0};
    if (follows_ground) waypoint->z = npc.pose.position.z;
    // Only the end of a route, or a corner beside a building, is reached by a shorter step, so the
    // speed is constant elsewhere.
    const bool is_last = route.waypoints_size() == 1 && !has_wander_area(route);
    const double distance = get_distance(npc.pose.position, *waypoint);
    if (distance >= step_length || (distance >= 1 && !follows_ground &&
                                    (is_last || !can_cut_corner(terrain, npc.pose, route)))) {
      const Course course{advance_toward(npc.pose.position, *waypoint, max_aim_distance),
                          follows_ground ? 0 : route.weave_degrees(), route.is_navmesh_path(),
                          step_length, route.wander_seed()};
      Leg leg =
          follows_ground ? follow_ground(terrain, npc, course) : steer_along(terrain, npc, course);
      leg.course = course;
      leg.has_route_changed = attempt > 0;
      if (leg.step_count > 0) return leg;
    }
    advance_route(route);
  }
  add_detour(npc, step_length, route);
  return {{}, npc.pose.heading, /*step_count=*/1, /*has_route_changed=*/true};
}

// The deviation from the waypoint's bearing is a random walk that depends only on the saved pose
// and route. Angles are in the units of Pose::heading, which wrap by themselves.
Leg weave_along(const Terrain& terrain, const Object& npc, const Course& course) {
  constexpr auto max_deviation = static_cast<int>(max_weave_degrees * heading_units_per_degree);
  const Vector3 position = npc.pose.position;
  const Vector3 offset = course.waypoint - position;
  if (offset.z != 0 || get_distance({}, offset) < course.step_length) return {};
  const int bearing = estimate_heading(offset);
  const int deviation = std::clamp<int>(static_cast<std::int16_t>(npc.pose.heading - bearing),
                                        -max_deviation, max_deviation);
  const std::uint64_t position_bits =
      static_cast<std::uint64_t>(position.x) << 32U | static_cast<std::uint32_t>(position.y);
  const double fraction = draw_fraction(course.wander_seed, npc.id, position_bits) - 0.5;
  auto turn = static_cast<int>((fraction + std::copysign(0.5, fraction)) * course.weave_degrees *
                               heading_units_per_degree);
  if (std::abs(deviation + turn) > max_deviation) turn = -turn;
  const std::uint16_t heading = round_heading(bearing + deviation + turn);
  const Vector3 velocity = make_heading_vector(heading, course.step_length);
  return {velocity, heading, terrain.is_path_clear(npc.pose, velocity) ? 1U : 0U};
}

}  // namespace nimbara::game
