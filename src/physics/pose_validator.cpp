#include "physics/pose_validator.h"

#include <algorithm>
#include <glm/geometric.hpp>

#include "level/navmesh.h"
#include "physics/constants.h"
#include "physics/local_geometry.h"

namespace nimbara::physics {
namespace {

// Reports may arrive this much later than their predecessors did.
constexpr double max_jitter_s = 0.25;
constexpr double max_jump_height_m =
    jump_speed_mps * jump_speed_mps / (2 * gravity_mps2) + level::agent_step_height_m;
// It fits inside any engine's capsule, also a crouching one, but through no gap below 20 cm.
constexpr Capsule core_capsule{quanta_per_meter * 6 / 10, quanta_per_meter, 0.1 * quanta_per_meter};
// An engine's capsule can rest on an edge that is beside its axis, or a stair above the next.
constexpr std::int32_t support_radius = quanta_per_meter / 4;
constexpr std::int32_t support_depth = quanta_per_meter * 3 / 10;

void allow_jump(ReportState& state, std::int32_t ground_height) {
  state.max_height = ground_height + to_quanta(max_jump_height_m);
  state.fall_speed = -to_quanta(jump_speed_mps + gravity_mps2 * max_jitter_s);
}

// Returns whether the body's capsule touches something that it would approach by sinking.
bool is_resting_on_edge(const LocalGeometry& geometry, Vector3 position) {
  const auto measure_clearance = [&](std::int32_t depth) {
    const auto separation = geometry.find_overlap(body_capsule, position - Vector3{0, 0, depth});
    return separation ? glm::length(*separation) : body_capsule.radius;
  };
  return measure_clearance(body_radius / 2) + 1 < measure_clearance(0);
}

// The samples are closer than the core's diameter, so no triangle fits between two.
bool is_segment_free(const LocalGeometry& geometry, Vector3 start, Vector3 end) {
  const double sample_count = std::ceil(get_distance(start, end) / core_capsule.radius);
  for (int index = 1; index <= sample_count; ++index) {
    const Vector3 sample = level::interpolate_position(start, end, index / sample_count);
    if (geometry.find_overlap(core_capsule, sample)) return false;
  }
  return true;
}

// The straight line between two reports may cut the edge of a ledge.
bool has_free_passage(const LocalGeometry& geometry, Vector3 start, Vector3 end) {
  const Vector3 corner =
      end.z > start.z ? Vector3{start.x, start.y, end.z} : Vector3{end.x, end.y, start.z};
  return is_segment_free(geometry, start, end) ||
         (is_segment_free(geometry, start, corner) && is_segment_free(geometry, corner, end));
}

}  // namespace

ReportState make_report_state(Vector3 position) {
  ReportState state{position};
  allow_jump(state, position.z);
  return state;
}

void advance_report_state(const level::CollisionMesh& mesh, double max_speed_mps,
                          Duration step_duration, ReportState& state) {
  const double duration_s = to_seconds(step_duration);
  // The additional quanta cover the rounding of reported positions.
  state.distance_allowance =
      std::min(state.distance_allowance + to_quanta(max_speed_mps * duration_s) + 2,
               to_quanta(max_speed_mps * (duration_s + max_jitter_s)));
  const LocalGeometry geometry(mesh);
  const auto ground = geometry.find_support(state.position, support_depth, support_radius);
  if (ground && ground->is_walkable) return allow_jump(state, ground->height);
  if (ground || is_resting_on_edge(geometry, state.position)) {
    // Such a contact may slow a fall, but is no base for a jump.
    state.fall_speed = std::min(state.fall_speed, -to_quanta(gravity_mps2 * max_jitter_s));
    return;
  }
  state.max_height -= static_cast<std::int32_t>(std::max(state.fall_speed, 0) * duration_s);
  // The limit lands as a body would, so a late report of the landing is still valid.
  if (const std::int32_t depth = state.position.z - state.max_height; depth > -support_depth) {
    if (const auto landing = geometry.find_ground(state.position, depth + support_depth))
      state.max_height = std::max(state.max_height, landing->height + support_depth);
  }
  state.fall_speed = std::min(state.fall_speed + to_quanta(gravity_mps2 * duration_s),
                              to_quanta(max_fall_speed_mps));
}

Violation validate_report(const level::CollisionMesh& mesh, Vector3 position, ReportState& state) {
  const double distance = get_distance(state.position, {position.x, position.y, state.position.z});
  if (position.z < 0) return Violation::obstructed;
  if (distance > state.distance_allowance ||
      state.position.z - position.z > to_quanta(max_fall_speed_mps * max_jitter_s)) {
    return Violation::too_fast;
  }
  if (position.z > state.max_height) return Violation::too_high;
  if (!has_free_passage(LocalGeometry(mesh), state.position, position))
    return Violation::obstructed;
  state.position = position;
  state.distance_allowance -= static_cast<std::int32_t>(distance);
  return Violation::none;
}

}  // namespace nimbara::physics
