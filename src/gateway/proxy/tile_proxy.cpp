#include "gateway/proxy/tile_proxy.h"

#include "core/prefetch.h"

namespace nimbara::gateway {

void TileProxy::install_version(const WorldVersion& version) {
  constexpr std::size_t prefetch_distance = 8;
  version_ = &version;
  tiles_by_index_.assign(version.tiles.size(), nullptr);
  for (std::size_t position = 0; position < tiles_.size();) {
    if (position + 2 * prefetch_distance < tiles_.size()) {
      prefetch_range(std::span(tiles_[position + 2 * prefetch_distance].get(), 1));
      if (const TileIndex index = tiles_[position + prefetch_distance]->index;
          index != absent_tile_index)
        prefetch_range(std::span(&version.tiles[index], 1));
    }
    if (tiles_[position]->view_count > 0) {
      update_tile(*tiles_[position++]);
    } else {
      tiles_[position] = std::move(tiles_.back());
      tiles_.pop_back();
    }
  }
}

Tile* TileProxy::find_tile(const TileKey& key) {
  const TileIndex index = version_->tile_directory.find_tile(key);
  return index == absent_tile_index ? nullptr : &open_tile(index);
}

void TileProxy::collect_tiles(bool is_coarse, InstanceId instance, Vector3 center, float radius,
                              std::vector<Tile*>& tiles) {
  collected_indexes_.clear();
  version_->tile_directory.collect_tiles(is_coarse, instance, center, radius, collected_indexes_);
  for (const TileIndex index : collected_indexes_) tiles.push_back(&open_tile(index));
}

Tile& TileProxy::add_tile(TileIndex index) {
  Tile& tile = *tiles_.emplace_back(
      std::make_unique<Tile>(Tile{.key = version_->tiles[index].key, .index = index}));
  update_tile(tile);
  return tile;
}

void TileProxy::update_tile(Tile& tile) {
  if (tile.index == absent_tile_index || version_->tiles[tile.index].object_count == 0 ||
      version_->tiles[tile.index].key != tile.key) {
    tile.index = version_->tile_directory.find_tile(tile.key);
  }
  if (tile.index == absent_tile_index) {
    if (std::exchange(tile.object_count, 0) == 0) return;
    tile.states = {};
    tile.member_list = empty_list_.get();
    tile.removal_round = tile.change_round = version_->round_number;
    tile.is_snapshot_current = false;
    return;
  }
  const TileContent& content = version_->tiles[tile.index];
  tile.states = content.states;
  tile.member_list = content.member_list.get();
  tile.removal_round = content.removal_round;
  tile.object_count = content.object_count;
  if (std::exchange(tile.change_round, content.change_round) != content.change_round)
    tile.is_snapshot_current = false;
  tiles_by_index_[tile.index] = &tile;
}

}  // namespace nimbara::gateway
