#include "protocol/codec/client_rows.h"

#include <cstring>
#include <tuple>
#include <utility>

#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

// The low bits of a selector.
constexpr std::uint32_t last_selector_flag = 1;
constexpr std::uint32_t mask_flag = 2;
constexpr std::uint32_t selector_flag_count = 2;
// Added to the bit count in the first byte of a column.
constexpr std::uint32_t sparse_flag = 64;
constexpr std::uint32_t max_value_bit_count = 32;
// The column's header and padding, and the word that BitWriter writes beyond its end.
constexpr std::size_t max_column_overhead_byte_count = 32;
// What the default change and the padding add to a sparse column.
constexpr std::size_t sparse_overhead_bit_count = 12;

// Writes whole words, so it needs 8 bytes of room after the last bit.
class BitWriter {
 public:
  explicit BitWriter(char* output) : output_(output) {}

  static constexpr std::uint32_t max_bit_count = 56;

  void write_bits(std::uint64_t value, std::uint32_t bit_count) {
    word_ |= value << bit_count_;
    bit_count_ += bit_count;
    std::memcpy(output_, &word_, sizeof word_);
    output_ += bit_count_ / 8;
    word_ >>= bit_count_ / 8 * 8;
    bit_count_ %= 8;
  }
  [[nodiscard]] char* get_end() const { return output_ + (bit_count_ + 7) / 8; }

 private:
  char* output_;
  std::uint64_t word_ = 0;
  std::uint32_t bit_count_ = 0;
};

// By field.
struct ColumnStatistics {
  std::array<std::int32_t, std::tuple_size_v<RowFields>> min{};
  std::array<std::int32_t, std::tuple_size_v<RowFields>> max{};
  RowFields defaults{};
  RowFields default_counts{};
};

ColumnStatistics compute_statistics(std::span<const RowFields> changes) {
  ColumnStatistics result;
  result.min.fill(INT32_MAX);
  result.max.fill(INT32_MIN);
  // Most objects advance these counters by the same amount, so three rows are enough to find it.
  for (const RowField field : {tick_field, move_sequence_field}) {
    const std::uint32_t first = changes.front()[field];
    result.defaults[field] =
        first == changes.back()[field] ? first : changes[changes.size() / 2][field];
  }
  for (const RowFields& change : changes) {
    for (std::size_t field = 0; field < change.size(); ++field) {
      const auto value = static_cast<std::int32_t>(change[field]);
      result.min[field] = std::min(result.min[field], value);
      result.max[field] = std::max(result.max[field], value);
      result.default_counts[field] += change[field] == result.defaults[field] ? 1 : 0;
    }
  }
  return result;
}

// Returns the end of the written bytes, which is `output` if no row changes the field.
char* write_column(std::span<const RowFields> changes, const ColumnStatistics& statistics,
                   std::size_t field, char* output) {
  const std::int32_t min = statistics.min[field];
  const std::uint32_t bit_count =
      std::bit_width(static_cast<std::uint32_t>(statistics.max[field]) - min);
  if (bit_count == 0) return min == 0 ? output : write_signed_varint(min, write_varint(0, output));
  const std::uint32_t default_change = statistics.defaults[field];
  const bool is_sparse =
      statistics.default_counts[field] * bit_count > changes.size() + sparse_overhead_bit_count;
  output =
      write_signed_varint(min, write_varint(bit_count + (is_sparse ? sparse_flag : 0), output));
  // Packs as many rows as fit in a register at a time. `get_bits` returns a value and its bit
  // count.
  const auto write_rows = [&](std::uint32_t max_row_bit_count, auto get_bits) {
    BitWriter writer(output);
    const std::uint32_t rows_per_word = BitWriter::max_bit_count / max_row_bit_count;
    for (std::size_t row = 0; row < changes.size();) {
      std::uint64_t word = 0;
      std::uint32_t word_bit_count = 0;
      for (const std::size_t end = std::min(changes.size(), row + rows_per_word); row < end;
           ++row) {
        const auto [value, value_bit_count] = get_bits(changes[row][field]);
        word |= std::uint64_t{value} << word_bit_count;
        word_bit_count += value_bit_count;
      }
      writer.write_bits(word, word_bit_count);
    }
    return writer.get_end();
  };
  if (!is_sparse) {
    return write_rows(bit_count, [=](std::uint32_t change) {
      return std::pair{change - min, bit_count};
    });
  }
  output = write_signed_varint(static_cast<std::int32_t>(default_change), output);
  output = write_rows(1, [=](std::uint32_t change) {
    return std::pair{change != default_change, 1U};
  });
  return write_rows(bit_count, [=](std::uint32_t change) {
    // A branch would be mispredicted for every second row.
    const std::uint32_t mask = std::uint32_t{change == default_change} - 1;
    return std::pair{(change - min) & mask, bit_count & mask};
  });
}

// Returns the bits of `bytes` from `bit_offset` on: at least 57, with zeros after the end.
[[gnu::always_inline]] inline std::uint64_t load_bits(std::string_view bytes,
                                                      std::size_t bit_offset) {
  std::uint64_t word = 0;
  const std::size_t offset = bit_offset / 8;
  if (offset + sizeof word <= bytes.size()) [[likely]] {
    std::memcpy(&word, bytes.data() + offset, sizeof word);
  } else {
    for (std::size_t index = bytes.size(); index > offset; --index) {
      word = word << 8U | static_cast<std::uint8_t>(bytes[index - 1]);
    }
  }
  return word >> (bit_offset % 8);
}

// Calls `visit` with the block number and the elements of each selector of a group, and stops if
// that returns false.
template <typename Visitor>
bool read_selectors(VarintReader& reader, Visitor visit) {
  for (bool is_last = false; !is_last;) {
    const std::uint64_t selector = reader.read_varint();
    const std::uint64_t number = selector >> selector_flag_count;
    is_last = (selector & last_selector_flag) != 0;
    const bool has_mask = (selector & mask_flag) != 0;
    const std::uint64_t block_number = has_mask ? number : number / block_element_count;
    const ElementMask elements = has_mask ? load_bits(reader.read_bytes(sizeof(ElementMask)), 0)
                                          : ElementMask{1} << number % block_element_count;
    if (reader.has_failed() || block_number >= max_view_block_count ||
        !visit(static_cast<std::uint32_t>(block_number), elements)) {
      return false;
    }
  }
  return true;
}

// Both lists extend to the end of the frame's rows, so that most loads are whole words.
struct PackedColumn {
  // Returns the flags of the 64 rows from `first_row` on, without those from `end_row` on.
  [[nodiscard]] std::uint64_t load_flags(std::size_t first_row, std::size_t end_row) const {
    return load_bits(flags, first_row) &
           UINT64_MAX >> (64 - std::min<std::size_t>(end_row - first_row, 64));
  }
  [[nodiscard]] bool has_value(std::size_t row) const {
    return !is_sparse || (load_bits(flags, row) & 1U) != 0;
  }
  [[nodiscard]] std::size_t count_values_before(std::size_t row) const {
    if (!is_sparse) return row;
    std::size_t value_count = 0;
    for (std::size_t first = 0; first < row; first += 64)
      value_count += std::popcount(load_flags(first, row));
    return value_count;
  }
  [[nodiscard, gnu::always_inline]] std::uint32_t load_change(std::size_t value_index) const {
    return min_change +
           (load_bits(values, value_index * bit_count) & ((std::uint64_t{1} << bit_count) - 1));
  }

  bool is_sparse = false;
  std::uint64_t bit_count = 0;
  std::uint32_t min_change = 0;
  std::uint32_t default_change = 0;
  std::string_view flags;
  std::string_view values;
};

// Calls `visit` with the field and the contents of each column of a group. `reader` reads a suffix
// of `bytes`.
template <typename Visitor>
bool read_columns(std::string_view bytes, VarintReader& reader, std::size_t row_count,
                  Visitor visit) {
  const std::uint64_t field_mask = reader.read_varint();
  if (reader.has_failed() || field_mask >> row_field_count != 0) return false;
  for (std::size_t field = 0; field < row_field_count; ++field) {
    if ((field_mask >> field & 1U) == 0) continue;
    const std::uint64_t header = reader.read_varint();
    PackedColumn column{(header & sparse_flag) != 0, header & ~std::uint64_t{sparse_flag}};
    if (column.bit_count > max_value_bit_count) return false;
    column.min_change = reader.read_signed_varint();
    if (column.is_sparse) column.default_change = reader.read_signed_varint();
    column.flags = bytes.substr(bytes.size() - reader.get_remaining_byte_count());
    std::ignore = reader.read_bytes(column.is_sparse ? (row_count + 7) / 8 : 0);
    column.values = bytes.substr(bytes.size() - reader.get_remaining_byte_count());
    std::ignore =
        reader.read_bytes((column.count_values_before(row_count) * column.bit_count + 7) / 8);
    if (reader.has_failed()) return false;
    visit(field, column);
  }
  return true;
}

// `column` is a copy, so that the compiler knows that no store to `changes` alters it.
void unpack_column(const PackedColumn column, std::size_t field, std::span<RowFields> changes) {
  std::size_t value_index = 0;
  if (!column.is_sparse) {
    for (RowFields& change : changes) change[field] = column.load_change(value_index++);
    return;
  }
  for (RowFields& change : changes) change[field] = column.default_change;
  for (std::size_t first = 0; first < changes.size(); first += 64) {
    visit_elements(column.load_flags(first, changes.size()), [&](std::uint32_t row) {
      changes[first + row][field] = column.load_change(value_index++);
    });
  }
}

// Appends the handles. Without the limit, repeated handles would expand each byte to 256.
bool add_handles(std::uint32_t block_number, ElementMask elements, DecodedRows& rows) {
  if (rows.handles.size() / block_element_count >= max_view_block_count) return false;
  visit_elements(elements, [&](std::uint32_t element) {
    rows.handles.push_back(block_number * block_element_count + element);
  });
  return true;
}

// Returns the changes of the handles that had none, set to 0.
std::span<RowFields> add_changes(DecodedRows& rows) {
  const std::size_t first_row = rows.changes.size();
  rows.changes.resize(rows.handles.size());
  return std::span(rows.changes).subspan(first_row);
}

}  // namespace

void append_row_selector(std::uint32_t block_number, ElementMask elements, bool is_last,
                         std::string& bytes) {
  std::array<char, max_varint_byte_count + sizeof elements> buffer{};
  const std::uint32_t last_flag = is_last ? last_selector_flag : 0;
  // Two handles are shorter than a mask.
  const ElementMask later_elements = elements & (elements - 1);
  if ((later_elements & (later_elements - 1)) != 0) {
    char* mask =
        write_varint(block_number << selector_flag_count | mask_flag | last_flag, buffer.data());
    std::memcpy(mask, &elements, sizeof elements);
    bytes.append(buffer.data(), mask + sizeof elements - buffer.data());
    return;
  }
  char* end = buffer.data();
  visit_elements(elements, [&](std::uint32_t element) {
    const ViewHandle handle = block_number * block_element_count + element;
    end = write_varint(handle << selector_flag_count | (elements >> element == 1 ? last_flag : 0),
                       end);
  });
  bytes.append(buffer.data(), end - buffer.data());
}

void append_row_columns(std::span<const RowFields> changes, std::string& bytes) {
  const std::size_t start = bytes.size();
  bytes.resize(start + changes.size_bytes() +
               row_field_count * (changes.size() / 8 + max_column_overhead_byte_count));
  char* end = &bytes[start + 1];
  const ColumnStatistics statistics = compute_statistics(changes);
  unsigned field_mask = 0;
  for (std::size_t field = 0; field < row_field_count; ++field) {
    char* column_end = write_column(changes, statistics, field, end);
    if (std::exchange(end, column_end) != column_end) field_mask |= 1U << field;
  }
  bytes[start] = static_cast<char>(field_mask);
  bytes.resize(end - bytes.data());
}

bool decode_rows(std::string_view bytes, DecodedRows& rows) {
  rows.handles.clear();
  rows.changes.clear();
  const auto add_selector = [&](std::uint32_t block_number, ElementMask elements) {
    return add_handles(block_number, elements, rows);
  };
  for (VarintReader reader(bytes); reader.get_remaining_byte_count() > 0;) {
    if (!read_selectors(reader, add_selector)) return false;
    const std::span<RowFields> changes = add_changes(rows);
    const auto add_column = [&](std::size_t field, const PackedColumn& column) {
      unpack_column(column, field, changes);
    };
    if (!read_columns(bytes, reader, changes.size(), add_column)) return false;
  }
  return true;
}

bool decode_selected_rows(std::string_view bytes, std::span<const ElementMask> elements_by_block,
                          DecodedRows& rows) {
  rows.handles.clear();
  rows.changes.clear();
  std::size_t row_count = 0;             // Of the current group.
  std::vector<std::size_t> row_indexes;  // Of its selected rows.
  const auto add_selector = [&](std::uint32_t block_number, ElementMask elements) {
    const ElementMask selected_elements =
        block_number < elements_by_block.size() ? elements & elements_by_block[block_number] : 0;
    visit_elements(selected_elements, [&](std::uint32_t element) {
      row_indexes.push_back(row_count +
                            std::popcount(elements & ((ElementMask{1} << element) - 1)));
    });
    row_count += std::popcount(elements);
    return add_handles(block_number, selected_elements, rows);
  };
  for (VarintReader reader(bytes); reader.get_remaining_byte_count() > 0;) {
    row_count = 0;
    row_indexes.clear();
    if (!read_selectors(reader, add_selector)) return false;
    const std::span<RowFields> changes = add_changes(rows);
    const auto add_column = [&](std::size_t field, const PackedColumn& column) {
      for (std::size_t index = 0; index < changes.size(); ++index) {
        const std::size_t row = row_indexes[index];
        changes[index][field] = column.has_value(row)
                                    ? column.load_change(column.count_values_before(row))
                                    : column.default_change;
      }
    };
    if (!read_columns(bytes, reader, row_count, add_column)) return false;
  }
  return true;
}

}  // namespace nimbara
