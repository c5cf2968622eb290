#include "physics/local_geometry.h"

#include <algorithm>
#include <glm/geometric.hpp>
#include <glm/trigonometric.hpp>

#include "level/navmesh.h"

namespace nimbara::physics {
namespace {

using glm::dvec3;

constexpr double max_bevel_width = 0.25 * quanta_per_meter;

constexpr double max_ground_deviation = 0.15 * quanta_per_meter;  // From the feet, on open ground.
// On denser ground, the other tests of a step cost less than this shortcut.
constexpr int max_open_ground_triangle_count = 256;

bool is_walkable_slope(double normal_z) {
  static const double min_normal_z = std::cos(glm::radians(double{level::agent_max_slope_degrees}));
  return normal_z >= min_normal_z;
}

// Returns the shortest vector from the segment between `first` and `second` to the z axis between
// `low` and `high`.
dvec3 separate_edge(const dvec3& first, const dvec3& second, double low, double high) {
  const dvec3 edge = second - first;
  const double squared_width = edge.x * edge.x + edge.y * edge.y;
  const double line_fraction =
      squared_width == 0 ? 0 : -(first.x * edge.x + first.y * edge.y) / squared_width;
  const dvec3 axis_point{
      0, 0, std::clamp(first.z + std::clamp(line_fraction, 0.0, 1.0) * edge.z, low, high)};
  const dvec3 edge_point =
      first +
      std::clamp(glm::dot(axis_point - first, edge) / glm::dot(edge, edge), 0.0, 1.0) * edge;
  return dvec3{0, 0, std::clamp(edge_point.z, low, high)} - edge_point;
}

// Returns the perpendicular from the triangle to `point`, if its foot is inside the triangle.
std::optional<dvec3> separate_face(const std::array<dvec3, 3>& corners, const dvec3& point) {
  const dvec3 normal = glm::cross(corners[1] - corners[0], corners[2] - corners[0]);
  for (std::size_t index = 0; index < corners.size(); ++index) {
    const dvec3 edge = corners[(index + 1) % 3] - corners[index];
    if (glm::dot(glm::cross(edge, point - corners[index]), normal) <= 0) return std::nullopt;
  }
  return normal * (glm::dot(point - corners[0], normal) / glm::dot(normal, normal));
}

double get_squared_distance(const level::Bounds& first, const level::Bounds& second) {
  double squared_distance = 0;
  for (const auto axis : {&Vector3::x, &Vector3::y, &Vector3::z}) {
    const double gap = std::max(
        {0.0, 1.0 * first.min.*axis - second.max.*axis, 1.0 * second.min.*axis - first.max.*axis});
    squared_distance += gap * gap;
  }
  return squared_distance;
}

}  // namespace

Vector3 to_displacement(const dvec3& vector) {
  return {static_cast<std::int32_t>(std::lround(vector.x)),
          static_cast<std::int32_t>(std::lround(vector.y)),
          static_cast<std::int32_t>(std::lround(vector.z))};
}

template <typename Estimator, typename Visitor>
void LocalGeometry::search_triangles(const double& limit, const Estimator& estimate,
                                     const Visitor& visit) const {
  const auto count_estimate = [&](const level::Bounds& box) -> double {
    ++box_test_count_;
    return has_exceeded_test_count() ? INFINITY : estimate(box);
  };
  const auto visit_if_near = [&](const level::Triangle& triangle) {
    const auto [first, second, third] = triangle;
    const level::Bounds box{
        {std::min({first.x, second.x, third.x}), std::min({first.y, second.y, third.y}),
         std::min({first.z, second.z, third.z})},
        {std::max({first.x, second.x, third.x}), std::max({first.y, second.y, third.y}),
         std::max({first.z, second.z, third.z})}};
    if (!(count_estimate(box) < limit)) return;
    box_test_count_ += box_count_per_test / 2;
    visit(triangle);
  };
  std::ranges::for_each(obstacles_, visit_if_near);
  mesh_.search_triangles(limit, count_estimate, visit_if_near);
}

std::optional<level::RayHit> LocalGeometry::cast_ray(Vector3 start, Vector3 end) const {
  const level::SegmentClipper segment(start, end);
  std::optional<level::RayHit> nearest_hit;
  double limit = 1;
  search_triangles(
      limit, [&](const level::Bounds& box) { return segment.find_entry(box); },
      [&](const level::Triangle& triangle) {
        const auto hit = level::intersect_triangle(triangle, start, end);
        if (!hit || (nearest_hit && !hit->precedes(*nearest_hit))) return;
        nearest_hit = hit;
        limit = hit->fraction;
      });
  return nearest_hit;
}

std::optional<Ground> LocalGeometry::probe_ground(Vector3 feet, std::int32_t max_depth) const {
  const Vector3 top{feet.x, feet.y, std::max(feet.z + step_height, floor_height_)};
  const Vector3 bottom{feet.x, feet.y, std::max(feet.z - max_depth, floor_height_)};
  if (const std::optional<level::RayHit> hit = cast_ray(top, bottom)) {
    const auto [x, y, z] = hit->normal;
    return Ground{hit->position.z, {x, y, z}, is_walkable_slope(z)};
  }
  if (bottom.z == floor_height_) return Ground{floor_height_, {0, 0, 1}, true};
  return std::nullopt;
}

bool LocalGeometry::is_reachable(Vector3 feet, Vector3 offset) const {
  const Vector3 knee = feet + Vector3{0, 0, step_height + 1};
  return offset == Vector3{} || !cast_ray(knee, knee + offset);
}

std::optional<Ground> LocalGeometry::find_ground(Vector3 feet, std::int32_t max_depth) const {
  std::optional<Ground> ground = probe_ground(feet, max_depth);
  if (!ground || ground->is_walkable) return ground;
  const Vector3 downhill = to_displacement(
      glm::normalize(dvec3{ground->normal.x, ground->normal.y, 0}) * max_bevel_width);
  const std::optional<Ground> tread = probe_ground(feet - downhill, max_depth);
  ground->is_walkable = tread && tread->is_walkable && tread->height >= ground->height &&
                        is_reachable(feet, Vector3{} - downhill);
  return ground;
}

std::optional<Ground> LocalGeometry::find_support(Vector3 feet, std::int32_t max_depth,
                                                  std::int32_t radius) const {
  const std::int32_t diagonal = radius * 7 / 10;
  std::optional<Ground> steep_ground;
  for (const Vector3 offset : {Vector3{},
                               {radius, 0},
                               {-radius, 0},
                               {0, radius},
                               {0, -radius},
                               {diagonal, diagonal},
                               {diagonal, -diagonal},
                               {-diagonal, diagonal},
                               {-diagonal, -diagonal}}) {
    const std::optional<Ground> ground = find_ground(feet + offset, max_depth);
    if (!ground || !is_reachable(feet, offset)) continue;  // A face may be inside a wall.
    if (ground->is_walkable) return ground;
    if (!steep_ground) steep_ground = ground;
  }
  return steep_ground;
}

bool LocalGeometry::is_wedged(Vector3 feet) const {
  constexpr int ray_count = 8;
  constexpr double reach = 2 * body_radius;  // It exceeds the radius of any engine's capsule.
  const Vector3 start = feet + Vector3{0, 0, body_radius};
  std::vector<dvec3> normals;
  for (int index = 0; index < ray_count; ++index) {
    const double angle = glm::radians(360.0 * index / ray_count);
    const auto hit = cast_ray(
        start, start + to_displacement(reach * dvec3{std::cos(angle), std::sin(angle), 0}));
    if (!hit) continue;
    const auto [x, y, z] = hit->normal;
    if (z > -min_contact_normal_z) normals.emplace_back(x, y, z < min_contact_normal_z ? 0 : z);
  }
  // It slides if every surface is a wall that it does not approach, or falls by over 45°.
  const auto can_slide = [&](dvec3 direction) {
    constexpr double tolerance = 0.05;
    direction.z = 0;
    const double length = glm::length(direction);
    return length > 1e-3 && std::ranges::all_of(normals, [&](const dvec3& normal) {
             return glm::dot(normal, direction) / length > normal.z - tolerance;
           });
  };
  // The steepest descent is that of one surface, or follows the crease of two.
  for (const dvec3& first : normals) {
    const auto can_follow_crease = [&](const dvec3& second) {
      return can_slide(glm::cross(first, second));
    };
    if (can_slide(first) || std::ranges::any_of(normals, can_follow_crease)) return false;
  }
  return std::ranges::any_of(
      normals, [](const dvec3& normal) { return normal.z > 0 && !is_walkable_slope(normal.z); });
}

bool LocalGeometry::is_open_ground(Vector3 start, Vector3 end) const {
  level::Bounds box{start, start};
  box.include_point(end);
  box = box.add_margin(body_radius);
  box.max.z += body_height;
  const auto is_ground = [&](const level::Triangle& triangle) {
    const dvec3 normal =
        glm::cross(to_vector(triangle[1] - triangle[0]), to_vector(triangle[2] - triangle[0]));
    const auto is_near_plane = [&](Vector3 feet) {
      return std::abs(glm::dot(normal, to_vector(feet - triangle[0]))) <=
             max_ground_deviation * std::abs(normal.z);
    };
    return is_near_plane(start) && is_near_plane(end) &&
           is_walkable_slope(std::abs(normal.z) / std::max(glm::length(normal), 1.0));
  };
  int triangle_count = 0;
  double limit = 1;
  search_triangles(
      limit, [&](const level::Bounds& other) { return box.overlaps(other) ? 0 : 1; },
      [&](const level::Triangle& triangle) {
        if (++triangle_count > max_open_ground_triangle_count || !is_ground(triangle)) limit = 0;
      });
  return limit > 0;
}

std::optional<dvec3> LocalGeometry::find_overlap(const Capsule& capsule, Vector3 feet) const {
  const level::Bounds axis{feet + Vector3{0, 0, capsule.lower_height},
                           feet + Vector3{0, 0, capsule.upper_height}};
  std::optional<dvec3> shortest_vector;
  double squared_distance = capsule.radius * capsule.radius;
  const auto add_candidate = [&](const std::optional<dvec3>& vector) {
    if (!vector || !(glm::dot(*vector, *vector) < squared_distance)) return;
    shortest_vector = vector;
    squared_distance = glm::dot(*vector, *vector);
  };
  search_triangles(
      squared_distance, [&](const level::Bounds& box) { return get_squared_distance(axis, box); },
      [&](const level::Triangle& triangle) {
        if (level::intersect_triangle(triangle, axis.min, axis.max))
          return add_candidate(dvec3{0, 0, 0});
        std::array<dvec3, 3> corners{};
        std::ranges::transform(triangle, corners.begin(),
                               [&](Vector3 vertex) { return to_vector(vertex - feet); });
        add_candidate(separate_face(corners, {0, 0, capsule.lower_height}));
        add_candidate(separate_face(corners, {0, 0, capsule.upper_height}));
        for (std::size_t index = 0; index < corners.size(); ++index) {
          add_candidate(separate_edge(corners[index], corners[(index + 1) % 3],
                                      capsule.lower_height, capsule.upper_height));
        }
      });
  return shortest_vector;
}

bool LocalGeometry::can_move_core(Vector3 start, Vector3 end) const {
  const std::optional<dvec3> start_overlap = find_overlap(core_capsule, start);
  const std::optional<dvec3> end_overlap = find_overlap(core_capsule, end);
  if (!start_overlap) return !end_overlap;
  // It leaves a surface on the side of its center.
  const Vector3 center{0, 0, (core_capsule.lower_height + core_capsule.upper_height) / 2};
  if (cast_ray(end + center, start + center).value_or(level::RayHit{1}).fraction < 1) return false;
  // No direction gains distance from a surface that crosses the axis.
  if (!end_overlap || *start_overlap == dvec3{0, 0, 0}) return true;
  // Without a gain, it could slide along the surface into any gap.
  constexpr double min_gain_per_distance = 0.25;
  return glm::length(*end_overlap) + 1e-6 >=
         glm::length(*start_overlap) +
             min_gain_per_distance * get_distance(start, {end.x, end.y, start.z});
}

}  // namespace nimbara::physics
