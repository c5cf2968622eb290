// Arithmetic on horizontal positions and velocities in meters.
#pragma once

#include <cmath>

#include "core/geometry.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

[[nodiscard]] inline Point operator+(Point left, Point right) {
  return {left.x + right.x, left.y + right.y};
}

[[nodiscard]] inline Point operator-(Point left, Point right) {
  return {left.x - right.x, left.y - right.y};
}

[[nodiscard]] inline Point operator*(Point point, double factor) {
  return {point.x * factor, point.y * factor};
}

[[nodiscard]] inline double get_length(Point vector) {
  return std::sqrt(vector.x * vector.x + vector.y * vector.y);
}

// Returns `vector` scaled to length 1, or the zero vector unchanged.
[[nodiscard]] inline Point get_direction(Point vector) {
  const double length = get_length(vector);
  return length > 0 ? vector * (1 / length) : vector;
}

// `angle` is counterclockwise, in radians.
[[nodiscard]] inline Point rotate_vector(Point vector, double angle) {
  return {vector.x * std::cos(angle) - vector.y * std::sin(angle),
          vector.x * std::sin(angle) + vector.y * std::cos(angle)};
}

// Returns the distance from `point` to the nearest point between `start` and `end`.
[[nodiscard]] inline double get_segment_distance(Point point, Point start, Point end) {
  const Point direction = get_direction(end - start);
  const Point offset = point - start;
  const double projection =
      std::clamp(offset.x * direction.x + offset.y * direction.y, 0.0, get_length(end - start));
  return get_length(offset - direction * projection);
}

[[nodiscard]] inline Point to_point(Vector3 position) {
  return {to_meters(position.x), to_meters(position.y)};
}

[[nodiscard]] inline Vector3 to_position(Point point) {
  return {to_quanta(point.x), to_quanta(point.y), 0};
}

}  // namespace nimbara::bench
