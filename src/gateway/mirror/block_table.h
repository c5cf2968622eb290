// The blocks of every cell that has a visible object or a viewer. A crowded cell is halved
// repeatedly into tiles of one block each, so that the objects of a block are close together and
// most viewers need all of them at the same rate.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "gateway/mirror/object_block.h"

namespace nimbara::gateway {

// While a cell has a viewer, and until the end of that round, its list of blocks only grows.
class BlockTable {
 public:
  struct Assignment {
    ObjectIndex index = 0;
    BlockLocation location;
  };

  explicit BlockTable(const ObjectStore& store) : store_(store) {}

  // Returns the first block of `cell`.
  [[nodiscard]] const ObjectBlock& add_viewer(const Topic& cell);
  void remove_viewer(const Topic& cell);

  // Queues a visible object for assign_elements. `source` has no block if it was invisible.
  void move_object(ObjectIndex index, BlockLocation source);
  // For an object that is no longer visible.
  void remove_object(BlockLocation location);
  // Returns the new locations of the queued objects, and of those whose tile was split or merged.
  // Call it once per round.
  [[nodiscard]] std::vector<Assignment> assign_elements();
  // Call it for a block whose objects or masks of the current round change.
  void mark_modified(ObjectBlock& block) {
    if (std::exchange(block.is_modified, true)) return;
    block.has_current_contents.store(false, std::memory_order_relaxed);
    modified_blocks_.push_back(&block);
  }
  // Clears the masks of the round, and frees the cells without objects and viewers.
  void finish_round();

  // Exceeds every ObjectBlock::id.
  [[nodiscard]] std::uint32_t get_id_limit() const { return blocks_by_id_.size(); }
  // Returns null for id 0, and for an id that is not in use.
  [[nodiscard]] ObjectBlock* find_block(std::uint32_t id) const { return blocks_by_id_[id]; }

 private:
  struct Arrival {
    ObjectIndex index = 0;
    Vector3 position;  // As for ObjectBlock::bounds.
    BlockLocation source;
  };
  // Has either two halves or blocks.
  struct Tile {
    [[nodiscard]] std::size_t count_objects() const;

    std::vector<Tile> halves;
    std::vector<ObjectBlock*> blocks;
  };
  struct CellBlocks {
    Topic cell;
    Rectangle area;  // In view units.
    std::vector<std::unique_ptr<ObjectBlock>> blocks;
    Tile root;
    std::vector<Arrival> arrivals;
    std::size_t viewer_count = 0;
  };

  [[nodiscard]] CellBlocks& open_cell(const Topic& cell);
  [[nodiscard]] Arrival make_arrival(ObjectIndex index, BlockLocation source);
  void vacate_element(BlockLocation location);
  void evict_objects(Tile& tile, std::vector<Arrival>& arrivals);
  void insert_arrivals(CellBlocks& entry, Tile& tile, const Rectangle& area,
                       std::span<Arrival> arrivals);
  [[nodiscard]] ObjectBlock& acquire_block(CellBlocks& entry, Tile& tile, const Rectangle& area);
  ObjectBlock& append_block(CellBlocks& entry);
  void free_cell_if_unused(const Topic& cell);

  const ObjectStore& store_;
  std::map<Topic, CellBlocks> cells_;
  std::vector<CellBlocks*> cells_with_arrivals_;
  std::vector<Assignment> assignments_;
  std::vector<ObjectBlock*> modified_blocks_;
  std::vector<Topic> possibly_unused_cells_;
  std::vector<std::uint32_t> unused_ids_;
  std::vector<ObjectBlock*> blocks_by_id_{nullptr};
};

// Converts quanta to the view units of ObjectBlock::bounds.
[[nodiscard]] constexpr Vector3 floor_to_view_units(Vector3 quanta) {
  return {quanta.x >> view_unit_shift, quanta.y >> view_unit_shift, quanta.z >> view_unit_shift};
}

}  // namespace nimbara::gateway
