// Decides whether a walking body can have reached a position that a game's own physics reports.
//
// It simulates nothing, since no two physics engines agree. It tracks limits that every honest
// engine keeps: a distance per time, a free passage, and a height that sinks in the air.
#pragma once

#include "core/time.h"
#include "level/collision_mesh.h"

namespace nimbara::physics {

enum class Violation : std::uint8_t { none, too_fast, obstructed, too_high };

// Everything that decides the next verdict. Lengths are in quanta.
struct ReportState {
  Vector3 position;                     // The latest accepted one.
  std::int32_t distance_allowance = 0;  // The unused horizontal distance, which absorbs jitter.
  std::int32_t max_height = 0;
  // The speed at which max_height sinks, per second. It is negative until a jump has passed its
  // apex.
  std::int32_t fall_speed = 0;
  bool operator==(const ReportState&) const = default;
};

// Returns the state of a body that stands at `position`, as after a login or a teleport.
[[nodiscard]] ReportState make_report_state(Vector3 position);

// Call it once for each step, whether or not a report has arrived. If max_height sinks below the
// position, the body hovers, and the caller must move it by step_body.
void advance_report_state(const level::CollisionMesh& mesh, double max_speed_mps,
                          Duration step_duration, ReportState& state);

// Adopts `position` unless it is a violation, which leaves `state` unchanged. Call it at most once
// for each step.
[[nodiscard]] Violation validate_report(const level::CollisionMesh& mesh, Vector3 position,
                                        ReportState& state);

}  // namespace nimbara::physics
