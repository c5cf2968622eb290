#include "simulation/movement/slice_builder.h"

#include <algorithm>

#include "protocol/codec/slice_list.h"

namespace nimbara::simulation {

void SliceBuilder::write_slices(proto::Batch& batch) {
  if (!std::ranges::is_sorted(runs_)) std::ranges::sort(runs_);
  const auto get_rows = [&](const Run& run) {
    return std::span(rows_).subspan(run.first_index, run.row_count);
  };
  for (auto first = runs_.begin(), last = first; first != runs_.end(); first = last) {
    last =
        std::find_if(first, runs_.end(), [&](const Run& run) { return run.cell != first->cell; });
    std::span<MovementRow> rows = get_rows(*first);
    if (last - first > 1) {
      merged_rows_.clear();
      for (const Run& run : std::span(first, last))
        std::ranges::copy(get_rows(run), std::back_inserter(merged_rows_));
      rows = merged_rows_;
    }
    const auto unsorted = std::ranges::is_sorted_until(rows, {}, &MovementRow::id);
    std::ranges::sort(unsorted, rows.end(), {}, &MovementRow::id);
    std::ranges::inplace_merge(rows, unsorted, {}, &MovementRow::id);
    add_movement_slice(first->cell, encode_movement(rows), batch);
  }
  rows_.clear();
  runs_.clear();
}

}  // namespace nimbara::simulation
