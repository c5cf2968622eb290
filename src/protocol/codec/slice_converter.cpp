#include "protocol/codec/slice_converter.h"

#include <utility>

#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

using Slice = SliceList::Slice;

// Drops the leading slices up to `cell`, and returns the first one that has it.
const Slice* take_slice(std::span<const Slice>& slices, const Cell& cell) {
  const Slice* found = nullptr;
  for (; !slices.empty() && slices.front().cell <= cell; slices = slices.subspan(1)) {
    if (found == nullptr && slices.front().cell == cell) found = slices.data();
  }
  return found;
}

}  // namespace

std::optional<std::string> convert_slices(const proto::Batch& batch,
                                          std::span<const Slice> previous) {
  std::string movement;
  const Slice* first_unused_base = previous.data();
  std::vector<MovementRow> rows;
  KeyEdits edits;
  ColumnWriter columns;
  std::string body;
  for (const proto::MovementSlice& message : batch.slices()) {
    const Cell cell{InstanceId{message.instance()}, message.cell_x(), message.cell_y()};
    const Slice* base = take_slice(previous, cell);
    std::size_t base_distance = 0;
    rows.clear();
    body.clear();
    if (message.has_changes()) {
      if (base == nullptr) return std::nullopt;
      base_distance = base + 1 - std::exchange(first_unused_base, base + 1);
      rows.resize(message.changes().empty() ? 0 : base->keys.size());
      if (!decode_row_changes(message.changes(), rows)) return std::nullopt;
    } else {
      if (!decode_movement(message.rows(), rows)) return std::nullopt;
      edits.clear_edits();
      for (const MovementRow& row : rows) edits.entering_keys.push_back({row.id, row.epoch});
      edits.write_edits(/*base_row_count=*/0, body);
    }
    columns.add_rows(rows);
    columns.write_columns(rows.size(), body);
    append_packed_slice(base_distance, cell, {body, !message.has_changes()}, movement);
  }
  return movement;
}

}  // namespace nimbara
