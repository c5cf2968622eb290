// The queries of one move.
#pragma once

#include <glm/vec3.hpp>
#include <span>

#include "level/collision_mesh.h"
#include "physics/constants.h"

namespace nimbara::physics {

struct Ground {
  std::int32_t height = 0;
  glm::dvec3 normal{};
  // It is at most agent_max_slope_degrees steep, or is the bevel of a step.
  bool is_walkable = false;
};

class LocalGeometry {
 public:
  // The plane z = floor_height and `obstacles` are solid too. It copies neither set of triangles.
  explicit LocalGeometry(const level::CollisionMesh& mesh, std::int32_t floor_height = 0,
                         std::span<const level::Triangle> obstacles = {},
                         std::size_t max_test_count = SIZE_MAX)
      : mesh_(mesh),
        floor_height_(floor_height),
        obstacles_(obstacles),
        max_test_count_(max_test_count) {}

  // The cost of all queries so far, as in CollisionMesh::search_triangles.
  [[nodiscard]] std::size_t get_test_count() const { return box_test_count_ / box_count_per_test; }
  // If it is true, queries have ignored the level, so every result must be discarded.
  [[nodiscard]] bool has_exceeded_test_count() const { return get_test_count() > max_test_count_; }

  [[nodiscard]] std::int32_t get_floor_height() const { return floor_height_; }
  [[nodiscard]] std::optional<level::RayHit> cast_ray(Vector3 start, Vector3 end) const;
  // Returns the highest surface from a step above `feet` to `max_depth` below them.
  [[nodiscard]] std::optional<Ground> find_ground(Vector3 feet, std::int32_t max_depth) const;
  // Like find_ground, but also tries eight points at `radius`, and prefers a walkable surface.
  [[nodiscard]] std::optional<Ground> find_support(Vector3 feet, std::int32_t max_depth,
                                                   std::int32_t radius) const;
  // Returns whether steep surfaces hold a body as a V-shaped ditch does: it can slide down in no
  // direction. That is a base for a jump.
  [[nodiscard]] bool is_wedged(Vector3 feet) const;
  // Returns true only if every surface near a body on its way is the walkable ground at its feet.
  // Most steps are like that, and then need no other test.
  [[nodiscard]] bool is_open_ground(Vector3 start, Vector3 end) const;
  // Returns the shortest vector from a triangle to the capsule's axis, if it is below the radius.
  [[nodiscard]] std::optional<glm::dvec3> find_overlap(const Capsule& capsule, Vector3 feet) const;
  // Returns whether core_capsule may move between two positions that are at most its diameter
  // apart. One that a teleport or a door has put into a surface may only move away from that.
  [[nodiscard]] bool can_move_core(Vector3 start, Vector3 end) const;

 private:
  static constexpr std::size_t box_count_per_test = 16;

  [[nodiscard]] std::optional<Ground> probe_ground(Vector3 feet, std::int32_t max_depth) const;
  // Returns whether nothing is between `feet` and a point beside them, just above the step height.
  [[nodiscard]] bool is_reachable(Vector3 feet, Vector3 offset) const;
  // Like CollisionMesh::search_triangles, with the obstacles.
  template <typename Estimator, typename Visitor>
  void search_triangles(const double& limit, const Estimator& estimate, const Visitor& visit) const;

  const level::CollisionMesh& mesh_;
  std::int32_t floor_height_;
  std::span<const level::Triangle> obstacles_;
  std::size_t max_test_count_;
  mutable std::size_t box_test_count_ = 0;  // A triangle counts as several boxes.
};

[[nodiscard]] inline glm::dvec3 to_vector(Vector3 offset) { return {offset.x, offset.y, offset.z}; }
// Rounds to quanta.
[[nodiscard]] Vector3 to_displacement(const glm::dvec3& vector);

}  // namespace nimbara::physics
