// The blocks of every cell that has a visible object or a viewer.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "gateway/mirror/object_block.h"

namespace nimbara::gateway {

// While a cell has a viewer, and until the end of that round, its list of blocks only grows.
class BlockTable {
 public:
  // Returns the first block of `cell`.
  [[nodiscard]] const ObjectBlock& add_viewer(const Topic& cell);
  void remove_viewer(const Topic& cell);

  [[nodiscard]] BlockLocation allocate_element(const Topic& cell, ObjectIndex index);
  // `destination` has no block if the object is no longer visible.
  void vacate_element(BlockLocation location, BlockLocation destination);
  // Call it for a block whose masks of the current round change.
  void mark_modified(ObjectBlock& block) {
    if (!std::exchange(block.is_modified, true)) modified_blocks_.push_back(&block);
  }
  // Clears the masks of the round, and frees the cells without objects and viewers.
  void finish_round();

  // Exceeds every ObjectBlock::id.
  [[nodiscard]] std::uint32_t get_id_limit() const { return id_limit_; }

 private:
  struct CellBlocks {
    std::vector<std::unique_ptr<ObjectBlock>> blocks;
    std::size_t viewer_count = 0;
  };

  ObjectBlock& append_block(const Topic& cell, CellBlocks& entry);
  void free_cell_if_unused(const Topic& cell);

  std::map<Topic, CellBlocks> cells_;
  std::vector<ObjectBlock*> modified_blocks_;
  std::vector<Topic> possibly_unused_cells_;
  std::vector<std::uint32_t> unused_ids_;
  std::uint32_t id_limit_ = 0;
};

}  // namespace nimbara::gateway
