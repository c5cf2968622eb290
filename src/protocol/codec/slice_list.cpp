#include "protocol/codec/slice_list.h"

#include <utility>

#include "core/prefetch.h"
#include "protocol/codec/change_columns.h"
#include "protocol/codec/slice_converter.h"

namespace nimbara {

// Append-only, so the spans of earlier steps stay valid. Unlike a vector, it writes each key once.
struct SliceList::KeyBuffer {
  explicit KeyBuffer(std::size_t capacity)
      : capacity(capacity), keys(std::allocator<RowKey>().allocate(capacity)) {}
  KeyBuffer(const KeyBuffer&) = delete;
  KeyBuffer& operator=(const KeyBuffer&) = delete;
  ~KeyBuffer() { std::allocator<RowKey>().deallocate(keys, capacity); }

  [[nodiscard]] RowKey* take_keys(std::size_t count) {
    return keys + std::exchange(used_count, used_count + count);
  }

  std::size_t capacity;
  std::size_t used_count = 0;
  RowKey* keys;
};

std::shared_ptr<SliceList> SliceList::read_batch(const proto::Batch& batch,
                                                 const SliceList* previous) {
  auto list = std::make_shared<SliceList>();
  std::span<const Slice> bases;
  if (previous != nullptr) {
    bases = previous->slices_;
    list->key_buffer_ = previous->key_buffer_;
  }
  list->bytes_ = batch.movement();
  if (!batch.slices().empty()) {
    std::optional<std::string> movement = convert_slices(batch, bases);
    if (!movement || !batch.movement().empty()) return nullptr;
    list->bytes_ = *std::move(movement);
  }
  const std::optional<std::size_t> key_count = list->read_slices(bases);
  return key_count && list->read_bodies(list->allocate_keys(*key_count)) ? list : nullptr;
}

// Until read_bodies, a slice has the keys of its base, and an edit_byte_count of 0 or 1.
std::optional<std::size_t> SliceList::read_slices(std::span<const Slice> bases) {
  slices_.reserve(bases.size() + bases.size() / 16 + 1);
  prefetch_range(bases);
  std::size_t key_count = 0;
  VarintReader reader(bytes_);
  while (reader.get_remaining_byte_count() > 0) {
    const std::uint64_t base_distance = reader.read_varint();
    if (base_distance > bases.size()) return std::nullopt;
    if (base_distance == 0) {
      slices_.push_back({{InstanceId{static_cast<std::uint32_t>(reader.read_varint())},
                          reader.read_signed_varint(), reader.read_signed_varint()}});
    } else {
      slices_.push_back(bases[base_distance - 1]);
      bases = bases.subspan(base_distance);
    }
    Slice& slice = slices_.back();
    const SliceBody body = SliceBody::read_body(reader);
    slice.body = body.bytes;
    slice.edit_byte_count = body.has_edits ? 1 : 0;
    if (!body.has_edits) continue;
    VarintReader edits(body.bytes);
    const std::uint64_t leave_count = edits.read_varint();
    const std::uint64_t enter_count = edits.read_varint();
    if (enter_count > body.bytes.size()) return std::nullopt;
    key_count += slice.keys.size() + enter_count - std::min(enter_count, leave_count);
    prefetch_range(slice.keys);
  }
  return reader.has_failed() ? std::nullopt : std::optional(key_count);
}

// A full buffer is replaced by one with the keys of this step, and room for three times as many.
RowKey* SliceList::allocate_keys(std::size_t key_count) {
  if (!key_buffer_ || key_buffer_->capacity - key_buffer_->used_count < key_count) {
    std::size_t kept_count = 0;
    for (const Slice& slice : slices_) kept_count += slice.has_edits() ? 0 : slice.keys.size();
    // The previous step still owns the old one.
    key_buffer_ = std::make_shared<KeyBuffer>(4 * (kept_count + key_count));
    for (Slice& slice : slices_) {
      if (slice.has_edits()) continue;
      RowKey* const keys = key_buffer_->take_keys(slice.keys.size());
      std::ranges::copy(slice.keys, keys);
      slice.keys = {keys, slice.keys.size()};
    }
  }
  return key_buffer_->take_keys(key_count);
}

bool SliceList::read_bodies(RowKey* new_keys) {
  KeyEdits edits;
  for (Slice& slice : slices_) {
    std::string_view columns = slice.body;
    if (slice.has_edits()) {
      const std::size_t base_row_count = slice.keys.size();
      if (!edits.take_edits(base_row_count, columns)) return false;
      slice.edit_byte_count = static_cast<std::uint32_t>(slice.body.size() - columns.size());
      std::ranges::copy(slice.keys, new_keys);
      edits.edit_rows(new_keys, base_row_count, std::identity{});
      const std::span keys = slice.keys = {new_keys, edits.get_row_count(base_row_count)};
      new_keys += keys.size();
      for (const std::size_t row : edits.entering_rows) {
        if (keys[row].id <= (row == 0 ? ObjectId{} : keys[row - 1].id)) return false;
        if (row + 1 < keys.size() && keys[row + 1].id <= keys[row].id) return false;
      }
    }
    if (!columns.empty() && !are_columns_well_formed(columns, slice.keys.size())) return false;
  }
  return true;
}

void SliceList::write_expanded_slices(proto::Batch& batch) const {
  batch.clear_slices();
  for (const Slice& slice : slices_) {
    const std::vector<MovementRow> rows = expand_rows(slice.keys, slice.get_columns());
    add_movement_slice(slice.cell, encode_movement(rows), batch);
    for (const MovementRow& row : rows) {
      if (!row.posture) continue;
      proto::MovementSlice::RowPosture& message = *batch.mutable_slices()->rbegin()->add_postures();
      message.set_object(to_number(row.id));
      *message.mutable_posture() = to_proto(*row.posture);
    }
  }
}

void add_movement_slice(const Cell& cell, std::string rows, proto::Batch& batch) {
  proto::MovementSlice& slice = *batch.add_slices();
  slice.set_instance(to_number(cell.instance));
  slice.set_cell_x(cell.x);
  slice.set_cell_y(cell.y);
  slice.set_rows(std::move(rows));
}

void append_packed_slice(std::size_t base_distance, const Cell& cell, const SliceBody& body,
                         std::string& movement) {
  append_varint(base_distance, movement);
  if (base_distance == 0) {
    append_varint(to_number(cell.instance), movement);
    append_varint(encode_zigzag(cell.x), movement);
    append_varint(encode_zigzag(cell.y), movement);
  }
  body.write_body(movement);
}

}  // namespace nimbara
