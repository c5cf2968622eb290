// The objects that one client has in view, and which of their changes it lacks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "gateway/mirror/mirrored_world.h"
#include "gateway/view/record_cache.h"
#include "gateway/view/row_writer.h"

namespace nimbara::gateway {

struct ViewedBlock {
  const ObjectBlock* block = nullptr;  // Null if the block number is unused.
  ElementMask in_view = 0;
  ElementMask changed = 0;   // The objects in view that have changed since they were sent.
  ElementMask selected = 0;  // For the frame that is being written.

  // The selected objects that are changed or enter the view.
  [[nodiscard]] ElementMask get_outgoing() const { return selected & (changed | ~in_view); }
};

// Memory that the views on one worker use in turn.
struct ViewWorkspace {
  // Drops the encodings of earlier rounds.
  void enter_round(std::uint64_t number) {
    if (std::exchange(round_number, number) == number) return;
    rows.clear_shared_columns();
    records.clear_records();
  }

  std::uint64_t round_number = 0;
  // By ObjectBlock::id: the block numbers of the current view, among stale ones of other views.
  std::vector<std::uint32_t> block_numbers;
  std::vector<std::uint32_t> pending_block_numbers;  // Their SentBlock is being prefetched.
  RowWriter rows;
  RecordCache records;
};

// The constructor, the destructor and replace_cells modify the world. The other methods of
// different views may run concurrently.
class ClientView {
 public:
  explicit ClientView(MirroredWorld& world) : world_(world) {}
  ~ClientView() { replace_cells({}); }
  ClientView(const ClientView&) = delete;
  ClientView& operator=(const ClientView&) = delete;

  [[nodiscard]] std::size_t count_objects() const;
  // `cells` is ascending. Call it at most once per round, before read_changes.
  void replace_cells(std::vector<Topic> cells);
  // Call it once in every round, from the first replace_cells on.
  void read_changes(ViewWorkspace& workspace);

  // The remaining methods follow read_changes, with the same workspace.
  // Indexed by block number.
  [[nodiscard]] std::span<ViewedBlock> get_blocks() { return blocks_; }
  [[nodiscard]] ViewedBlock* find_block(const ObjectBlock* block, const ViewWorkspace& workspace);
  void remove_objects(ViewedBlock& viewed, ElementMask elements);
  // Writes the handle changes and the outgoing objects, and clears the selection.
  void write_frame(ViewWorkspace& workspace, proto::Frame& frame);

 private:
  // The part of a ViewedBlock that most rounds don't read.
  struct alignas(64) SentBlock {
    SentStates states;
    // Subsets of in_view, which accumulate the block's masks until the object is sent.
    ElementMask needs_details = 0;
    ElementMask needs_record = 0;
  };
  struct HandleChange {
    ViewHandle source = 0;
    std::int32_t destination = no_destination_handle;
  };

  [[nodiscard]] std::uint32_t get_block_number(const ViewedBlock& viewed) const {
    return static_cast<std::uint32_t>(&viewed - blocks_.data());
  }
  [[nodiscard]] ViewHandle get_handle(const ViewedBlock& viewed, std::uint32_t element) const {
    return get_block_number(viewed) * block_element_count + element;
  }
  void clear_changes(ViewedBlock& viewed, ElementMask elements);
  void add_blocks(const ObjectBlock* first, ViewWorkspace* workspace);
  void follow_departures(ViewedBlock& source, const ViewWorkspace& workspace);
  void release_dropped_blocks();
  void write_records(const ViewedBlock& viewed, ElementMask records, ElementMask details,
                     RecordCache& cache, std::string& bytes) const;
  void write_block(ViewedBlock& viewed, ViewWorkspace& workspace, proto::Frame& frame);

  MirroredWorld& world_;
  std::vector<ViewedBlock> blocks_;
  std::vector<SentBlock> sent_blocks_;                // Parallel to blocks_.
  std::vector<HandleChange> handle_changes_;          // Since the latest frame, in order.
  std::vector<std::uint32_t> dropped_block_numbers_;  // The view no longer has their cells.
  std::vector<std::uint32_t> unused_block_numbers_;
  std::vector<Topic> cells_;
};

}  // namespace nimbara::gateway
