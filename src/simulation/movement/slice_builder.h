// Groups the movement rows of one step by fine cell.
#pragma once

#include <vector>

#include "protocol/codec/movement.h"
#include "protocol/record.pb.h"

namespace nimbara::simulation {

class SliceBuilder {
 public:
  // Returns a blank row in the slice of `pose`, the object's pose before the step. It is fastest
  // for rows in the order of cell and then id.
  [[nodiscard]] MovementRow& add_row(const Pose& pose) {
    const Cell cell = get_cell(pose, fine_cell_shift);
    if (runs_.empty() || cell != runs_.back().cell) [[unlikely]]
      runs_.push_back({cell, rows_.size()});
    ++runs_.back().row_count;
    return rows_.emplace_back();
  }
  // Adds the slices to `batch` in cell order, and keeps the buffers for the next step.
  void write_slices(proto::Batch& batch);

 private:
  // Consecutive rows with one cell.
  struct Run {
    Cell cell;
    std::size_t first_index = 0;
    std::size_t row_count = 0;
    auto operator<=>(const Run&) const = default;
  };

  std::vector<MovementRow> rows_;
  std::vector<Run> runs_;
  std::vector<MovementRow> merged_rows_;  // A buffer for a cell with several runs.
};

}  // namespace nimbara::simulation
