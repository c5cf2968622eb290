// Moves a walking body over a level: ground, slopes, stairs, jumps and gravity.
//
// The body is a capsule with the navmesh agent's radius and height, whose bottom is one step above
// the feet. A ray carries it over whatever is lower.
#pragma once

#include "core/time.h"
#include "physics/local_geometry.h"

namespace nimbara::physics {

// Everything that decides a body's next step.
struct Body {
  Vector3 position;                 // The position of the feet.
  std::int32_t vertical_speed = 0;  // In quanta per second; 0 on the ground.
  bool operator==(const Body&) const = default;
};

struct MoveCommand {
  Vector3 displacement;  // The displacement of one step. Its z is ignored.
  bool is_jump = false;  // Ignored in the air.
};

// The body slides along walls and down steep slopes. One that starts inside a surface can leave it.
// The cost is linear in the distance, so the caller limits the displacement and the duration.
[[nodiscard]] Body step_body(const LocalGeometry& geometry, Body body, const MoveCommand& command,
                             Duration step_duration);

// Returns where a body without gravity ends. It slides along walls too.
[[nodiscard]] Vector3 fly_body(const LocalGeometry& geometry, Vector3 position,
                               Vector3 displacement);

// Returns where a body that stands on the ground ends, before any fall. displacement.z is ignored.
[[nodiscard]] Vector3 walk_body(const LocalGeometry& geometry, Vector3 position,
                                Vector3 displacement);

}  // namespace nimbara::physics
