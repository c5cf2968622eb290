// Checks and applies the slices of one batch, through the store's motion blocks.
#pragma once

#include "authority/editor/store_editor.h"
#include "authority/state/apply_result.h"

namespace nimbara {

// Every row is fenced by its key. Only the vacant rows of a block need that check: an occupied one
// has passed it with the same key, and any change of its object's grant would have vacated it.
class MovementApplier {
 public:
  // It sets the membership of each of `slices`.
  MovementApplier(ObjectStore& store, const Writer& writer, Tick tick, SliceList& slices);
  MovementApplier(const MovementApplier&) = delete;
  MovementApplier& operator=(const MovementApplier&) = delete;
  ~MovementApplier();

  // Changes no object. Throws Rejection.
  void check_rows();
  // Call it after check_rows, before the store changes again. Adds to `result` the changes and
  // steps of the objects that `editor` has not touched.
  void move_objects(const StoreEditor& editor, ApplyResult& result);

 private:
  using BlockNumber = MotionBlocks::BlockNumber;
  using Slice = SliceList::Slice;
  struct VacantRow {
    const Slice* slice = nullptr;
    std::uint32_t row = 0;
    ObjectIndex index = absent_object_index;
  };
  // A member whose step has ended outside `cell`.
  struct Departure {
    ObjectIndex index = 0;
    Cell cell;
  };
  // A row that has passed its deadline.
  struct DueRow {
    const Slice* slice = nullptr;
    std::uint32_t row = 0;
  };

  // Gives `slice` a block with one row for each of its keys.
  void prepare_block(Slice& slice);
  void edit_block(const Slice& slice);
  void collect_vacant_rows(const Slice& slice, const MotionBlock& block);
  void check_vacant_rows();
  void prefetch_players(std::span<const Slice* const> slices, ApplyResult& result) const;
  void step_block(const Slice& slice, MotionBlock& block);
  // For a block with deadlines, after its step.
  void collect_due_rows(const Slice& slice, MotionBlock& block);
  void check_due_rows();
  // For a block without deadlines, after its step.
  void visit_rows(const Slice& slice, MotionBlock& block, ApplyResult& result);
  void finish_changes(const StoreEditor& editor, ApplyResult& result);

  ObjectStore& store_;
  MotionBlocks& blocks_;
  const Writer& writer_;
  Tick tick_;
  std::uint64_t batch_number_;
  std::span<Slice> slices_;
  std::vector<BlockNumber> pinned_numbers_;
  std::vector<VacantRow> vacant_rows_;
  std::vector<DueRow> due_rows_;
  std::vector<Departure> departures_;
  KeyEdits edits_;  // The edits of the slice in prepare_block.
};

}  // namespace nimbara
