// NPC steering along a proto::Route.
#pragma once

#include "game/space/terrain.h"
#include "protocol/game.pb.h"

namespace nimbara::game {

inline constexpr std::uint32_t max_weave_degrees = 30;

// What the steps toward one waypoint need of a route.
struct Course {
  Vector3 waypoint;
  std::uint32_t weave_degrees = 0;
  bool is_navmesh_path = false;
  double step_length = 0;
  std::uint64_t wander_seed = 0;
};

// A run of steps with one velocity, each of which is on a navmesh path or on a clear one.
struct Leg {
  Vector3 velocity;
  std::uint16_t heading = 0;
  std::uint32_t step_count = 0;    // 0 if the route has ended.
  bool has_route_changed = false;  // The caller must save the route.
  Course course;
};

// Drops the current waypoint: the first listed one, or else the one that wander_seed determines.
void advance_route(proto::Route& route);

// Plans the next leg of `npc`, and advances `route` past each reached or obstructed waypoint.
// After any step of a leg with a velocity, a new plan has the same velocity and heading.
[[nodiscard]] Leg plan_leg(const Terrain& terrain, std::uint32_t tick_hz, const Object& npc,
                           proto::Route& route);

// `course` is that of an earlier leg of the unchanged route, and has weave_degrees. Returns the
// step that plan_leg would, or step_count 0 if only plan_leg can decide it.
[[nodiscard]] Leg weave_along(const Terrain& terrain, const Object& npc, const Course& course);

}  // namespace nimbara::game
