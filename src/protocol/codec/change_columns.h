// The changes of a slice's rows, as any number of fixed-width columns. A column consists of:
//
//   varint   entry_count << 3 | field. An entry_count of 0 means one entry per row, in row order.
//   byte     width
//   entries  packed from the lowest bit of each byte on, and padded to a whole byte. Unless
//            entry_count is 0, each starts with its row index, in as many bits as the slice's last
//            row index needs.
//
//   field  width  rest of an entry
//   0      1-32   changes of velocity.x and velocity.y: `width` zigzag bits each
//   1      1-32   change of velocity.z: `width` zigzag bits
//   2      1-16   heading: its highest `width` bits; the others are 0
//   3      1-32   increase of last_move_sequence: `width` bits each of its low and its high half
//   4      0-16   posture: 16 bits each of pitch and roll, and `width` bytes of animation_state
//
// A row may have several entries of one field. Changes and increases add up, and the last heading
// or posture counts. After all changes, each row adds its velocity to its position.
#pragma once

#include <algorithm>

#include "protocol/codec/movement.h"

namespace nimbara {

class ChangeColumn {
 public:
  enum class Field : std::uint8_t { horizontal, vertical, heading, move_sequence, posture };

  // Removes the first column from `bytes`. Returns nothing if its header or size is wrong; it does
  // not check the row indexes.
  [[nodiscard]] static std::optional<ChangeColumn> take_column(std::string_view& bytes,
                                                               std::size_t row_count);

  [[nodiscard]] bool has_rows_below(std::size_t row_count) const;
  // Calls one of these for each entry, with the row index as the first argument: add_velocity,
  // set_heading, add_move_sequence, set_posture.
  template <typename Visitor>
  void visit_changes(Visitor& visitor) const;

 private:
  // Calls visit(row, read_bits) for each entry. read_bits(count) returns its next 1 to 32 bits.
  template <typename Visit>
  void visit_entries(const Visit& visit) const;

  Field field_{};
  unsigned width_ = 0;
  unsigned index_bit_count_ = 0;
  bool is_dense_ = false;
  std::size_t entry_count_ = 0;
  std::string_view entries_;
};

[[nodiscard]] bool are_columns_well_formed(std::string_view columns, std::size_t row_count);

// Requires are_columns_well_formed.
template <typename Visitor>
[[gnu::flatten]] void visit_columns(std::string_view columns, std::size_t row_count,
                                    Visitor visitor) {
  while (!columns.empty()) {
    const std::optional<ChangeColumn> column = ChangeColumn::take_column(columns, row_count);
    if (!column) return;
    column->visit_changes(visitor);
  }
}

// Returns one row per key. Requires are_columns_well_formed.
[[nodiscard]] std::vector<MovementRow> expand_rows(std::span<const RowKey> keys,
                                                   std::string_view columns);

// Collects the changes of one slice at a time.
class ColumnWriter {
 public:
  // The calls of each of these three have ascending rows.
  void add_steering(std::uint32_t row, Vector3 velocity_change,
                    std::optional<std::uint16_t> heading) {
    const auto [x, y, z] = velocity_change;
    if ((x | y) != 0) horizontal_.emplace_back(row, encode_zigzag(x), encode_zigzag(y));
    if (z != 0) vertical_.emplace_back(row, encode_zigzag(z), 0);
    if (heading) headings_.emplace_back(row, *heading, 0);
  }
  void add_move(std::uint32_t row, std::uint64_t move_sequence_increase,
                const std::optional<Posture>& posture);
  void add_rows(std::span<const MovementRow> rows);
  // Appends the columns to `bytes`, and starts the next slice.
  void write_columns(std::size_t row_count, std::string& bytes);

 private:
  struct Entry {
    Entry(std::uint32_t row, std::uint32_t first, std::uint32_t second)
        : row(row), first(first), second(second) {}
    std::uint32_t row;
    std::uint32_t first;
    std::uint32_t second;
  };

  static void write_sums(ChangeColumn::Field field, std::span<const Entry> entries,
                         std::size_t row_count, std::string& bytes);
  void write_headings(std::size_t row_count, std::string& bytes) const;
  void write_postures(std::size_t row_count, std::string& bytes) const;

  std::vector<Entry> horizontal_;
  std::vector<Entry> vertical_;
  std::vector<Entry> headings_;
  std::vector<Entry> move_sequences_;
  std::vector<std::pair<std::uint32_t, Posture>> postures_;
};

template <typename Visit>
void ChangeColumn::visit_entries(const Visit& visit) const {
  // Each read loads one word, which ends no later than the column.
  std::array<char, sizeof(std::uint64_t)> short_entries{};
  const bool is_short = entries_.size() < short_entries.size();
  if (is_short) entries_.copy(short_entries.data(), short_entries.size());
  const char* const data = is_short ? short_entries.data() : entries_.data();
  const std::size_t max_offset = is_short ? 0 : entries_.size() - short_entries.size();
  std::size_t bit_offset = 0;
  const auto read_bits = [&](unsigned count) {
    const std::size_t offset = std::min(bit_offset / 8, max_offset);
    std::uint64_t word = 0;
    std::memcpy(&word, data + offset, sizeof word);
    word >>= bit_offset - 8 * offset;
    bit_offset += count;
    return static_cast<std::uint32_t>(word & ((std::uint64_t{1} << count) - 1));
  };
  const std::size_t entry_count = entry_count_;
  if (is_dense_) {
    for (std::uint32_t row = 0; row < entry_count; ++row) visit(row, read_bits);
    return;
  }
  for (std::size_t entry = 0; entry < entry_count; ++entry) {
    visit(index_bit_count_ == 0 ? 0 : read_bits(index_bit_count_), read_bits);
  }
}

template <typename Visitor>
void ChangeColumn::visit_changes(Visitor& visitor) const {
  const unsigned width = width_;
  switch (field_) {
    case Field::horizontal:
      return visit_entries([&](std::uint32_t row, const auto& read_bits) {
        visitor.add_velocity(
            row, Vector3{decode_zigzag(read_bits(width)), decode_zigzag(read_bits(width)), 0});
      });
    case Field::vertical:
      return visit_entries([&](std::uint32_t row, const auto& read_bits) {
        visitor.add_velocity(row, Vector3{0, 0, decode_zigzag(read_bits(width))});
      });
    case Field::heading:
      return visit_entries([&](std::uint32_t row, const auto& read_bits) {
        visitor.set_heading(row, static_cast<std::uint16_t>(read_bits(width) << (16 - width)));
      });
    case Field::move_sequence:
      return visit_entries([&](std::uint32_t row, const auto& read_bits) {
        const std::uint64_t low_half = read_bits(width);
        visitor.add_move_sequence(row, std::uint64_t{read_bits(width)} << 32U | low_half);
      });
    case Field::posture:
      return visit_entries([&](std::uint32_t row, const auto& read_bits) {
        const auto angles = static_cast<std::int32_t>(read_bits(32));
        std::array<char, max_animation_state_byte_count> state{};
        for (char& byte : std::span(state).first(width)) byte = static_cast<char>(read_bits(8));
        visitor.set_posture(row, Posture(angles, angles >> 16, {state.data(), width}));
      });
  }
}

}  // namespace nimbara
