#include "protocol/codec/client_rows.h"

#include <cstring>
#include <tuple>
#include <utility>

namespace nimbara {
namespace {

// Added to the bit count in the first byte of a column.
constexpr std::uint32_t sparse_flag = 64;
constexpr std::uint32_t max_value_bit_count = 32;
// The column's header, flags and padding, and the word that BitWriter writes beyond its end.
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

// Both lists extend to the end of the tile's rows, so that most loads are whole words.
struct PackedColumn {
  // Returns the flags of the first `row_count` rows.
  [[nodiscard]] std::uint64_t load_flags(std::size_t row_count) const {
    return row_count == 0 ? 0 : load_bits(flags, 0) & UINT64_MAX >> (64 - row_count);
  }
  [[nodiscard]] std::size_t count_values_before(std::size_t row) const {
    return is_sparse ? std::popcount(load_flags(row)) : row;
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

// `column` is a copy, so that the compiler knows that no store to `changes` alters it.
void unpack_column(const PackedColumn column, std::size_t field, std::span<RowFields> changes) {
  std::size_t value_index = 0;
  if (!column.is_sparse) {
    for (RowFields& change : changes) change[field] = column.load_change(value_index++);
    return;
  }
  for (RowFields& change : changes) change[field] = column.default_change;
  visit_elements(column.load_flags(changes.size()), [&](std::uint32_t row) {
    changes[row][field] = column.load_change(value_index++);
  });
}

// The columns are the first `byte_count` bytes of `bytes`.
bool read_columns(std::string_view bytes, std::size_t byte_count, std::span<RowFields> changes) {
  const std::size_t row_count = changes.size();
  VarintReader reader(bytes);
  const std::uint64_t field_mask = reader.read_varint();
  if (field_mask >> row_field_count != 0) return false;
  for (std::uint64_t fields = field_mask; fields != 0; fields &= fields - 1) {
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
    unpack_column(column, std::countr_zero(fields), changes);
  }
  return !reader.has_failed() && bytes.size() - reader.get_remaining_byte_count() == byte_count;
}

}  // namespace

void append_row_block(ElementMask elements, std::span<const RowFields> changes,
                      ByteBuffer& output) {
  output.append_varint(elements);
  if (elements == 0) return;
  const std::size_t start = output.begin_sized_part();
  const ColumnStatistics statistics = compute_statistics(changes);
  std::uint32_t field_mask = 0;
  for (std::size_t field = 0; field < row_field_count; ++field) {
    field_mask |= std::uint32_t{(statistics.min[field] | statistics.max[field]) != 0} << field;
  }
  char* end = write_varint(field_mask,
                           output.reserve_bytes(changes.size_bytes() +
                                                row_field_count * max_column_overhead_byte_count));
  visit_elements(field_mask,
                 [&](std::uint32_t field) { end = write_column(changes, statistics, field, end); });
  output.commit_bytes(end);
  output.end_sized_part(start);
}

std::optional<ElementMask> read_row_block(VarintReader& reader, std::vector<RowFields>& changes) {
  const ElementMask elements = reader.read_varint();
  const std::string_view columns = reader.read_bytes(elements == 0 ? 0 : reader.read_varint());
  if (reader.has_failed()) return std::nullopt;
  if (elements == 0) return elements;
  const std::size_t row_count = std::popcount(elements);
  static constexpr std::array<RowFields, block_element_count> zeros{};
  changes.insert(changes.end(), zeros.begin(), zeros.begin() + row_count);
  const std::string_view bytes(columns.data(), columns.size() + reader.get_remaining_byte_count());
  if (!read_columns(bytes, columns.size(), std::span(changes).last(row_count))) return std::nullopt;
  return elements;
}

}  // namespace nimbara
