// Approximate conversions between headings and horizontal vectors, for NPCs that turn in every
// step. The C library's functions take several times as long (journal/stable-columns.md).
#pragma once

#include <algorithm>
#include <array>
#include <numbers>

#include "core/geometry.h"

namespace nimbara::game {

// 0.09 degrees, which is finer than the directions of a walker's quantized velocity.
inline constexpr int coarse_heading_unit = 16;

// Returns the heading of `offset` within 0.04 degrees, from -32,768 to 32,768.
[[nodiscard]] inline int estimate_heading(Vector3 offset) {
  constexpr float eighth_turn = 8'192;
  constexpr float units_per_radian = 4 * eighth_turn / std::numbers::pi_v<float>;
  const auto x = static_cast<float>(offset.x);
  const auto y = static_cast<float>(offset.y);
  // The tangent of the angle to the quadrant's diagonal, and a minimax polynomial for its
  // arctangent.
  const float tangent = (std::abs(x) - std::abs(y)) / std::max(std::abs(x) + std::abs(y), 1.0F);
  const float square = tangent * tangent;
  const float radians = tangent * (0.995354F + square * (-0.288679F + square * 0.079331F));
  const float angle_to_y_axis = std::copysign(eighth_turn + radians * units_per_radian, x);
  return static_cast<int>(std::copysign(2 * eighth_turn - angle_to_y_axis, y));
}

// Returns the nearest multiple of coarse_heading_unit.
[[nodiscard]] inline std::uint16_t round_heading(int heading) {
  return static_cast<std::uint16_t>((heading + coarse_heading_unit / 2) & -coarse_heading_unit);
}

// `heading` is a result of round_heading.
[[nodiscard]] inline Vector3 make_heading_vector(std::uint16_t heading, double length) {
  static const auto unit_vectors = [] {
    std::array<std::array<float, 2>, 65'536 / coarse_heading_unit> vectors{};
    for (int index = 0; auto& [x, y] : vectors) {
      const double radians = 2 * std::numbers::pi * index++ / vectors.size();
      x = static_cast<float>(std::cos(radians));
      y = static_cast<float>(std::sin(radians));
    }
    return vectors;
  }();
  const auto scale_component = [&](double component) {
    return static_cast<std::int32_t>(length * component + std::copysign(0.5, component));
  };
  const auto [x, y] = unit_vectors[heading / coarse_heading_unit];
  return {scale_component(x), scale_component(y), 0};
}

}  // namespace nimbara::game
