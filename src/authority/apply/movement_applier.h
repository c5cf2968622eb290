// Checks and applies the slices of one batch, through the store's motion blocks.
#pragma once

#include "authority/editor/store_editor.h"
#include "authority/state/apply_result.h"

namespace nimbara {

// A slice with the keys of an intact block passes every check of its rows by that comparison,
// because any change of a member's grant would have released it.
class MovementApplier {
 public:
  // Checks the slices, and changes no object. Throws Rejection.
  MovementApplier(ObjectStore& store, const Writer& writer, Tick tick, const SliceList& slices);

  // Call it before the store changes again. Adds to `result` the changes of the objects that
  // `editor` has not touched.
  void move_objects(const StoreEditor& editor, ApplyResult& result);

 private:
  using BlockNumber = MotionBlocks::BlockNumber;
  using Slice = SliceList::Slice;
  // A row that needs its Object.
  struct NotableRow {
    ObjectIndex index = 0;
    Cell cell;
    std::uint64_t move_sequence_increase = 0;
    bool has_left_cell = false;
  };

  void decode_changes();
  void find_likely_blocks();
  [[nodiscard]] BlockNumber find_block(ObjectId id) const;
  [[nodiscard]] bool can_continue(BlockNumber number, const Slice& slice) const;
  [[nodiscard]] BlockNumber rebuild_block(BlockNumber number, const Slice& slice);
  void keep_members(const MotionBlock& old_block, MotionBlock& block);
  void admit_member(const RowKey& key, const MotionBlock& block, MotionBlock::Member& member);
  void step_block(MotionBlock& block, std::span<const RowChange> changes);
  void finish_notable_rows(const StoreEditor& editor, ApplyResult& result);

  ObjectStore& store_;
  MotionBlocks& blocks_;
  const Writer& writer_;
  Tick tick_;
  std::uint64_t batch_number_;
  std::span<const Slice> slices_;
  std::vector<BlockNumber> block_numbers_;  // By slice; no_block for one without rows.
  std::vector<RowChange> changes_;          // Of the slices that are not uniform.
  std::vector<NotableRow> notable_rows_;

  // Buffers of rebuild_block.
  std::vector<RowKey> keys_;
  std::vector<RowKey> old_keys_;
  std::vector<ObjectIndex> dropped_indexes_;
};

}  // namespace nimbara
