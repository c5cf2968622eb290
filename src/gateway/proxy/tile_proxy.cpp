#include "gateway/proxy/tile_proxy.h"

#include "core/prefetch.h"

namespace nimbara::gateway {
namespace {

void set_content(const TileContent& content, Tile& tile) {
  tile.states = content.states;
  tile.member_list = content.member_list.get();
  tile.removal_round = content.removal_round;
  tile.object_count = content.object_count;
  tile.has_changed = true;
}

}  // namespace

// Both versions exist, so equal pointers mean equal contents.
void TileProxy::install_version(const WorldVersion& version) {
  constexpr std::size_t prefetch_distance = 8;
  changed_indexes_.clear();
  for (TileIndex index = 0; index < tiles_.size(); ++index) {
    if (version.tiles[index] != version_->tiles[index] && tiles_[index])
      changed_indexes_.push_back(index);
  }
  version_ = &version;
  clocks_ = version.clocks;
  tiles_.resize(version.tiles.size());
  for (std::size_t position = 0; position < changed_indexes_.size(); ++position) {
    if (position + prefetch_distance < changed_indexes_.size()) {
      const TileIndex index = changed_indexes_[position + prefetch_distance];
      prefetch_range(std::span(tiles_[index].get(), 1));
      prefetch_range(std::span(version.tiles[index].get(), 1));
    }
    update_tile(changed_indexes_[position]);
  }
  reopen_empty_tiles();
  discard_unheld_tiles();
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
  const TileContent& content = *version_->tiles[index];
  tiles_[index] = std::make_unique<Tile>(Tile{.key = content.key});
  set_content(content, *tiles_[index]);
  return *tiles_[index];
}

void TileProxy::update_tile(TileIndex index) {
  const TileContent& content = *version_->tiles[index];
  Tile& tile = *tiles_[index];
  if (content.object_count > 0 && content.key == tile.key) return set_content(content, tile);
  set_content(TileContent(tile.key, empty_list_, version_->round_number), tile);
  empty_tiles_.push_back(std::move(tiles_[index]));
}

void TileProxy::reopen_empty_tiles() {
  for (std::unique_ptr<Tile>& tile : empty_tiles_) {
    if (tile->view_count == 0) {
      tile.reset();
    } else if (const TileIndex index = version_->tile_directory.find_tile(tile->key);
               index != absent_tile_index) {
      set_content(*version_->tiles[index], *tile);
      tiles_[index] = std::move(tile);
    }
  }
  std::erase(empty_tiles_, nullptr);
}

// Each version checks a part of them.
void TileProxy::discard_unheld_tiles() {
  constexpr std::size_t part_count = 61;  // A prime, because a worker may skip versions regularly.
  for (std::size_t index = version_->round_number % part_count; index < tiles_.size();
       index += part_count) {
    if (tiles_[index] && tiles_[index]->view_count == 0) tiles_[index].reset();
  }
}

// An unchanged tile keeps its snapshot, which the views of several rounds then share.
void TileProxy::renew_snapshot(Tile& tile) const {
  tile.snapshot_round = get_round_number();
  // Clocks only advance, so the sum changes with any step.
  std::uint32_t step_count = 0;
  for (const StoredState& state : tile.states)
    step_count += state.is_uniform() ? clocks_[state.get_clock_index()].step_count : 0;
  const bool has_stepped = std::exchange(tile.snapshot_step_count, step_count) != step_count;
  if (!std::exchange(tile.has_changed, false) && !has_stepped) return;
  std::vector<ElementState> states;
  states.reserve(tile.states.size());
  for (const StoredState& state : tile.states) states.push_back(state.evaluate_state(get_clocks()));
  tile.snapshot = new TileSnapshot(tile.member_list, std::move(states));
}

}  // namespace nimbara::gateway
