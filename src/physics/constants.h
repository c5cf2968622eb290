// The shape and the vertical motion of a walking body.
#pragma once

#include "level/navmesh.h"

namespace nimbara::physics {

// An upright capsule. Its heights are those of the spheres' centers above the feet, in quanta.
struct Capsule {
  std::int32_t lower_height = 0;
  std::int32_t upper_height = 0;
  double radius = 0;
};

inline constexpr auto step_height =
    static_cast<std::int32_t>(level::agent_step_height_m * quanta_per_meter);
inline constexpr auto body_radius =
    static_cast<std::int32_t>(level::agent_radius_m * quanta_per_meter);
inline constexpr auto body_height =
    static_cast<std::int32_t>(level::agent_height_m * quanta_per_meter);
inline constexpr Capsule body_capsule{step_height + body_radius, body_height - body_radius,
                                      body_radius};
// No move and no report takes it into a surface. It fits inside any engine's capsule, also a
// crouching one, but through no gap below 20 cm.
inline constexpr Capsule core_capsule{quanta_per_meter * 6 / 10, quanta_per_meter,
                                      0.1 * quanta_per_meter};
// Ground within this distance of its axis carries a body: across a crack, or beyond an edge.
inline constexpr std::int32_t support_radius = body_radius;
// A surface whose normal has a lower z is a wall, which slows no fall.
inline constexpr double min_contact_normal_z = 0.15;

inline constexpr double gravity_mps2 = 9.81;
inline constexpr double jump_speed_mps = 4.5;  // The apex is 1.03 m high.
inline constexpr double max_fall_speed_mps = 50;

}  // namespace nimbara::physics
