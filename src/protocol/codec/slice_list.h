// The movement slices of one batch, each with its keys.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/geometry.h"
#include "protocol/record.pb.h"

namespace nimbara {

class SliceList {
 public:
  struct Slice {
    Cell cell;
    std::uint32_t row_count = 0;
    std::uint32_t key_byte_count = 0;
    bool is_uniform = false;  // The changes are well-formed, and no row has a value.
    std::string_view rows;    // See protocol/movement.h. The keys are well-formed.

    [[nodiscard]] std::string_view get_keys() const { return rows.substr(0, key_byte_count); }
    [[nodiscard]] std::string_view get_changes() const { return rows.substr(key_byte_count); }
  };

  SliceList() = default;
  SliceList(const SliceList&) = delete;
  SliceList& operator=(const SliceList&) = delete;

  // A slice with only `changes` gets the keys of its cell in `previous`; it is found if the cells
  // of both batches ascend. Returns null if keys are missing or malformed.
  [[nodiscard]] static std::shared_ptr<const SliceList> expand_batch(
      const proto::Batch& batch, std::span<const Slice> previous);
  // The inverse, for a batch whose slices are well-formed `rows`.
  static void omit_repeated_keys(proto::Batch& batch, std::span<const Slice> previous);

  [[nodiscard]] std::span<const Slice> get_slices() const { return slices_; }

 private:
  std::string bytes_;
  std::vector<Slice> slices_;
};

// Appends a slice with these encoded rows.
void add_movement_slice(const Cell& cell, std::string rows, proto::Batch& batch);

}  // namespace nimbara
