#include "simulation/slice_builder.h"

#include <algorithm>

#include "protocol/slice_list.h"

namespace nimbara::simulation {

void SliceBuilder::write_slices(proto::Batch& batch) {
  std::vector<Cell> cells;
  for (const auto& [cell, rows] : rows_by_cell_) {
    if (!rows.empty()) cells.push_back(cell);
  }
  std::ranges::sort(cells);
  for (const Cell& cell : cells) {
    std::vector<MovementRow>& rows = rows_by_cell_.at(cell);
    const auto unsorted = std::ranges::is_sorted_until(rows, {}, &MovementRow::id);
    std::ranges::sort(unsorted, rows.end(), {}, &MovementRow::id);
    std::ranges::inplace_merge(rows, unsorted, {}, &MovementRow::id);
    add_movement_slice(cell, encode_movement(rows), batch);
    rows.clear();
  }
}

void SliceBuilder::release_buffers() { *this = {}; }

void SliceBuilder::select_cell(const Cell& cell) {
  current_cell_ = cell;
  current_rows_ = &rows_by_cell_[cell];
}

}  // namespace nimbara::simulation
