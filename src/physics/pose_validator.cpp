#include "physics/pose_validator.h"

#include <algorithm>
#include <glm/geometric.hpp>
#include <utility>

#include "core/planted_bugs.h"
#include "level/navmesh.h"
#include "physics/constants.h"

namespace nimbara::physics {
namespace {

// Reports may arrive this much later than their predecessors did.
constexpr double max_jitter_s = 0.25;
// How far an engine's feet may be above and below the ground that carries them.
constexpr std::int32_t support_depth = quanta_per_meter * 3 / 10;
constexpr std::int32_t max_sink_depth = quanta_per_meter / 5;
// How far beside the middle of the straight line a passage may lead.
constexpr std::array detour_widths_m{0.2, -0.2, 0.45, -0.45};

double get_apex_height_m(double speed_mps) { return speed_mps * speed_mps / (2 * gravity_mps2); }

// An earlier launch that is still faster stays in effect.
void allow_launch(ReportState& state, std::int32_t ground_height, double speed_mps) {
  const std::int32_t fall_speed = -to_quanta(speed_mps + gravity_mps2 * max_jitter_s);
  const std::int32_t max_height =
      ground_height + step_height + to_quanta(get_apex_height_m(speed_mps));
  state.max_height =
      state.fall_speed < fall_speed ? std::max(state.max_height, max_height) : max_height;
  state.fall_speed = std::min(state.fall_speed, fall_speed);
}

std::optional<Ground> find_walkable_support(const LocalGeometry& geometry, Vector3 position) {
  const auto ground = geometry.find_support(position, support_depth, support_radius);
  return ground && ground->is_walkable ? ground : std::nullopt;
}

double get_slope_rise(const Ground& ground, Vector3 displacement) {
  return -(ground.normal.x * displacement.x + ground.normal.y * displacement.y) / ground.normal.z;
}

// `rise` is the height that the slope gains over `displacement`.
double get_climb_speed_mps(const ReportLimits& limits, Vector3 displacement, double rise) {
  const double length = get_distance({}, {displacement.x, displacement.y, 0});
  return to_meters(std::min(rise, length)) /
         std::max(to_seconds(limits.step_duration), to_meters(length) / limits.max_speed_mps);
}

// A fast vehicle can touch the ground, or cross a whole ramp, between two reports. This measures
// the ground under its way to `end`. A slope counts if it is longer than a kerb's bevel.
void allow_launch_on_the_way(const LocalGeometry& geometry, const ReportLimits& limits, Vector3 end,
                             ReportState& state) {
  constexpr double min_ramp_length = 0.75 * quanta_per_meter;
  constexpr int window_sample_count = 3;
  constexpr double sample_distance = min_ramp_length / window_sample_count;
  const Vector3 displacement = end - state.position;
  const double length = get_distance({}, {displacement.x, displacement.y, 0});
  if (length < sample_distance || (displacement.z <= 0 && find_walkable_support(geometry, end)))
    return;
  ReportState launched = state;
  const auto add_launch = [&](const Ground& ground, double speed_mps) {
    const std::int32_t max_height = launched.max_height;
    allow_launch(launched, ground.height, speed_mps);
    launched.max_height = std::max(launched.max_height, max_height);
  };
  // A ramp may have begun before the previous report.
  std::vector<std::optional<Ground>> samples;
  Vector3 first_position;
  for (int index = static_cast<int>((length + min_ramp_length) / sample_distance); index >= 0;
       --index) {
    const double fraction = 1 - sample_distance * index / length;
    const Vector3 position = state.position + to_displacement(to_vector(displacement) * fraction);
    if (samples.empty()) first_position = position;
    std::optional<Ground>& top = samples.emplace_back(geometry.find_ground(position, step_height));
    if (top && !top->is_walkable) top.reset();
    if (!top || fraction < 0) continue;
    if (position.z - top->height <= support_depth) add_launch(*top, jump_speed_mps);
    if (samples.size() <= window_sample_count) continue;
    const std::optional<Ground>& foot = samples[samples.size() - 1 - window_sample_count];
    if (!foot) continue;
    const double speed_mps = get_climb_speed_mps(
        limits, displacement,
        std::min({get_slope_rise(*foot, displacement), get_slope_rise(*top, displacement),
                  (top->height - foot->height) * length / min_ramp_length}));
    if (speed_mps > jump_speed_mps) add_launch(*top, speed_mps);
  }
  // A face may be inside a wall, around which a detour leads.
  const Vector3 center{0, 0, core_capsule.upper_height};
  if (launched != state && !geometry.cast_ray(first_position + center, end + center))
    state = launched;
}

// Returns whether the body's capsule touches something that it would approach by sinking.
bool is_resting_on_edge(const LocalGeometry& geometry, Vector3 position) {
  constexpr std::int32_t probe_depth = body_radius / 2;
  const auto measure_clearance = [&](std::int32_t depth) {
    const auto separation = geometry.find_overlap(body_capsule, position - Vector3{0, 0, depth});
    return separation ? glm::length(*separation) : body_capsule.radius;
  };
  return measure_clearance(probe_depth) + min_contact_normal_z * probe_depth < measure_clearance(0);
}

// Returns whether a surface is between the sink depth and `height` above `position`.
bool crosses_axis(const LocalGeometry& geometry, Vector3 position, std::int32_t height) {
  return geometry
      .cast_ray(position + Vector3{0, 0, height}, position + Vector3{0, 0, max_sink_depth})
      .has_value();
}

// The straight line between two reports may cut the edge of a ledge, or a corner that the body has
// slid around.
bool has_free_passage(const LocalGeometry& geometry, Vector3 start, Vector3 end) {
  const Vector3 corner =
      end.z > start.z ? Vector3{start.x, start.y, end.z} : Vector3{end.x, end.y, start.z};
  const auto is_detour_free = [&](Vector3 point) {
    return is_segment_free(geometry, start, point) && is_segment_free(geometry, point, end);
  };
  if (is_segment_free(geometry, start, end) || is_detour_free(corner)) return true;
  const glm::dvec3 side{start.y - end.y, end.x - start.x, 0};
  const double length = glm::length(side);
  return std::ranges::any_of(detour_widths_m, [&](double width_m) {
    const double width = width_m * quanta_per_meter;
    return length > 2.5 * std::abs(width) &&
           is_detour_free(level::interpolate_position(start, end, 0.5) +
                          to_displacement(side * (width / length)));
  });
}

Violation check_passage(const LocalGeometry& geometry, Vector3 start, std::int32_t max_height,
                        Vector3 end) {
  if (end.z > max_height && !is_bug_planted("report_ignores_height")) return Violation::too_high;
  return has_free_passage(geometry, start, end) ? Violation::none : Violation::obstructed;
}

// Within one step a fast vehicle can round a pillar. Pays for the longer way and returns true if
// one corner suffices to reach `end`.
bool try_wide_detour(const LocalGeometry& geometry, Vector3 end, ReportState& state) {
  const Vector3 start = state.position;
  const auto measure_length = [](Vector3 first, Vector3 second) {
    return get_distance(first, {second.x, second.y, first.z});
  };
  const double length = measure_length(start, end);
  const glm::dvec3 side{start.y - end.y, end.x - start.x, 0};
  for (const double width_m : {0.35, -0.35, 0.7, -0.7, 1.1, -1.1}) {
    const double width = width_m * quanta_per_meter;
    if (length < std::abs(width)) break;
    for (const double fraction : {0.5, 0.2, 0.8}) {
      const Vector3 corner = level::interpolate_position(start, end, fraction) +
                             to_displacement(side * (width / length));
      const double detour_length = measure_length(start, corner) + measure_length(corner, end);
      if (detour_length > state.distance_allowance || !is_segment_free(geometry, start, corner) ||
          !is_segment_free(geometry, corner, end))
        continue;
      state.distance_allowance -= static_cast<std::int32_t>(detour_length - length);
      return true;
    }
  }
  return false;
}

// After late reports, the straight line may cut a crest, or stairs may exceed the height limit.
// Sets that limit and returns true if a walk along the ground reaches `position`.
bool try_walk(const LocalGeometry& geometry, Vector3 position, ReportState& state) {
  const auto start_ground = find_walkable_support(geometry, state.position);
  if (!start_ground) return false;
  ReportState walked = state;
  walked.position = walk_body(geometry, {state.position.x, state.position.y, start_ground->height},
                              position - state.position);
  const auto ground = find_walkable_support(geometry, walked.position);
  if (!ground || geometry.find_overlap(core_capsule, walked.position) ||
      get_distance(walked.position, {position.x, position.y, walked.position.z}) > 2 * body_radius)
    return false;
  allow_launch(walked, ground->height, jump_speed_mps);
  if (check_passage(geometry, walked.position, walked.max_height, position) != Violation::none)
    return false;
  state = walked;
  return true;
}

}  // namespace

std::int32_t ReportLimits::get_max_allowance() const {
  return to_quanta(max_speed_mps * (to_seconds(step_duration) + max_jitter_s));
}

// The samples are closer than the core's diameter, so no triangle fits between two.
bool is_segment_free(const LocalGeometry& geometry, Vector3 start, Vector3 end) {
  const double sample_count = std::ceil(get_distance(start, end) / core_capsule.radius);
  Vector3 previous_sample = start;
  for (int index = 1; index <= sample_count; ++index) {
    const Vector3 sample = level::interpolate_position(start, end, index / sample_count);
    if (!geometry.can_move_core(std::exchange(previous_sample, sample), sample)) return false;
  }
  return true;
}

bool can_reach_position(const LocalGeometry& geometry, Vector3 start, Vector3 end) {
  if (has_free_passage(geometry, start, end)) return true;
  // It heads for `end` again after each step, so it slides through a doorway.
  constexpr double step_length = 0.25 * quanta_per_meter;
  Vector3 position = start;
  const auto max_step_count =
      static_cast<int>(std::ceil(2 * get_distance(start, end) / step_length));
  for (int count = 0; count < max_step_count; ++count) {
    const glm::dvec3 offset{end.x - position.x, end.y - position.y, 0};
    const double distance = glm::length(offset);
    if (distance <= 2 * body_radius) return has_free_passage(geometry, position, end);
    const Vector3 next =
        walk_body(geometry, position, to_displacement(offset * (step_length / distance)));
    if (next == position || !is_segment_free(geometry, position, next)) break;
    position = next;
  }
  return false;
}

bool can_jump_across(const LocalGeometry& geometry, Vector3 start, Vector3 end) {
  // It lifts the core as high as a jump and a step lift the feet, unless they are in the air
  // already.
  const auto lift_position = [&](Vector3 position) {
    return position +
           Vector3{0, 0, find_walkable_support(geometry, position) ? to_quanta(0.85) : 0};
  };
  const Vector3 first = lift_position(start);
  const Vector3 second = lift_position(end);
  return is_segment_free(geometry, start, first) && is_segment_free(geometry, first, second) &&
         is_segment_free(geometry, second, end);
}

bool can_gain_height(const LocalGeometry& geometry, Vector3 start, Vector3 end, double speed_mps) {
  constexpr double sample_distance_m = 0.25;
  constexpr std::int32_t max_ground_depth = 64 * quanta_per_meter;
  struct Apex {
    std::int32_t height = 0;
    double max_distance_m = 0;  // From `start`. A slower body has its apex earlier.
  };
  const double length_m = to_meters(get_distance(start, {end.x, end.y, start.z}));
  const int sample_count = static_cast<int>(length_m / sample_distance_m) + 1;
  std::vector<Apex> apexes{{start.z, 0}};
  const auto add_jump = [&](std::int32_t launch_height, double distance_m) {
    const std::int32_t height = launch_height + to_quanta(get_apex_height_m(jump_speed_mps));
    std::erase_if(apexes, [&](const Apex& apex) { return apex.height <= height; });
    apexes.push_back({height, distance_m + speed_mps * jump_speed_mps / gravity_mps2});
  };
  const auto get_max_height = [&](double distance_m) {
    double height = geometry.get_floor_height();
    for (const Apex& apex : apexes) {
      const double fall_time_s =
          std::max(0.0, distance_m - apex.max_distance_m) / std::max(speed_mps, 0.001);
      height = std::max(
          height, apex.height - quanta_per_meter * gravity_mps2 * fall_time_s * fall_time_s / 2);
    }
    return static_cast<std::int32_t>(height);
  };
  if (find_walkable_support(geometry, start) || geometry.is_wedged(start)) add_jump(start.z, 0);
  std::int32_t ground_height = start.z;
  for (int index = 0; index < sample_count; ++index) {
    const double fraction = static_cast<double>(index) / sample_count;
    const Vector3 position = level::interpolate_position(start, end, fraction);
    const std::int32_t max_height = get_max_height(fraction * length_m);
    std::optional<Ground> ground =
        geometry.find_ground({position.x, position.y, max_height}, max_ground_depth);
    // That ray misses a seam or an edge that carries a body.
    if (!ground || !ground->is_walkable || ground->height < ground_height - step_height) {
      const std::optional<Ground> support =
          geometry.find_support({position.x, position.y, std::min(ground_height, max_height)},
                                step_height, support_radius);
      if (support && support->is_walkable) ground = support;
    }
    if (!ground || !ground->is_walkable) continue;
    ground_height = ground->height;
    add_jump(ground_height, fraction * length_m);
  }
  return end.z <= get_max_height(length_m) + step_height;
}

ReportState make_report_state(const LocalGeometry& geometry, const ReportLimits& limits,
                              const Body& body) {
  const double apex_height_m = get_apex_height_m(to_meters(std::max(body.vertical_speed, 0)));
  ReportState state{body.position, limits.get_max_allowance(),
                    body.position.z + to_quanta(apex_height_m), -body.vertical_speed};
  // A client learns only later that the server has placed it in the air.
  if (body.vertical_speed == 0) state.fall_speed = -to_quanta(2 * gravity_mps2 * max_jitter_s);
  if (const auto ground = find_walkable_support(geometry, body.position))
    allow_launch(state, ground->height, jump_speed_mps);
  else if (body.vertical_speed == 0 && geometry.is_wedged(body.position))
    allow_launch(state, body.position.z, jump_speed_mps);
  return state;
}

Violation validate_report(const LocalGeometry& geometry, const ReportLimits& limits,
                          Vector3 position, ReportState& state, bool is_vehicle) {
  const Vector3 offset = position - state.position;
  const double distance =
      get_distance({}, {offset.x, offset.y, limits.can_fly ? std::max(offset.z, 0) : 0});
  if (position.z < geometry.get_floor_height()) return Violation::obstructed;
  if (distance > state.distance_allowance ||
      -offset.z > ReportLimits{max_fall_speed_mps, limits.step_duration}.get_max_allowance()) {
    return Violation::too_fast;
  }
  // A core that is leaving one surface is not tested against the others, so its axis is.
  if (crosses_axis(geometry, position, step_height) ||
      (crosses_axis(geometry, position, core_capsule.upper_height) &&
       !crosses_axis(geometry, state.position, core_capsule.upper_height)))
    return Violation::obstructed;
  ReportState launched = state;
  if (is_vehicle && !limits.can_fly) allow_launch_on_the_way(geometry, limits, position, launched);
  const Violation violation = check_passage(
      geometry, state.position, limits.can_fly ? position.z : launched.max_height, position);
  const bool can_take_detour = violation == Violation::obstructed && is_vehicle;
  if (violation != Violation::none && !try_walk(geometry, position, launched) &&
      !(can_take_detour && try_wide_detour(geometry, position, launched)))
    return violation;
  state = launched;
  state.position = position;
  state.distance_allowance -= static_cast<std::int32_t>(distance);
  return Violation::none;
}

void advance_report_state(const LocalGeometry& geometry, const ReportLimits& limits,
                          Vector3 vehicle_displacement, ReportState& state) {
  const double duration_s = to_seconds(limits.step_duration);
  // The additional quanta cover the rounding of reported positions.
  state.distance_allowance =
      std::min(state.distance_allowance + to_quanta(limits.max_speed_mps * duration_s) + 2,
               limits.get_max_allowance());
  if (limits.can_fly) {
    state.max_height = state.position.z;
    state.fall_speed = 0;
    return;
  }
  const std::int32_t fall_speed = state.fall_speed;
  state.fall_speed =
      std::min(fall_speed + to_quanta(gravity_mps2 * duration_s), to_quanta(max_fall_speed_mps));
  const auto ground = geometry.find_support(state.position, support_depth, support_radius);
  if (ground && ground->is_walkable) {
    // Both the reports and the slope must show the climb.
    const double rise =
        std::min(get_slope_rise(*ground, vehicle_displacement), 1.0 * vehicle_displacement.z);
    return allow_launch(
        state, ground->height,
        std::max(jump_speed_mps, get_climb_speed_mps(limits, vehicle_displacement, rise)));
  }
  if ((ground && ground->normal.z > min_contact_normal_z) ||
      is_resting_on_edge(geometry, state.position)) {
    if (geometry.is_wedged(state.position))
      return allow_launch(state, state.position.z, jump_speed_mps);
    // Such a contact may slow a fall, but is no base for a jump.
    state.fall_speed = std::min(state.fall_speed, -to_quanta(gravity_mps2 * max_jitter_s));
    return;
  }
  state.max_height -= static_cast<std::int32_t>(std::max(fall_speed, 0) * duration_s);
  // The limit lands as a body would, so a late report of the landing is still valid.
  if (const std::int32_t depth = state.position.z - state.max_height; depth > -support_depth) {
    if (const auto landing = geometry.find_ground(state.position, depth + support_depth))
      state.max_height = std::max(state.max_height, landing->height + support_depth);
  }
}

}  // namespace nimbara::physics
