// Decides whether a body can have reached a position that a game's own physics reports.
//
// It simulates nothing, since no two physics engines agree. It tracks limits that every honest
// engine keeps: a distance per time, a free passage, and a height that sinks in the air.
#pragma once

#include "core/time.h"
#include "physics/capsule_controller.h"

namespace nimbara::physics {

enum class Violation : std::uint8_t { none, too_fast, obstructed, too_high };

struct ReportLimits {
  double max_speed_mps = 0;  // Horizontal. With can_fly it includes the climb.
  Duration step_duration{};
  bool can_fly = false;

  // Returns the distance of one step and of the tolerated jitter, in quanta.
  [[nodiscard]] std::int32_t get_max_allowance() const;
};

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

// Returns whether core_capsule can move straight between two positions of the feet.
[[nodiscard]] bool is_segment_free(const LocalGeometry& geometry, Vector3 start, Vector3 end);
// Like is_segment_free, but the body may also follow the ground, or pass beside a narrow obstacle.
[[nodiscard]] bool can_reach_position(const LocalGeometry& geometry, Vector3 start, Vector3 end);
[[nodiscard]] bool can_jump_across(const LocalGeometry& geometry, Vector3 start, Vector3 end);
// Returns whether the ground under the straight way lets a body arrive at the height of `end`, by
// walking and jumping at up to `speed_mps`. It tests no obstacle.
[[nodiscard]] bool can_gain_height(const LocalGeometry& geometry, Vector3 start, Vector3 end,
                                   double speed_mps);

// Returns the state of a body that the server has placed or moved so far.
[[nodiscard]] ReportState make_report_state(const LocalGeometry& geometry,
                                            const ReportLimits& limits, const Body& body);

// Adopts `position` unless it is a violation, which leaves `state` unchanged. Call it at most once
// for each step. A vehicle may have jumped off a ramp on its way there.
[[nodiscard]] Violation validate_report(const LocalGeometry& geometry, const ReportLimits& limits,
                                        Vector3 position, ReportState& state,
                                        bool is_vehicle = false);

// Call it at the end of each step, whether or not a report has arrived. `vehicle_displacement` is
// that of the step if the body can jump off a ramp, and otherwise 0. If max_height sinks below the
// position, the body hovers, and the caller must move it by step_body.
void advance_report_state(const LocalGeometry& geometry, const ReportLimits& limits,
                          Vector3 vehicle_displacement, ReportState& state);

}  // namespace nimbara::physics
