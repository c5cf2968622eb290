// The movement slices of one batch, each with its keys.
//
// Batch.movement is a sequence of slices. Each may continue the keys of its *base*, a slice of the
// previous step (protocol/codec/step_history.h), and then has that slice's cell:
//
//   varint   0 without a base; else the base's position in the previous step, counted from 1, minus
//            that of the batch's preceding base, if any
//   varints  only without a base: instance, cell x and cell y (both zigzag)
//   body     see SliceBody in protocol/codec/key_edits.h. The edited ids must ascend strictly.
#pragma once

#include <memory>

#include "protocol/codec/key_edits.h"
#include "protocol/record.pb.h"

namespace nimbara {

[[nodiscard]] inline bool has_slices(const proto::Batch& batch) {
  return !batch.movement().empty() || !batch.slices().empty();
}

// Identifies a list of keys within one replica process. Records and checkpoints don't contain it.
struct Membership {
  std::uint64_t version = 0;  // Rises with each change of the block's keys; 0 if there is no block.
  std::uint32_t block_number = 0;
  // The slice's edits lead from the preceding version to this one. Without edits, the base had it.
  bool is_continued = false;
};

// Another thread may read a list while the lists of later steps are built.
class SliceList {
 public:
  struct Slice {
    Cell cell;
    std::uint32_t edit_byte_count = 0;
    std::span<const RowKey> keys;
    std::string_view body;  // Well-formed.
    Membership membership;  // The base's, until the log applies the slice.

    [[nodiscard]] bool has_edits() const { return edit_byte_count != 0; }
    [[nodiscard]] std::string_view get_columns() const {
      return {body.data() + edit_byte_count, body.size() - edit_byte_count};
    }
  };

  SliceList() = default;
  SliceList(const SliceList&) = delete;
  SliceList& operator=(const SliceList&) = delete;

  // Reads either form of the batch's slices. `previous` is its previous step, or null. Returns null
  // if a slice is malformed or lacks its base.
  [[nodiscard]] static std::shared_ptr<SliceList> read_batch(const proto::Batch& batch,
                                                             const SliceList* previous);
  // Replaces batch.slices by messages with `rows` and `postures`.
  void write_expanded_slices(proto::Batch& batch) const;

  [[nodiscard]] std::span<const Slice> get_slices() const { return slices_; }
  [[nodiscard]] std::span<Slice> get_slices() { return slices_; }

 private:
  struct KeyBuffer;

  // Returns the number of keys that the edited slices need room for, or nothing if one is
  // malformed.
  [[nodiscard]] std::optional<std::size_t> read_slices(std::span<const Slice> bases);
  [[nodiscard]] RowKey* allocate_keys(std::size_t key_count);
  [[nodiscard]] bool read_bodies(RowKey* new_keys);

  std::string bytes_;
  std::vector<Slice> slices_;
  // Shared with neighbouring steps, so that only the keys of edited slices are copied.
  std::shared_ptr<KeyBuffer> key_buffer_;
};

// Appends a slice with these encoded rows to Batch.slices.
void add_movement_slice(const Cell& cell, std::string rows, proto::Batch& batch);
// Appends a slice to Batch.movement. `base_distance` is its first varint.
void append_packed_slice(std::size_t base_distance, const Cell& cell, const SliceBody& body,
                         std::string& movement);

}  // namespace nimbara
