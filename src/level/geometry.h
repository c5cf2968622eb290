// The collision triangles of a packed level, in the city's axes and quanta.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "core/geometry.h"

namespace nimbara::level {

// The vertices are counterclockwise when seen from the front.
using Triangle = std::array<Vector3, 3>;

// Includes both corners. The default value contains no point.
struct Bounds {
  Vector3 min{INT32_MAX, INT32_MAX, INT32_MAX};
  Vector3 max{INT32_MIN, INT32_MIN, INT32_MIN};

  void include_point(Vector3 point);
  void include_triangle(const Triangle& triangle);
  [[nodiscard]] bool overlaps(const Bounds& other) const;
  // Returns a copy that extends `margin` further on each side.
  [[nodiscard]] Bounds add_margin(std::int32_t margin) const;
  bool operator==(const Bounds&) const = default;
};

// Appends the 12 triangles of the faces of `box`.
void append_box_triangles(const Bounds& box, std::vector<Triangle>& triangles);

struct LevelGeometry {
  Bounds bounds;  // Contains the visual and the collision triangles.
  std::size_t visual_triangle_count = 0;
  std::vector<Triangle> collision_triangles;  // Each has an area above 0.
  bool operator==(const LevelGeometry&) const = default;
};

// The result depends only on `packed_bytes`. Throws std::runtime_error if they are not a valid
// packed level, exceed a limit, or have no triangle.
[[nodiscard]] LevelGeometry derive_geometry(std::string_view packed_bytes);

}  // namespace nimbara::level
