#include "level/collision_mesh.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "level/limits.h"

namespace nimbara::level {
namespace {

constexpr std::array axes{&Vector3::x, &Vector3::y, &Vector3::z};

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

// It is three times the coordinate of the centroid.
std::int64_t sum_coordinates(const Triangle& triangle, std::int32_t Vector3::*axis) {
  return std::int64_t{triangle[0].*axis} + triangle[1].*axis + triangle[2].*axis;
}

std::int32_t Vector3::*find_widest_axis(std::span<const Triangle> triangles) {
  std::array<std::int64_t, 3> min{INT64_MAX, INT64_MAX, INT64_MAX};
  std::array<std::int64_t, 3> max{INT64_MIN, INT64_MIN, INT64_MIN};
  for (const Triangle& triangle : triangles) {
    for (std::size_t index = 0; index < axes.size(); ++index) {
      min[index] = std::min(min[index], sum_coordinates(triangle, axes[index]));
      max[index] = std::max(max[index], sum_coordinates(triangle, axes[index]));
    }
  }
  return axes[std::ranges::max({0, 1, 2}, {}, [&](int index) { return max[index] - min[index]; })];
}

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

SegmentClipper::SegmentClipper(Vector3 start, Vector3 end)
    : start_{1.0 * start.x, 1.0 * start.y, 1.0 * start.z} {
  for (std::size_t index = 0; index < axes.size(); ++index) {
    const double offset = end.*axes[index] - start_[index];
    inverse_offset_[index] = offset == 0 ? INFINITY : 1 / offset;
  }
}

// The margin covers the rounding, and keeps 0 out of a product with infinity.
double SegmentClipper::find_entry(const Bounds& box) const {
  constexpr double margin = 0.5;
  double entry = -INFINITY;
  double exit = INFINITY;
  for (std::size_t index = 0; index < axes.size(); ++index) {
    const double first = (box.min.*axes[index] - margin - start_[index]) * inverse_offset_[index];
    const double second = (box.max.*axes[index] + margin - start_[index]) * inverse_offset_[index];
    entry = std::max(entry, std::min(first, second));
    exit = std::min(exit, std::max(first, second));
  }
  return entry <= std::min(exit, 1.0) && exit >= 0 ? entry : INFINITY;
}

CollisionMesh::CollisionMesh(std::vector<Triangle> triangles) : triangles_(std::move(triangles)) {
  check_limit("the collision triangle count", triangles_.size(), max_triangle_count);
  Node last_node{0, 0, triangles_.size()};
  while (!last_node.is_leaf()) last_node = last_node.split_range().back();
  boxes_.resize(last_node.index + 1);
  build_node({0, 0, triangles_.size()});
}

void CollisionMesh::build_node(Node node) {
  const std::span triangles = std::span(triangles_).subspan(node.begin, node.end - node.begin);
  Bounds& box = boxes_[node.index];
  if (node.is_leaf()) {
    for (const Triangle& triangle : triangles) box.include_triangle(triangle);
    return;
  }
  const std::array children = node.split_range();
  std::ranges::nth_element(triangles, triangles.begin() + (children[0].end - node.begin), {},
                           [axis = find_widest_axis(triangles)](const Triangle& triangle) {
                             return sum_coordinates(triangle, axis);
                           });
  for (const Node& child : children) {
    build_node(child);
    box.include_point(boxes_[child.index].min);
    box.include_point(boxes_[child.index].max);
  }
}

void CollisionMesh::visit_triangles(const Bounds& box,
                                    const std::function<void(const Triangle&)>& visit) const {
  search_triangles(
      /*limit=*/1, [&](const Bounds& other) { return box.overlaps(other) ? 0.0 : 1.0; }, visit);
}

std::optional<RayHit> CollisionMesh::cast_ray(Vector3 start, Vector3 end,
                                              std::size_t* test_count) const {
  const SegmentClipper segment(start, end);
  std::optional<RayHit> nearest_hit;
  double limit = 1;
  const std::size_t cost = search_triangles(
      limit, [&](const Bounds& box) { return segment.find_entry(box); },
      [&](const Triangle& triangle) {
        const std::optional<RayHit> hit = intersect_triangle(triangle, start, end);
        if (!hit || (nearest_hit && !hit->precedes(*nearest_hit))) return;
        nearest_hit = hit;
        limit = hit->fraction;
      });
  if (test_count != nullptr) *test_count += cost;
  return nearest_hit;
}

}  // namespace nimbara::level
