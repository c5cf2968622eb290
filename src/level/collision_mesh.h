// Ray and box queries on the collision triangles of a level.
#pragma once

#include <functional>
#include <optional>
#include <tuple>

#include "level/geometry.h"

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

// Tests one segment against many boxes.
class SegmentClipper {
 public:
  SegmentClipper(Vector3 start, Vector3 end);

  // Returns a fraction below that of every point of the segment in `box`, or infinity if it passes
  // the box by over a quantum.
  [[nodiscard]] double find_entry(const Bounds& box) const;

 private:
  std::array<double, 3> start_;
  std::array<double, 3> inverse_offset_;  // Infinite along an axis that the segment doesn't follow.
};

// Immutable, so any thread may query it. Its bounding volume hierarchy only selects the candidate
// triangles; no result depends on the processor type.
class CollisionMesh {
 public:
  // Requires at most max_triangle_count triangles.
  explicit CollisionMesh(std::vector<Triangle> triangles);

  // Calls visit(triangle) for at least the triangles whose boxes have an `estimate(box)` below
  // `limit`, roughly in that order. No box may have a lower estimate than one that contains it.
  // `visit` may lower `limit`. Returns the cost, in units of about 0.3 µs.
  template <typename Estimator, typename Visitor>
  std::size_t search_triangles(const double& limit, const Estimator& estimate,
                               const Visitor& visit) const {
    std::size_t box_count = 0;
    std::size_t triangle_count = 0;
    const auto search = [&](const auto& self, Node node) -> void {
      if (node.is_leaf()) {
        triangle_count += node.end - node.begin;
        for (std::size_t index = node.begin; index < node.end; ++index) visit(triangles_[index]);
        return;
      }
      const std::array children = node.split_range();
      const std::array<double, 2> estimates{estimate(boxes_[children[0].index]),
                                            estimate(boxes_[children[1].index])};
      box_count += children.size();
      const std::size_t first = estimates[1] < estimates[0] ? 1 : 0;
      for (const std::size_t index : {first, 1 - first}) {
        if (estimates[index] < limit) self(self, children[index]);
      }
    };
    if (!triangles_.empty() && estimate(boxes_.front()) < limit)
      search(search, {0, 0, triangles_.size()});
    return 1 + (triangle_count + box_count / 4) / 8;
  }

  // Visits at least the triangles whose bounding box overlaps `box`, in no specified order.
  void visit_triangles(const Bounds& box, const std::function<void(const Triangle&)>& visit) const;

  // Returns the hit that is nearest to `start`. Adds the search's cost to `*test_count`, unless
  // that is null.
  [[nodiscard]] std::optional<RayHit> cast_ray(Vector3 start, Vector3 end,
                                               std::size_t* test_count = nullptr) const;

 private:
  // The children of boxes_[N] are at 2 N + 1 and 2 N + 2, and have half of its triangles each.
  struct Node {
    [[nodiscard]] bool is_leaf() const { return end - begin <= 4; }
    [[nodiscard]] std::array<Node, 2> split_range() const {
      const std::size_t middle = begin + (end - begin) / 2;
      return {{{2 * index + 1, begin, middle}, {2 * index + 2, middle, end}}};
    }

    std::size_t index = 0;
    std::size_t begin = 0;  // Its range of triangles_.
    std::size_t end = 0;
  };

  void build_node(Node node);

  std::vector<Triangle> triangles_;
  std::vector<Bounds> boxes_;
};

}  // namespace nimbara::level
