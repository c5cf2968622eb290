// The coordinates, tile grid and object ownership that the users of Recast and Detour share.
#pragma once

#include <array>
#include <memory>

#include "core/geometry.h"

namespace nimbara::level {

inline constexpr float tile_side_m = 64;
inline constexpr float tile_border_m = 1;  // A tile is baked with this margin of its neighbours.

using RecastPoint = std::array<float, 3>;  // East, up and south, in metres from an origin.

[[nodiscard]] inline RecastPoint to_recast_point(Vector3 position, Vector3 origin) {
  return {static_cast<float>(to_meters(position.x) - to_meters(origin.x)),
          static_cast<float>(to_meters(position.z) - to_meters(origin.z)),
          static_cast<float>(to_meters(origin.y) - to_meters(position.y))};
}

[[nodiscard]] inline Vector3 to_city_position(const float* point, Vector3 origin) {
  return origin + Vector3{to_quanta(point[0]), to_quanta(-point[2]), to_quanta(point[1])};
}

template <typename Object>
using RecastPointer = std::unique_ptr<Object, void (*)(Object*)>;

template <typename Object>
[[nodiscard]] RecastPointer<Object> own_object(Object* object, void (*free_object)(Object*)) {
  if (object == nullptr) throw std::bad_alloc();
  return {object, free_object};
}

}  // namespace nimbara::level
