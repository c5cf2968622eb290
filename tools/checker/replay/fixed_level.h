// A level that every definition so far has had, so that no node can have used another one.
#pragma once

#include <memory>

#include "level/collision_mesh.h"

namespace nimbara::bench {

struct FixedLevel {
  using Ray = std::pair<Vector3, Vector3>;

  // It may also return true for a box that is just beside a triangle, in that triangle's plane.
  [[nodiscard]] bool touches_box(const level::Bounds& box) const;
  // Returns the corners of a box around a body's core, relative to its feet.
  [[nodiscard]] static std::array<Vector3, 8> list_core_corners();
  // Returns whether that box touches the level on its straight way between two positions.
  [[nodiscard]] bool touches_core(Vector3 start, Vector3 end) const;
  // The rule of "Line of sight" in docs/guides/levels.md. Both arguments are positions of feet.
  [[nodiscard]] bool obstructs_sight(Vector3 actor, Vector3 target) const;
  // One of them must be clear of the level, the buildings and the closed doors.
  [[nodiscard]] std::array<Ray, 2> list_sight_rays(Vector3 actor, Vector3 target) const;

  std::shared_ptr<const level::CollisionMesh> mesh;
  std::int32_t floor_height = 0;
};

}  // namespace nimbara::bench
