#include "level/collision_mesh.h"

#include <BulletCollision/BroadphaseCollision/btQuantizedBvh.h>

#include <boost/container/small_vector.hpp>

#include "level/limits.h"

namespace nimbara::level {
namespace {

static_assert(max_triangle_count < (1U << (31U - MAX_NUM_PARTS_IN_BITS)),
              "a leaf of the hierarchy must hold every triangle index");

// The hierarchy's search can't stop at the first hit, so a ray is searched in sections.
constexpr double max_section_length = 8.0 * quanta_per_meter;

// Differences of coordinates have 33 bits, so a triple product has at most 102.
using WideInteger = __int128;
using WideVector = std::array<WideInteger, 3>;

WideVector compute_offset(Vector3 from, Vector3 to) {
  return {std::int64_t{to.x} - from.x, std::int64_t{to.y} - from.y, std::int64_t{to.z} - from.z};
}

WideVector compute_cross_product(const WideVector& left, const WideVector& right) {
  return {left[1] * right[2] - left[2] * right[1], left[2] * right[0] - left[0] * right[2],
          left[0] * right[1] - left[1] * right[0]};
}

WideInteger compute_dot_product(const WideVector& left, const WideVector& right) {
  return left[0] * right[0] + left[1] * right[1] + left[2] * right[2];
}

btVector3 to_bullet_vector(Vector3 position) {
  return {static_cast<double>(position.x), static_cast<double>(position.y),
          static_cast<double>(position.z)};
}

// The triangles are rarely in the cache. They load while the search continues.
struct TriangleCollector final : btNodeOverlapCallback {
  explicit TriangleCollector(const std::vector<Triangle>& mesh_triangles)
      : triangles(mesh_triangles) {}

  void processNode(int /*part_index*/, int triangle_index) override {
    const Triangle& triangle = triangles[triangle_index];
    __builtin_prefetch(&triangle.front());
    __builtin_prefetch(&triangle.back().z);
    candidates.push_back(&triangle);
  }

  const std::vector<Triangle>& triangles;
  boost::container::small_vector<const Triangle*, 64> candidates;
};

}  // namespace

Vector3 interpolate_position(Vector3 start, Vector3 end, double fraction) {
  const auto interpolate_axis = [&](std::int32_t Vector3::*axis) {
    return static_cast<std::int32_t>(std::lround(std::lerp(start.*axis, end.*axis, fraction)));
  };
  return {interpolate_axis(&Vector3::x), interpolate_axis(&Vector3::y),
          interpolate_axis(&Vector3::z)};
}

std::optional<RayHit> intersect_triangle(const Triangle& triangle, Vector3 start, Vector3 end) {
  const WideVector direction = compute_offset(start, end);
  const std::array corners{compute_offset(start, triangle[0]), compute_offset(start, triangle[1]),
                           compute_offset(start, triangle[2])};
  const WideVector normal = compute_cross_product(compute_offset(triangle[0], triangle[1]),
                                                  compute_offset(triangle[0], triangle[2]));
  const WideInteger denominator = compute_dot_product(normal, direction);
  const int sign = denominator < 0 ? -1 : 1;
  const WideInteger numerator = sign * compute_dot_product(normal, corners[0]);
  if (denominator == 0 || numerator < 0 || numerator > sign * denominator) return std::nullopt;
  for (std::size_t index = 0; index < corners.size(); ++index) {
    const WideVector edge_normal = compute_cross_product(corners[index], corners[(index + 1) % 3]);
    if (sign * compute_dot_product(edge_normal, direction) < 0) return std::nullopt;
  }
  RayHit hit{static_cast<double>(numerator) / static_cast<double>(sign * denominator)};
  hit.position = interpolate_position(start, end, hit.fraction);
  double squared_length = 0;
  for (std::size_t axis = 0; axis < normal.size(); ++axis) {
    hit.normal[axis] = static_cast<double>(-sign * normal[axis]);
    squared_length += hit.normal[axis] * hit.normal[axis];
  }
  for (double& component : hit.normal) component /= std::sqrt(squared_length);
  return hit;
}

CollisionMesh::CollisionMesh(std::vector<Triangle> triangles) : triangles_(std::move(triangles)) {
  check_limit("the collision triangle count", triangles_.size(), max_triangle_count);
  if (triangles_.empty()) return;
  for (const Triangle& triangle : triangles_) bounds_.include_triangle(triangle);
  hierarchy_ = std::make_unique<btQuantizedBvh>();
  hierarchy_->setQuantizationValues(to_bullet_vector(bounds_.min), to_bullet_vector(bounds_.max),
                                    quanta_per_meter);
  QuantizedNodeArray& leaves = hierarchy_->getLeafNodeArray();
  leaves.resize(static_cast<int>(triangles_.size()));
  for (int index = 0; index < leaves.size(); ++index) {
    Bounds box;
    box.include_triangle(triangles_[index]);
    hierarchy_->quantize(leaves[index].m_quantizedAabbMin, to_bullet_vector(box.min), 0);
    hierarchy_->quantize(leaves[index].m_quantizedAabbMax, to_bullet_vector(box.max), 1);
    leaves[index].m_escapeIndexOrTriangleIndex = index;
  }
  hierarchy_->buildInternal();
}

CollisionMesh::~CollisionMesh() = default;

void CollisionMesh::visit_triangles(const Bounds& box,
                                    const std::function<void(const Triangle&)>& visit) const {
  if (hierarchy_ == nullptr || !bounds_.overlaps(box)) return;
  TriangleCollector collector(triangles_);
  hierarchy_->reportAabbOverlappingNodex(&collector, to_bullet_vector(box.min),
                                         to_bullet_vector(box.max));
  for (const Triangle* triangle : collector.candidates) visit(*triangle);
}

std::optional<RayHit> CollisionMesh::cast_ray(Vector3 start, Vector3 end,
                                              std::size_t* test_count) const {
  std::optional<RayHit> nearest_hit;
  std::size_t own_test_count = 0;
  const auto test_triangle = [&](const Triangle& triangle) {
    ++own_test_count;
    const std::optional<RayHit> hit = intersect_triangle(triangle, start, end);
    if (hit && (!nearest_hit || hit->precedes(*nearest_hit))) nearest_hit = hit;
  };
  const double section_count = std::ceil(get_distance(start, end) / max_section_length);
  for (int index = 0; index < section_count; ++index) {
    if (nearest_hit && nearest_hit->fraction < index / section_count) break;
    Bounds box;
    box.include_point(interpolate_position(start, end, index / section_count));
    box.include_point(interpolate_position(start, end, (index + 1) / section_count));
    ++own_test_count;
    visit_triangles(box.add_margin(1), std::ref(test_triangle));
  }
  if (test_count != nullptr) *test_count += own_test_count;
  return nearest_hit;
}

}  // namespace nimbara::level
