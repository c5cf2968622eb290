#include "protocol/codec/slice_list.h"

#include <algorithm>

#include "protocol/codec/movement.h"

namespace nimbara {
namespace {

using Slice = SliceList::Slice;

Cell get_slice_cell(const proto::MovementSlice& slice) {
  return {InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()};
}

// Drops the leading slices up to `cell`, and returns the first one that has it. No keys are
// repeated twice, so a small record can't expand to more than the previous step.
const Slice* take_slice(std::span<const Slice>& slices, const Cell& cell) {
  const Slice* found = nullptr;
  for (; !slices.empty() && slices.front().cell <= cell; slices = slices.subspan(1)) {
    if (found == nullptr && slices.front().cell == cell) found = slices.data();
  }
  return found;
}

bool is_uniform(std::string_view changes, std::size_t row_count) {
  return changes.size() == get_flag_byte_count(row_count) &&
         changes.find_first_not_of('\0') == std::string_view::npos;
}

}  // namespace

std::shared_ptr<const SliceList> SliceList::expand_batch(const proto::Batch& batch,
                                                         std::span<const Slice> previous) {
  auto list = std::make_shared<SliceList>();
  list->slices_.reserve(batch.slices().size());
  std::vector<RowKey> keys;
  std::size_t max_byte_count = 0;
  // Until the second loop, `rows` is what precedes the message's `changes`.
  for (const proto::MovementSlice& message : batch.slices()) {
    Slice& slice = list->slices_.emplace_back(Slice{get_slice_cell(message)});
    const Slice* base = take_slice(previous, slice.cell);
    if (message.has_changes()) {
      if (base == nullptr) return nullptr;
      slice = {slice.cell, base->row_count, base->key_byte_count, message.changes().empty(),
               base->get_keys()};
    } else {
      slice.rows = message.rows();
      slice.key_byte_count = static_cast<std::uint32_t>(decode_row_keys(slice.rows, keys));
      if (slice.key_byte_count == 0) return nullptr;
      slice.row_count = static_cast<std::uint32_t>(keys.size());
      slice.is_uniform = is_uniform(slice.get_changes(), slice.row_count);
    }
    max_byte_count +=
        slice.rows.size() + message.changes().size() + get_flag_byte_count(slice.row_count);
  }
  list->bytes_.resize(max_byte_count);
  char* output = list->bytes_.data();
  for (int index = 0; Slice & slice : list->slices_) {
    const proto::MovementSlice& message = batch.slices(index++);
    char* const begin = output;
    output += slice.rows.copy(output, slice.rows.size());
    output += message.has_changes() && slice.is_uniform
                  ? get_flag_byte_count(slice.row_count)
                  : message.changes().copy(output, message.changes().size());
    slice.rows = {begin, output};
  }
  return list;
}

void SliceList::omit_repeated_keys(proto::Batch& batch, std::span<const Slice> previous) {
  for (proto::MovementSlice& message : *batch.mutable_slices()) {
    const Slice* base = take_slice(previous, get_slice_cell(message));
    const std::string_view rows = message.rows();
    if (base == nullptr || !rows.starts_with(base->get_keys())) continue;
    const std::string_view changes = rows.substr(base->key_byte_count);
    message.set_changes(std::string(is_uniform(changes, base->row_count) ? "" : changes));
  }
}

void add_movement_slice(const Cell& cell, std::string rows, proto::Batch& batch) {
  proto::MovementSlice& slice = *batch.add_slices();
  slice.set_instance(to_number(cell.instance));
  slice.set_cell_x(cell.x);
  slice.set_cell_y(cell.y);
  slice.set_rows(std::move(rows));
}

}  // namespace nimbara
