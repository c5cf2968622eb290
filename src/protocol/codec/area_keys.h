// Orders characters so that a range of keys is a compact area, or a share of a crowded tile.
#pragma once

#include <cstdint>

#include "core/geometry.h"

namespace nimbara {

inline constexpr int area_tile_shift = 20;  // 256 m.
inline constexpr std::uint64_t keys_per_tile = 65'536;

// Returns the number of the tile at `position` along a Hilbert curve.
[[nodiscard]] std::uint32_t get_area_tile(Vector3 position);

// No key is 0.
[[nodiscard]] constexpr std::uint64_t get_first_area_key(std::uint32_t tile) {
  return tile * keys_per_tile + 1;
}

// The characters of a tile spread evenly over its keys.
[[nodiscard]] constexpr std::uint64_t get_area_key(std::uint32_t tile, ObjectId character) {
  return get_first_area_key(tile) + (to_number(character) * 0x9E3779B97F4A7C15U >> 48U);
}

}  // namespace nimbara
