#include "protocol/codec/area_keys.h"

#include <utility>

namespace nimbara {

// Each level picks a quadrant, and turns the coordinates into that quadrant's orientation.
std::uint32_t get_area_tile(Vector3 position) {
  constexpr std::int32_t half_side = 1 << (31 - area_tile_shift);
  auto x = static_cast<std::uint32_t>((position.x >> area_tile_shift) + half_side);
  auto y = static_cast<std::uint32_t>((position.y >> area_tile_shift) + half_side);
  std::uint32_t tile = 0;
  for (std::uint32_t bit = half_side; bit != 0; bit /= 2) {
    const bool is_east = (x & bit) != 0;
    const bool is_north = (y & bit) != 0;
    tile = 4 * tile + (is_east ? 2 : 0) + (is_east != is_north ? 1 : 0);
    if (is_north) continue;
    std::swap(x, y);
    if (is_east) {
      x = ~x;
      y = ~y;
    }
  }
  return tile;
}

}  // namespace nimbara
