// Ray and box queries on the collision triangles of a level.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <tuple>

#include "level/geometry.h"

class btQuantizedBvh;  // NOLINT(readability-identifier-naming)

namespace nimbara::level {

struct RayHit {
  double fraction = 0;  // A fraction of the segment, from 0 to 1.
  Vector3 position;
  std::array<double, 3> normal{};  // Has length 1, and faces the start of the segment.

  // The normal breaks the tie on an edge, so the order of the triangles does not matter.
  [[nodiscard]] bool precedes(const RayHit& other) const {
    return std::tie(fraction, normal) < std::tie(other.fraction, other.normal);
  }
};

// Returns where the segment meets either side of `triangle`, edges and endpoints included. The
// decision uses exact integers, so no segment passes between adjacent triangles. A segment in the
// triangle's plane does not hit it.
[[nodiscard]] std::optional<RayHit> intersect_triangle(const Triangle& triangle, Vector3 start,
                                                       Vector3 end);

// Returns the point at `fraction` of the segment, rounded to quanta.
[[nodiscard]] Vector3 interpolate_position(Vector3 start, Vector3 end, double fraction);

// Immutable, so any thread may query it. Bullet's bounding volume hierarchy only selects the
// candidate triangles; no result depends on it or on the processor type.
class CollisionMesh {
 public:
  // Requires at most max_triangle_count triangles.
  explicit CollisionMesh(std::vector<Triangle> triangles);
  ~CollisionMesh();

  // Visits at least the triangles whose bounding box overlaps `box`, in no specified order.
  void visit_triangles(const Bounds& box, const std::function<void(const Triangle&)>& visit) const;

  // Returns the hit that is nearest to `start`. Adds the number of hierarchy searches and triangle
  // tests to `*test_count`, unless that is null.
  [[nodiscard]] std::optional<RayHit> cast_ray(Vector3 start, Vector3 end,
                                               std::size_t* test_count = nullptr) const;

 private:
  std::vector<Triangle> triangles_;
  Bounds bounds_;
  std::unique_ptr<btQuantizedBvh> hierarchy_;  // Null without triangles.
};

}  // namespace nimbara::level
