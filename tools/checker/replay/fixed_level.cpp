#include "tools/checker/replay/fixed_level.h"

#include <algorithm>

namespace nimbara::bench {

bool FixedLevel::touches_box(const level::Bounds& box) const {
  bool has_contact = box.min.z <= floor_height;
  mesh->visit_triangles(box, [&](const level::Triangle& triangle) {
    level::Bounds bounds;
    bounds.include_triangle(triangle);
    if (has_contact || !bounds.overlaps(box)) return;
    const Vector3 first = triangle[1] - triangle[0];
    const Vector3 second = triangle[2] - triangle[0];
    // The range of the box's signed distances from the plane, times the length of the normal.
    double min_distance = 0;
    double max_distance = 0;
    constexpr std::array axes{&Vector3::x, &Vector3::y, &Vector3::z, &Vector3::x, &Vector3::y};
    for (std::size_t index = 0; index < 3; ++index) {
      const double normal = 1.0 * first.*axes[index + 1] * second.*axes[index + 2] -
                            1.0 * first.*axes[index + 2] * second.*axes[index + 1];
      const double lower = normal * ((box.min - triangle[0]).*axes[index]);
      const double upper = normal * ((box.max - triangle[0]).*axes[index]);
      min_distance += std::min(lower, upper);
      max_distance += std::max(lower, upper);
    }
    has_contact = min_distance <= 0 && max_distance >= 0;
  });
  return has_contact;
}

std::array<Vector3, 8> FixedLevel::list_core_corners() {
  std::array<Vector3, 8> corners;
  for (unsigned index = 0; index < corners.size(); ++index) {
    corners[index] = {to_quanta((index & 1U) != 0 ? 0.15 : -0.15),
                      to_quanta((index & 2U) != 0 ? 0.15 : -0.15),
                      to_quanta((index & 4U) != 0 ? 1.15 : 0.45)};
  }
  return corners;
}

bool FixedLevel::touches_core(Vector3 start, Vector3 end) const {
  const int sample_count = 1 + static_cast<int>(get_distance(start, end) / to_quanta(0.1));
  for (int index = 0; index <= sample_count; ++index) {
    const Vector3 feet = level::interpolate_position(start, end, 1.0 * index / sample_count);
    level::Bounds box;
    for (const Vector3 corner : list_core_corners()) box.include_point(feet + corner);
    if (touches_box(box)) return true;
  }
  return false;
}

bool FixedLevel::obstructs_sight(Vector3 actor, Vector3 target) const {
  return std::ranges::all_of(list_sight_rays(actor, target), [&](const Ray& ray) {
    return mesh->cast_ray(ray.first, ray.second).has_value();
  });
}

std::array<FixedLevel::Ray, 2> FixedLevel::list_sight_rays(Vector3 actor, Vector3 target) const {
  const auto get_foot = [](Vector3 position) { return position + Vector3{0, 0, to_quanta(0.25)}; };
  const auto find_eye = [&](Vector3 position) {
    Vector3 eye = position + Vector3{0, 0, to_quanta(1.5)};
    if (const auto ceiling = mesh->cast_ray(get_foot(position), eye))
      eye.z = std::max(get_foot(position).z, ceiling->position.z - to_quanta(0.01));
    return eye;
  };
  const Vector3 eye = find_eye(actor);
  return {{{eye, get_foot(target)}, {eye, find_eye(target)}}};
}

}  // namespace nimbara::bench
