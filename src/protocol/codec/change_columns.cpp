#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

using Field = ChangeColumn::Field;

constexpr unsigned field_bit_count = 3;
constexpr std::size_t typical_header_bit_count = 16;

struct FieldLayout {
  unsigned min_width = 0;
  unsigned max_width = 0;
  unsigned width_factor = 0;
  unsigned fixed_bit_count = 0;
};

// By Field.
constexpr std::array<FieldLayout, 5> layouts{
    {{1, 32, 2}, {1, 32, 1}, {1, 16, 1}, {1, 32, 2}, {0, max_animation_state_byte_count, 8, 32}}};

unsigned get_value_bit_count(Field field, unsigned width) {
  const FieldLayout& layout = layouts[static_cast<std::size_t>(field)];
  return layout.fixed_bit_count + layout.width_factor * width;
}

unsigned get_index_bit_count(std::size_t row_count) {
  return static_cast<unsigned>(std::bit_width(row_count - 1));
}

// Appends one column to a string, which is complete when this is destroyed.
class EntryPacker {
 public:
  // The column is dense if `entry_count` equals `row_count`.
  EntryPacker(Field field, unsigned width, std::size_t entry_count, std::size_t row_count,
              std::string& bytes)
      : bytes_(bytes),
        index_bit_count_(entry_count == row_count ? 0 : get_index_bit_count(row_count)) {
    append_varint((entry_count == row_count ? 0 : entry_count) << field_bit_count |
                      static_cast<unsigned>(field),
                  bytes);
    bytes.push_back(static_cast<char>(width));
    const std::size_t offset = bytes.size();
    const std::size_t bit_count =
        entry_count * (index_bit_count_ + get_value_bit_count(field, width));
    bytes.resize(offset + (bit_count + 7) / 8 + sizeof word_);
    output_ = bytes.data() + offset;
  }
  EntryPacker(const EntryPacker&) = delete;
  EntryPacker& operator=(const EntryPacker&) = delete;
  ~EntryPacker() { bytes_.erase(bytes_.end() - sizeof word_, bytes_.end()); }

  void write_row_index(std::uint32_t row) {
    if (index_bit_count_ != 0) write_bits(row, index_bit_count_);
  }
  // `value` has at most `count` bits.
  void write_bits(std::uint32_t value, unsigned count) {
    word_ |= std::uint64_t{value} << bit_count_;
    bit_count_ += count;
    const std::uint64_t word = word_;
    std::memcpy(output_, &word, sizeof word);
    output_ += bit_count_ / 8;
    word_ >>= bit_count_ / 8 * 8;
    bit_count_ %= 8;
  }

 private:
  std::string& bytes_;
  unsigned index_bit_count_;
  char* output_ = nullptr;
  std::uint64_t word_ = 0;  // The bit_count_ bits of the byte at output_.
  unsigned bit_count_ = 0;
};

struct RowExpander {
  void add_velocity(std::uint32_t row, Vector3 change) const {
    rows[row].velocity_change = rows[row].velocity_change + change;
  }
  void set_heading(std::uint32_t row, std::uint16_t heading) const { rows[row].heading = heading; }
  void add_move_sequence(std::uint32_t row, std::uint64_t increase) const {
    rows[row].move_sequence_increase += increase;
  }
  void set_posture(std::uint32_t row, const Posture& posture) const { rows[row].posture = posture; }

  std::span<MovementRow> rows;
};

}  // namespace

std::optional<ChangeColumn> ChangeColumn::take_column(std::string_view& bytes,
                                                      std::size_t row_count) {
  VarintReader reader(bytes);
  const std::uint64_t header = reader.read_varint();
  const std::uint64_t field = header % (1U << field_bit_count);
  const std::uint64_t entry_count = header >> field_bit_count;
  const std::uint64_t width = reader.read_varint();
  if (row_count == 0 || entry_count > row_count || field >= layouts.size() ||
      width < layouts[field].min_width || width > layouts[field].max_width) {
    return std::nullopt;
  }
  ChangeColumn column;
  column.field_ = static_cast<Field>(field);
  column.width_ = static_cast<unsigned>(width);
  column.is_dense_ = entry_count == 0;
  column.index_bit_count_ = column.is_dense_ ? 0 : get_index_bit_count(row_count);
  column.entry_count_ = column.is_dense_ ? row_count : entry_count;
  const std::size_t entry_bit_count =
      column.index_bit_count_ + get_value_bit_count(column.field_, column.width_);
  column.entries_ = reader.read_bytes((column.entry_count_ * entry_bit_count + 7) / 8);
  if (reader.has_failed()) return std::nullopt;
  bytes.remove_prefix(bytes.size() - reader.get_remaining_byte_count());
  return column;
}

bool ChangeColumn::has_rows_below(std::size_t row_count) const {
  if (is_dense_) return true;
  struct RowChecker {
    void add_velocity(std::uint32_t row, Vector3 /*change*/) { note_row(row); }
    void set_heading(std::uint32_t row, std::uint16_t /*heading*/) { note_row(row); }
    void add_move_sequence(std::uint32_t row, std::uint64_t /*increase*/) { note_row(row); }
    void set_posture(std::uint32_t row, const Posture& /*posture*/) { note_row(row); }
    void note_row(std::uint32_t row) { max_row = std::max(max_row, row); }
    std::uint32_t max_row = 0;
  } checker;
  visit_changes(checker);
  return checker.max_row < row_count;
}

bool are_columns_well_formed(std::string_view columns, std::size_t row_count) {
  while (!columns.empty()) {
    const std::optional<ChangeColumn> column = ChangeColumn::take_column(columns, row_count);
    if (!column || !column->has_rows_below(row_count)) return false;
  }
  return true;
}

std::vector<MovementRow> expand_rows(std::span<const RowKey> keys, std::string_view columns) {
  std::vector<MovementRow> rows;
  rows.reserve(keys.size());
  for (const RowKey& key : keys) rows.push_back({key.id, key.epoch});
  visit_columns(columns, keys.size(), RowExpander{rows});
  return rows;
}

void ColumnWriter::add_move(std::uint32_t row, std::uint64_t move_sequence_increase,
                            const std::optional<Posture>& posture) {
  if (move_sequence_increase != 0) {
    move_sequences_.emplace_back(row, static_cast<std::uint32_t>(move_sequence_increase),
                                 static_cast<std::uint32_t>(move_sequence_increase >> 32U));
  }
  if (posture) postures_.emplace_back(row, *posture);
}

void ColumnWriter::add_rows(std::span<const MovementRow> rows) {
  for (std::uint32_t row = 0; row < rows.size(); ++row) {
    add_steering(row, rows[row].velocity_change, rows[row].heading);
    add_move(row, rows[row].move_sequence_increase, rows[row].posture);
  }
}

void ColumnWriter::write_columns(std::size_t row_count, std::string& bytes) {
  if (!horizontal_.empty()) write_sums(Field::horizontal, horizontal_, row_count, bytes);
  if (!vertical_.empty()) write_sums(Field::vertical, vertical_, row_count, bytes);
  if (!headings_.empty()) write_headings(row_count, bytes);
  if (!move_sequences_.empty()) write_sums(Field::move_sequence, move_sequences_, row_count, bytes);
  if (!postures_.empty()) write_postures(row_count, bytes);
  for (auto* entries : {&horizontal_, &vertical_, &headings_, &move_sequences_}) entries->clear();
  postures_.clear();
}

// Writes the small values as a dense column and the large ones as a sparse one, divided at the
// width that takes the fewest bits. So a few vehicles don't widen the entries of many pedestrians.
[[gnu::flatten]] void ColumnWriter::write_sums(Field field, std::span<const Entry> entries,
                                               std::size_t row_count, std::string& bytes) {
  const auto get_width = [](const Entry& entry) {
    return static_cast<unsigned>(std::bit_width(entry.first | entry.second));
  };
  std::array<std::uint32_t, 33> counts_by_width{};
  unsigned max_width = 0;
  for (const Entry& entry : entries) {
    ++counts_by_width[get_width(entry)];
    max_width = std::max(max_width, get_width(entry));
  }
  const std::size_t sparse_entry_bit_count =
      get_index_bit_count(row_count) + get_value_bit_count(field, max_width);
  unsigned dense_width = 0;
  std::size_t sparse_count = entries.size();
  std::size_t min_bit_count = sparse_count * sparse_entry_bit_count;
  std::size_t wider_count = entries.size();
  for (unsigned width = 1; width <= max_width; ++width) {
    wider_count -= counts_by_width[width];
    const std::size_t bit_count = row_count * get_value_bit_count(field, width) +
                                  wider_count * sparse_entry_bit_count +
                                  (wider_count > 0 ? typical_header_bit_count : 0);
    if (bit_count >= min_bit_count) continue;
    min_bit_count = bit_count;
    dense_width = width;
    sparse_count = wider_count;
  }
  const auto write_values = [&](const Entry& entry, unsigned width, EntryPacker& packer) {
    packer.write_bits(entry.first, width);
    if (field != Field::vertical) packer.write_bits(entry.second, width);
  };
  const auto is_dense = [&](const Entry& entry) {
    return std::uint64_t{entry.first | entry.second} >> dense_width == 0;
  };
  if (dense_width > 0) {
    EntryPacker packer(field, dense_width, row_count, row_count, bytes);
    auto next = entries.begin();
    for (std::uint32_t row = 0; row < row_count; ++row) {
      const Entry entry = next != entries.end() && next->row == row ? *next++ : Entry(row, 0, 0);
      const std::uint32_t mask = 0U - static_cast<std::uint32_t>(is_dense(entry));
      write_values({row, entry.first & mask, entry.second & mask}, dense_width, packer);
    }
  }
  if (sparse_count == 0) return;
  EntryPacker packer(field, max_width, sparse_count, row_count, bytes);
  for (const Entry& entry : entries) {
    if (is_dense(entry)) continue;
    packer.write_row_index(entry.row);
    write_values(entry, max_width, packer);
  }
}

[[gnu::flatten]] void ColumnWriter::write_headings(std::size_t row_count,
                                                   std::string& bytes) const {
  std::uint32_t used_bits = 1U << 15U;
  for (const Entry& entry : headings_) used_bits |= entry.first;
  const auto shift = static_cast<unsigned>(std::countr_zero(used_bits));
  EntryPacker packer(Field::heading, 16 - shift, headings_.size(), row_count, bytes);
  for (const Entry& entry : headings_) {
    packer.write_row_index(entry.row);
    packer.write_bits(entry.first >> shift, 16 - shift);
  }
}

// Writes one column for each size of animation_state.
void ColumnWriter::write_postures(std::size_t row_count, std::string& bytes) const {
  std::array<std::size_t, max_animation_state_byte_count + 1> counts_by_width{};
  for (const auto& [row, posture] : postures_)
    ++counts_by_width[posture.get_animation_state().size()];
  for (unsigned width = 0; width < counts_by_width.size(); ++width) {
    if (counts_by_width[width] == 0) continue;
    EntryPacker packer(Field::posture, width, counts_by_width[width], row_count, bytes);
    for (const auto& [row, posture] : postures_) {
      if (posture.get_animation_state().size() != width) continue;
      packer.write_row_index(row);
      packer.write_bits(static_cast<std::uint16_t>(posture.get_pitch()), 16);
      packer.write_bits(static_cast<std::uint16_t>(posture.get_roll()), 16);
      for (const char byte : posture.get_animation_state())
        packer.write_bits(static_cast<std::uint8_t>(byte), 8);
    }
  }
}

}  // namespace nimbara
