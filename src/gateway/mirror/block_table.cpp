#include "gateway/mirror/block_table.h"

#include "core/check.h"

namespace nimbara::gateway {
namespace {

// Below the size of a block, because a departed element is unusable for the rest of its round.
constexpr std::size_t max_tile_object_count = 62;
constexpr std::size_t max_merged_object_count = 44;
// In view units. A smaller tile is not split, and gets more blocks instead.
constexpr auto min_tile_side = static_cast<std::int32_t>(8 * view_units_per_meter);
// An object keeps its block, and so its handles, up to this far outside its tile.
constexpr auto tile_margin = static_cast<std::int32_t>(2 * view_units_per_meter);

ElementMask get_unused_elements(const ObjectBlock* block) {
  return ~(block->occupied | block->departed);
}

}  // namespace

const ObjectBlock& BlockTable::add_viewer(const Topic& cell) {
  CellBlocks& entry = open_cell(cell);
  ++entry.viewer_count;
  return entry.blocks.empty() ? append_block(entry) : *entry.blocks.front();
}

void BlockTable::remove_viewer(const Topic& cell) {
  if (--cells_.at(cell).viewer_count == 0) possibly_unused_cells_.push_back(cell);
}

void BlockTable::move_object(ObjectIndex index, BlockLocation source) {
  CellBlocks& entry = open_cell(get_home_cell(store_.get_elements()[index]));
  if (entry.arrivals.empty()) cells_with_arrivals_.push_back(&entry);
  entry.arrivals.push_back(make_arrival(index, source));
}

void BlockTable::remove_object(BlockLocation location) {
  vacate_element(location);
  location.block->departures.push_back({location.element});
}

std::vector<BlockTable::Assignment> BlockTable::assign_elements() {
  for (CellBlocks* entry : std::exchange(cells_with_arrivals_, {})) {
    std::vector<Arrival> arrivals = std::exchange(entry->arrivals, {});
    insert_arrivals(*entry, entry->root, entry->area, arrivals);
  }
  return std::exchange(assignments_, {});
}

void BlockTable::finish_round() {
  for (ObjectBlock* block : modified_blocks_) {
    if (block->departed != 0) block->departures.clear();
    block->changed = block->needs_details = block->needs_record = block->departed = 0;
    block->is_modified = block->has_new_next = false;
  }
  modified_blocks_.clear();
  for (const Topic& cell : possibly_unused_cells_) free_cell_if_unused(cell);
  possibly_unused_cells_.clear();
}

std::size_t BlockTable::Tile::count_objects() const {
  std::size_t object_count = 0;
  for (const Tile& half : halves) object_count += half.count_objects();
  for (const ObjectBlock* block : blocks) object_count += std::popcount(block->occupied);
  return object_count;
}

BlockTable::CellBlocks& BlockTable::open_cell(const Topic& cell) {
  const auto [iterator, is_new] = cells_.try_emplace(cell);
  CellBlocks& entry = iterator->second;
  if (!is_new) return entry;
  const int shift = cell.layer == proto::LAYER_COARSE ? coarse_cell_shift : fine_cell_shift;
  const std::int32_t side = 1 << (shift - view_unit_shift);
  entry.cell = cell;
  entry.area = {cell.cell.x * side, cell.cell.y * side, (cell.cell.x + 1) * side,
                (cell.cell.y + 1) * side};
  return entry;
}

BlockTable::Arrival BlockTable::make_arrival(ObjectIndex index, BlockLocation source) {
  if (source.block != nullptr) vacate_element(source);
  return {index, floor_to_view_units(store_.get_elements()[index].pose.position), source};
}

void BlockTable::vacate_element(BlockLocation location) {
  ObjectBlock& block = *location.block;
  const ElementMask mask = to_mask(location.element);
  block.occupied &= ~mask;
  block.coupled &= ~mask;
  block.coupled_across_blocks &= ~mask;
  block.stepped &= ~mask;
  block.departed |= mask;
  mark_modified(block);
  if (block.occupied == 0) possibly_unused_cells_.push_back(block.cell);
}

// Makes `tile` an empty one without halves.
void BlockTable::evict_objects(Tile& tile, std::vector<Arrival>& arrivals) {
  for (Tile& half : tile.halves) evict_objects(half, arrivals);
  for (ObjectBlock* block : tile.blocks) {
    visit_elements(block->occupied, [&](std::uint32_t element) {
      arrivals.push_back(make_arrival(block->indexes[element], {block, element}));
    });
    block->has_tile = false;
  }
  tile = {};
}

// Tiles are split and merged before any of their elements is assigned, so that no object changes
// its location twice in a round.
void BlockTable::insert_arrivals(CellBlocks& entry, Tile& tile, const Rectangle& area,
                                 std::span<Arrival> arrivals) {
  if (arrivals.empty()) return;
  const std::int32_t width = area.max_x - area.min_x;
  const std::int32_t height = area.max_y - area.min_y;
  const bool is_split = !tile.halves.empty();
  const bool needs_split =
      height > min_tile_side && tile.count_objects() + arrivals.size() >
                                    (is_split ? max_merged_object_count : max_tile_object_count);
  std::vector<Arrival> all_objects;
  if (needs_split != is_split) {
    all_objects.assign(arrivals.begin(), arrivals.end());
    evict_objects(tile, all_objects);
    arrivals = all_objects;
  }
  if (needs_split) {
    tile.halves.resize(2);
    Rectangle lower = area;
    Rectangle upper = area;
    if (width == height) {
      lower.max_x = upper.min_x = area.min_x + width / 2;
    } else {
      lower.max_y = upper.min_y = area.min_y + height / 2;
    }
    // An evicted object may be in the margin, outside both halves.
    const std::span<Arrival> upper_arrivals =
        std::ranges::partition(arrivals, [&](const Arrival& arrival) {
          return width == height ? arrival.position.x < lower.max_x
                                 : arrival.position.y < lower.max_y;
        });
    insert_arrivals(entry, tile.halves[0], lower,
                    arrivals.first(arrivals.size() - upper_arrivals.size()));
    insert_arrivals(entry, tile.halves[1], upper, upper_arrivals);
    return;
  }
  for (const auto& [index, position, source] : arrivals) {
    ObjectBlock& block = acquire_block(entry, tile, area);
    NIMBARA_CHECK(block.bounds.contains(position),
                  "object index {} at ({}, {}) is outside the bounds of its block", index,
                  position.x, position.y);
    const BlockLocation location{
        &block, static_cast<std::uint32_t>(std::countr_zero(get_unused_elements(&block)))};
    block.occupied |= to_mask(location.element);
    block.indexes[location.element] = index;
    mark_modified(block);
    if (source.block != nullptr) source.block->departures.push_back({source.element, location});
    assignments_.push_back({index, location});
  }
}

// Returns a block of `tile` with an unused element.
ObjectBlock& BlockTable::acquire_block(CellBlocks& entry, Tile& tile, const Rectangle& area) {
  const auto available = std::ranges::find_if(tile.blocks, get_unused_elements);
  if (available != tile.blocks.end()) return **available;
  const auto spare = std::ranges::find_if(
      entry.blocks, [](const auto& block) { return !block->has_tile && block->departed == 0; });
  ObjectBlock& block = spare != entry.blocks.end() ? **spare : append_block(entry);
  block.has_tile = true;
  block.bounds = {std::max(area.min_x - tile_margin, entry.area.min_x),
                  std::max(area.min_y - tile_margin, entry.area.min_y),
                  std::min(area.max_x + tile_margin, entry.area.max_x),
                  std::min(area.max_y + tile_margin, entry.area.max_y)};
  return *tile.blocks.emplace_back(&block);
}

ObjectBlock& BlockTable::append_block(CellBlocks& entry) {
  if (unused_ids_.empty()) {
    unused_ids_.push_back(get_id_limit());
    blocks_by_id_.emplace_back();
  }
  auto block = std::make_unique<ObjectBlock>();
  block->cell = entry.cell;
  block->id = unused_ids_.back();
  unused_ids_.pop_back();
  blocks_by_id_[block->id] = block.get();
  if (!entry.blocks.empty()) {
    ObjectBlock& previous = *entry.blocks.back();
    previous.next = block.get();
    previous.has_new_next = true;
    mark_modified(previous);
  }
  return *entry.blocks.emplace_back(std::move(block));
}

void BlockTable::free_cell_if_unused(const Topic& cell) {
  const auto entry = cells_.find(cell);
  if (entry == cells_.end() || entry->second.viewer_count > 0) return;
  const auto& blocks = entry->second.blocks;
  if (std::ranges::any_of(blocks, [](const auto& block) { return block->occupied != 0; })) return;
  for (const auto& block : blocks) blocks_by_id_[unused_ids_.emplace_back(block->id)] = nullptr;
  cells_.erase(entry);
}

}  // namespace nimbara::gateway
