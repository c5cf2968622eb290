// The steps of an NPC that follows the ground of a level in a straight line, without a navmesh.
#pragma once

#include <optional>

#include "game/space/terrain.h"

namespace nimbara::game {

// Every result is exact and depends only on the position, so a count that was made earlier in a
// leg never exceeds what a new owner would decide step by step.
class GroundWalker {
 public:
  // Requires that the instance of `pose` has a loaded level.
  GroundWalker(const Terrain& terrain, const Pose& pose);

  // Returns how many of the next `max_step_count` steps of `velocity` stay near the ground and
  // pass no wall. It may return fewer, but 0 only if the first step does not.
  [[nodiscard]] std::uint32_t count_steps(Vector3 velocity, std::uint32_t max_step_count) const;

  struct Slope {
    Vector3 velocity;
    std::uint32_t step_count = 0;  // 0 at a wall, a ledge or a slope above 45 degrees.
  };
  // Chooses the velocity of length `step_length` toward the horizontal `offset`. count_steps
  // accepts each step but the first. A body above the ground first descends vertically.
  [[nodiscard]] Slope find_slope(Vector3 offset, double step_length) const;

 private:
  // Returns the highest walkable ground within `tolerance` of `position`.
  [[nodiscard]] std::optional<std::int32_t> find_ground_height(Vector3 position,
                                                               std::int32_t tolerance) const;
  [[nodiscard]] std::uint32_t count_section_steps(Vector3 start, Vector3 velocity,
                                                  std::uint32_t step_count) const;

  const Terrain& terrain_;
  const level::CollisionMesh& mesh_;
  Pose pose_;
  std::int32_t floor_height_;
};

}  // namespace nimbara::game
