#include "protocol/client_rows.h"

#include <cstring>
#include <tuple>
#include <utility>

#include "protocol/varint.h"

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

bool read_selectors(VarintReader& reader, std::vector<ViewHandle>& handles) {
  for (bool is_last = false; !is_last;) {
    // Otherwise repeated handles would expand each byte to 256.
    if (handles.size() / block_element_count >= max_view_block_count) return false;
    const std::uint64_t selector = reader.read_varint();
    const std::uint64_t number = selector >> selector_flag_count;
    is_last = (selector & last_selector_flag) != 0;
    if ((selector & mask_flag) == 0) {
      if (reader.has_failed() || number / block_element_count >= max_view_block_count) return false;
      handles.push_back(static_cast<ViewHandle>(number));
      continue;
    }
    const ElementMask mask = load_bits(reader.read_bytes(sizeof(ElementMask)), 0);
    if (reader.has_failed() || number >= max_view_block_count) return false;
    visit_elements(mask, [&](std::uint32_t element) {
      handles.push_back(static_cast<ViewHandle>(number * block_element_count + element));
    });
  }
  return true;
}

// `reader` reads a suffix of `bytes`.
bool read_column(std::string_view bytes, VarintReader& reader, std::size_t field,
                 std::span<RowFields> changes) {
  const std::uint64_t header = reader.read_varint();
  const std::uint64_t bit_count = header & ~std::uint64_t{sparse_flag};
  if (bit_count > max_value_bit_count) return false;
  const auto min_change = static_cast<std::uint32_t>(reader.read_signed_varint());
  const bool is_sparse = (header & sparse_flag) != 0;
  const std::int32_t default_change = is_sparse ? reader.read_signed_varint() : 0;
  const std::string_view flags = bytes.substr(bytes.size() - reader.get_remaining_byte_count());
  std::ignore = reader.read_bytes(is_sparse ? (changes.size() + 7) / 8 : 0);
  const std::string_view values = bytes.substr(bytes.size() - reader.get_remaining_byte_count());
  const std::uint64_t value_mask = (std::uint64_t{1} << bit_count) - 1;
  std::size_t bit_offset = 0;
  const auto read_value = [&](RowFields& change) {
    change[field] = min_change + (load_bits(values, bit_offset) & value_mask);
    bit_offset += bit_count;
  };
  if (is_sparse) {
    for (RowFields& change : changes) change[field] = default_change;
    for (std::size_t first = 0; first < changes.size(); first += 64) {
      const std::size_t padding_bit_count = 64 - std::min<std::size_t>(changes.size() - first, 64);
      visit_elements(load_bits(flags, first) & UINT64_MAX >> padding_bit_count,
                     [&](std::uint32_t row) { read_value(changes[first + row]); });
    }
  } else {
    for (RowFields& change : changes) read_value(change);
  }
  std::ignore = reader.read_bytes((bit_offset + 7) / 8);
  return !reader.has_failed();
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
  for (VarintReader reader(bytes); reader.get_remaining_byte_count() > 0;) {
    const std::size_t first_row = rows.handles.size();
    if (!read_selectors(reader, rows.handles)) return false;
    rows.changes.resize(rows.handles.size());
    const std::uint64_t field_mask = reader.read_varint();
    if (reader.has_failed() || field_mask >> row_field_count != 0) return false;
    for (std::size_t field = 0; field < row_field_count; ++field) {
      if ((field_mask >> field & 1U) != 0 &&
          !read_column(bytes, reader, field, std::span(rows.changes).subspan(first_row))) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace nimbara
