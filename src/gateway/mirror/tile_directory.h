// Finds the tiles that have an object, by key or by area.
#pragma once

#include <array>

#include "core/containers.h"
#include "gateway/mirror/tile.h"

namespace nimbara::gateway {

class TileDirectory {
 public:
  // Returns absent_tile_index for an unknown key.
  [[nodiscard]] TileIndex find_tile(const TileKey& key) const;
  void insert_tile(const TileKey& key, TileIndex index);
  void erase_tile(const TileKey& key);
  // Appends the tiles of one layer that intersect a circle in view units.
  void collect_tiles(bool is_coarse, InstanceId instance, Vector3 center, float radius,
                     std::vector<TileIndex>& indexes) const;

 private:
  static constexpr int region_shift = 3;  // A region is 8 by 8 tiles.
  struct Region {
    std::uint64_t existing_tiles = 0;
    std::array<TileIndex, 64> tiles{};
  };

  [[nodiscard]] static TileKey get_region_key(const TileKey& key);
  [[nodiscard]] static std::uint32_t get_region_index(const TileKey& key);

  HashMap<TileKey, Region> regions_;
};

}  // namespace nimbara::gateway
