// Conversions between speeds and per-step displacements.
#pragma once

#include "core/geometry.h"
#include "game/transaction/constants.h"

namespace nimbara::game {

// Returns the distance, in quanta, of one step at `speed_mm_per_s`.
[[nodiscard]] constexpr double get_step_length(double speed_mm_per_s, std::uint32_t tick_hz) {
  return speed_mm_per_s * quanta_per_meter / (1000.0 * tick_hz);
}

// Returns the speed of a per-step displacement, rounded up.
[[nodiscard]] inline std::uint32_t get_speed_mm_per_s(Vector3 velocity, std::uint32_t tick_hz) {
  return static_cast<std::uint32_t>(
      std::ceil(get_distance({}, velocity) / get_step_length(1, tick_hz)));
}

// Multiplies by `factor` and rounds to the nearest quantum.
[[nodiscard]] inline Vector3 scale_vector(Vector3 vector, double factor) {
  const auto scale = [factor](std::int32_t value) {
    return static_cast<std::int32_t>(std::lround(value * factor));
  };
  return {scale(vector.x), scale(vector.y), scale(vector.z)};
}

// Shortens `vector` to at most `max_length`; it rounds toward zero, so the limit is exact.
[[nodiscard]] inline Vector3 limit_length(Vector3 vector, double max_length) {
  const double length = get_distance({}, vector);
  if (length <= max_length) return vector;
  const auto scale = [&](std::int32_t value) {
    return static_cast<std::int32_t>(value * max_length / length);
  };
  return {scale(vector.x), scale(vector.y), scale(vector.z)};
}

}  // namespace nimbara::game
