#include "gateway/mirror/tile_directory.h"

namespace nimbara::gateway {

TileIndex TileDirectory::find_tile(const TileKey& key) const {
  const auto region = regions_.find(get_region_key(key));
  const std::uint32_t index = get_region_index(key);
  return region != regions_.end() && (region->second.existing_tiles >> index & 1U) != 0
             ? region->second.tiles[index]
             : absent_tile_index;
}

void TileDirectory::insert_tile(const TileKey& key, TileIndex index) {
  Region& region = regions_[get_region_key(key)];
  region.tiles[get_region_index(key)] = index;
  region.existing_tiles |= std::uint64_t{1} << get_region_index(key);
}

void TileDirectory::erase_tile(const TileKey& key) {
  const auto region = regions_.find(get_region_key(key));
  region->second.existing_tiles &= ~(std::uint64_t{1} << get_region_index(key));
  if (region->second.existing_tiles == 0) regions_.erase(region);
}

void TileDirectory::collect_tiles(bool is_coarse, InstanceId instance, Vector3 center, float radius,
                                  std::vector<TileIndex>& indexes) const {
  constexpr int shift = tile_shift + region_shift - view_unit_shift;
  constexpr std::int32_t region_side = 1 << region_shift;
  constexpr std::uint64_t first_column = 0x0101'0101'0101'0101;
  // Returns `bit_count` bits for each line of a region that is within `distance` of `coordinate`.
  const auto select_lines = [](std::int32_t coordinate, std::int32_t distance, std::int32_t region,
                               int bit_count) {
    const auto find_line = [&](std::int32_t value) {
      return std::clamp((value >> (tile_shift - view_unit_shift)) - region * region_side, 0,
                        region_side - 1);
    };
    return UINT64_MAX << find_line(coordinate - distance) * bit_count &
           UINT64_MAX >> (64 - (find_line(coordinate + distance) + 1) * bit_count);
  };
  const auto reach = static_cast<std::int32_t>(radius) + 1;
  for (std::int32_t y = (center.y - reach) >> shift; y <= (center.y + reach) >> shift; ++y) {
    for (std::int32_t x = (center.x - reach) >> shift; x <= (center.x + reach) >> shift; ++x) {
      const auto region = regions_.find({{instance, x, y}, is_coarse});
      if (region == regions_.end()) continue;
      const std::uint64_t square = select_lines(center.y, reach, y, region_side) &
                                   select_lines(center.x, reach, x, 1) * first_column;
      visit_elements(region->second.existing_tiles & square, [&](std::uint32_t index) {
        const auto offset = static_cast<std::int32_t>(index);
        const TileKey key{{instance, x * region_side + offset % region_side,
                           y * region_side + offset / region_side}};
        if (key.intersects_circle(instance, center, radius)) {
          indexes.push_back(region->second.tiles[index]);
        }
      });
    }
  }
}

TileKey TileDirectory::get_region_key(const TileKey& key) {
  return {{key.cell.instance, key.cell.x >> region_shift, key.cell.y >> region_shift},
          key.is_coarse};
}

std::uint32_t TileDirectory::get_region_index(const TileKey& key) {
  constexpr std::uint32_t mask = (1U << region_shift) - 1;
  return (key.cell.y & mask) << region_shift | (key.cell.x & mask);
}

}  // namespace nimbara::gateway
