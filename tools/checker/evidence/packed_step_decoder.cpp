#include "tools/checker/evidence/packed_step_decoder.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

#include "tools/checker/evidence/movement_decoder.h"

namespace nimbara::bench {
namespace {

using Keys = std::vector<std::pair<ObjectId, Epoch>>;
using Postures = std::map<std::size_t, proto::Posture>;  // By row.

enum Field : std::uint8_t { horizontal, vertical, heading, move_sequence, posture };

struct MalformedStep {};

void require_format(bool condition) {
  if (!condition) throw MalformedStep{};
}

class StepReader {
 public:
  explicit StepReader(std::string_view bytes) : bytes_(bytes) {}

  std::uint32_t read_bits(unsigned count) {
    for (; bit_count_ < count; bit_count_ += 8) {
      bits_ |= std::uint64_t{static_cast<std::uint8_t>(read_bytes(1)[0])} << bit_count_;
    }
    const auto value = static_cast<std::uint32_t>(bits_ & ((std::uint64_t{1} << count) - 1));
    bits_ >>= count;
    bit_count_ -= count;
    return value;
  }

  // Starts at the next whole byte.
  std::uint64_t read_varint(std::uint64_t max_value = UINT64_MAX) {
    bits_ = bit_count_ = 0;
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      require_format(shift < 64);
      value |= std::uint64_t{read_bits(7)} << shift;
      if (read_bits(1) == 0) break;
    }
    require_format(value <= max_value);
    return value;
  }

  std::string_view read_bytes(std::size_t count) {
    require_format(count <= bytes_.size());
    bytes_.remove_prefix(count);
    return {bytes_.data() - count, count};
  }

  [[nodiscard]] std::size_t get_remaining_byte_count() const { return bytes_.size(); }

 private:
  std::string_view bytes_;
  std::uint64_t bits_ = 0;
  unsigned bit_count_ = 0;
};

std::int32_t to_signed(std::uint64_t zigzag) {
  return static_cast<std::int32_t>((zigzag >> 1U) ^ (0 - (zigzag & 1U)));
}

void append_unsigned(std::uint64_t value, std::string& bytes) {
  for (; value > 127; value /= 128) bytes.push_back(static_cast<char>(value % 128 + 128));
  bytes.push_back(static_cast<char>(value));
}

void append_signed(std::int64_t value, std::string& bytes) {
  append_unsigned(value < 0 ? -2 * value - 1 : 2 * value, bytes);
}

Keys read_entering_keys(StepReader& input) {
  Keys keys(input.read_varint(input.get_remaining_byte_count()));
  std::uint64_t id = 0;
  for (auto& key : keys) key.first = ObjectId{id += input.read_varint(UINT64_MAX - id)};
  for (auto key = keys.begin(); key != keys.end();) {
    const std::uint64_t head = input.read_varint();
    std::uint64_t run_length = head % 2 == 0 ? 1 : input.read_varint(keys.end() - key);
    require_format(run_length > 0);
    for (; run_length > 0; --run_length) (key++)->second = Epoch{head / 2};
  }
  return keys;
}

// Moves the rows that the next index skips from `source` to `destination`.
void copy_skipped_rows(StepReader& input, std::span<Keys::value_type>& source, Keys& destination) {
  const std::size_t count = input.read_varint(source.size());
  std::ranges::copy(source.first(count), std::back_inserter(destination));
  source = source.subspan(count);
}

void apply_edits(StepReader& input, Keys& keys) {
  const std::size_t leave_count = input.read_varint(keys.size());
  const Keys entering_keys = read_entering_keys(input);
  Keys staying_keys;
  std::span remaining_keys(keys);
  for (std::size_t count = 0; count < leave_count; ++count) {
    copy_skipped_rows(input, remaining_keys, staying_keys);
    require_format(!remaining_keys.empty());
    remaining_keys = remaining_keys.subspan(1);
  }
  std::ranges::copy(remaining_keys, std::back_inserter(staying_keys));
  keys.clear();
  remaining_keys = staying_keys;
  for (const auto& key : entering_keys) {
    if (!staying_keys.empty()) copy_skipped_rows(input, remaining_keys, keys);
    keys.push_back(key);
  }
  std::ranges::copy(remaining_keys, std::back_inserter(keys));
}

std::string encode_keys(const Keys& keys) {
  std::string bytes;
  append_unsigned(keys.size(), bytes);
  ObjectId previous_id{};
  for (const auto& [id, epoch] : keys) {
    require_format(id > previous_id);
    append_unsigned(to_number(id) - to_number(previous_id), bytes);
    previous_id = id;
  }
  for (auto first = keys.begin(); first != keys.end();) {
    const Epoch epoch = first->second;
    const auto end =
        std::find_if(first, keys.end(), [&](const auto& key) { return key.second != epoch; });
    append_unsigned(2 * to_number(epoch) + (end - first > 1 ? 1 : 0), bytes);
    if (end - first > 1) append_unsigned(end - first, bytes);
    first = end;
  }
  return bytes;
}

proto::Posture read_posture_entry(StepReader& input, unsigned byte_count) {
  proto::Posture message;
  message.set_pitch(static_cast<std::int16_t>(input.read_bits(16)));
  message.set_roll(static_cast<std::int16_t>(input.read_bits(16)));
  for (; byte_count > 0; --byte_count)
    message.mutable_animation_state()->push_back(static_cast<char>(input.read_bits(8)));
  return message;
}

[[gnu::flatten]] void read_column(StepReader& input, std::span<DecodedRow> rows,
                                  Postures& postures) {
  const std::uint64_t header = input.read_varint();
  const std::uint64_t field = header % 8;
  const std::uint64_t entry_count = header / 8;
  const auto width =
      static_cast<unsigned>(input.read_varint(field == heading || field == posture ? 16 : 32));
  require_format(!rows.empty() && entry_count <= rows.size() && field <= posture &&
                 (width > 0 || field == posture));
  unsigned index_width = 0;
  while ((std::size_t{1} << index_width) < rows.size()) ++index_width;
  for (std::size_t entry = 0; entry < (entry_count == 0 ? rows.size() : entry_count); ++entry) {
    const std::size_t index = entry_count == 0 ? entry : input.read_bits(index_width);
    require_format(index < rows.size());
    DecodedRow& row = rows[index];
    if (field == horizontal) {
      const Vector3 change{to_signed(input.read_bits(width)), to_signed(input.read_bits(width)), 0};
      row.velocity_change = row.velocity_change + change;
    } else if (field == vertical) {
      row.velocity_change = row.velocity_change + Vector3{0, 0, to_signed(input.read_bits(width))};
    } else if (field == heading) {
      row.heading = input.read_bits(width) << (16 - width);
    } else if (field == move_sequence) {
      row.move_sequence_increase += input.read_bits(width);
      row.move_sequence_increase += std::uint64_t{input.read_bits(width)} << 32U;
    } else {
      postures[index] = read_posture_entry(input, width);
    }
  }
}

[[gnu::flatten]] void append_changes(std::span<const DecodedRow> rows, std::size_t flag_offset,
                                     std::string& bytes) {
  bytes.reserve(bytes.size() + 6 * rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const DecodedRow& row = rows[index];
    const auto [x, y, z] = row.velocity_change;
    const unsigned flags = (x != 0 || y != 0 ? 1U : 0U) | (z != 0 ? 2U : 0U) |
                           (row.heading ? 4U : 0U) | (row.move_sequence_increase != 0 ? 8U : 0U);
    char& flag_pair = bytes[flag_offset + index / 2];
    flag_pair = static_cast<char>(flag_pair | flags << (index % 2 * 4));
    if (x != 0 || y != 0) {
      append_signed(x, bytes);
      append_signed(y, bytes);
    }
    if (z != 0) append_signed(z, bytes);
    if (row.heading) append_unsigned(*row.heading, bytes);
    if (row.move_sequence_increase != 0) append_unsigned(row.move_sequence_increase, bytes);
  }
}

void expand_body(StepReader& input, PackedSliceKeys& slice, proto::MovementSlice& message) {
  const std::uint64_t header = input.read_varint();
  StepReader body(input.read_bytes(header / 2));
  if (header % 2 == 1) apply_edits(body, slice.keys);
  if (header % 2 == 1 || slice.encoded_keys.empty()) slice.encoded_keys = encode_keys(slice.keys);
  std::vector<DecodedRow> rows(body.get_remaining_byte_count() == 0 ? 0 : slice.keys.size());
  Postures postures;
  while (body.get_remaining_byte_count() > 0) read_column(body, rows, postures);

  message.set_instance(to_number(slice.cell.instance));
  message.set_cell_x(slice.cell.x);
  message.set_cell_y(slice.cell.y);
  message.set_rows(slice.encoded_keys + std::string((slice.keys.size() + 1) / 2, '\0'));
  append_changes(rows, slice.encoded_keys.size(), *message.mutable_rows());
  for (auto& [row, row_posture] : postures) {
    proto::MovementSlice::RowPosture& entry = *message.add_postures();
    entry.set_object(to_number(slice.keys[row].first));
    *entry.mutable_posture() = std::move(row_posture);
  }
}

}  // namespace

void expand_packed_step(std::vector<PackedSliceKeys>& slices, proto::Batch& batch) {
  std::vector<PackedSliceKeys> bases = std::exchange(slices, {});
  try {
    require_format(batch.slices().empty());
    std::size_t base_position = 0;
    for (StepReader input(batch.movement()); input.get_remaining_byte_count() > 0;) {
      if (const std::uint64_t distance = input.read_varint(bases.size() - base_position)) {
        base_position += distance;
        slices.push_back(std::move(bases[base_position - 1]));
      } else {
        slices.push_back(
            {{static_cast<InstanceId>(input.read_varint(UINT32_MAX)),
              to_signed(input.read_varint(UINT32_MAX)), to_signed(input.read_varint(UINT32_MAX))}});
      }
      expand_body(input, slices.back(), *batch.add_slices());
    }
  } catch (const MalformedStep&) {
    slices.clear();
    batch.clear_slices();
    batch.add_slices();
  }
  batch.clear_movement();
}

}  // namespace nimbara::bench
