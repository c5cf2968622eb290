#include "gateway/mirror/block_table.h"

namespace nimbara::gateway {

const ObjectBlock& BlockTable::add_viewer(const Topic& cell) {
  CellBlocks& entry = cells_[cell];
  ++entry.viewer_count;
  return entry.blocks.empty() ? append_block(cell, entry) : *entry.blocks.front();
}

void BlockTable::remove_viewer(const Topic& cell) {
  if (--cells_.at(cell).viewer_count == 0) possibly_unused_cells_.push_back(cell);
}

BlockLocation BlockTable::allocate_element(const Topic& cell, ObjectIndex index) {
  CellBlocks& entry = cells_[cell];
  const auto get_unused = [](const auto& block) { return ~(block->occupied | block->departed); };
  const auto available = std::ranges::find_if(entry.blocks, get_unused);
  ObjectBlock& block = available != entry.blocks.end() ? **available : append_block(cell, entry);
  const auto element = static_cast<std::uint32_t>(std::countr_zero(get_unused(&block)));
  block.occupied |= to_mask(element);
  block.indexes[element] = index;
  return {&block, element};
}

void BlockTable::vacate_element(BlockLocation location, BlockLocation destination) {
  ObjectBlock& block = *location.block;
  const ElementMask mask = to_mask(location.element);
  block.occupied &= ~mask;
  block.coupled &= ~mask;
  block.stepped &= ~mask;
  block.departed |= mask;
  block.departures.push_back({location.element, destination});
  mark_modified(block);
  if (block.occupied == 0) possibly_unused_cells_.push_back(block.cell);
}

void BlockTable::finish_round() {
  for (ObjectBlock* block : modified_blocks_) {
    if (block->departed != 0) block->departures.clear();
    block->changed = block->wrapped = block->needs_record = block->departed = 0;
    block->is_modified = false;
  }
  modified_blocks_.clear();
  for (const Topic& cell : possibly_unused_cells_) free_cell_if_unused(cell);
  possibly_unused_cells_.clear();
}

ObjectBlock& BlockTable::append_block(const Topic& cell, CellBlocks& entry) {
  if (unused_ids_.empty()) unused_ids_.push_back(id_limit_++);
  auto block = std::make_unique<ObjectBlock>();
  block->cell = cell;
  block->id = unused_ids_.back();
  unused_ids_.pop_back();
  if (!entry.blocks.empty()) entry.blocks.back()->next = block.get();
  return *entry.blocks.emplace_back(std::move(block));
}

void BlockTable::free_cell_if_unused(const Topic& cell) {
  const auto entry = cells_.find(cell);
  if (entry == cells_.end() || entry->second.viewer_count > 0) return;
  const auto& blocks = entry->second.blocks;
  if (std::ranges::any_of(blocks, [](const auto& block) { return block->occupied != 0; })) return;
  for (const auto& block : blocks) unused_ids_.push_back(block->id);
  cells_.erase(entry);
}

}  // namespace nimbara::gateway
