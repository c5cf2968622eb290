#include "protocol/codec/key_edits.h"

#include <numeric>

namespace nimbara {
namespace {

void write_row_indexes(std::span<const std::uint32_t> rows, std::string& bytes) {
  std::uint32_t next_row = 0;
  for (const std::uint32_t row : rows) {
    append_varint(row - next_row, bytes);
    next_row = row + 1;
  }
}

bool read_row_indexes(VarintReader& reader, std::size_t row_count, std::span<std::uint32_t> rows) {
  std::size_t next_row = 0;
  for (std::uint32_t& row : rows) {
    const std::uint64_t skipped_count = reader.read_varint();
    if (skipped_count >= row_count - next_row) return false;
    row = static_cast<std::uint32_t>(next_row + skipped_count);
    next_row = row + 1;
  }
  return true;
}

}  // namespace

void KeyEdits::clear_edits() {
  leaving_rows.clear();
  entering_rows.clear();
  entering_keys.clear();
}

void KeyEdits::write_edits(std::size_t base_row_count, std::string& bytes) const {
  append_varint(leaving_rows.size(), bytes);
  append_row_keys(entering_keys, bytes);
  write_row_indexes(leaving_rows, bytes);
  if (leaving_rows.size() < base_row_count) write_row_indexes(entering_rows, bytes);
}

bool KeyEdits::take_edits(std::size_t base_row_count, std::string_view& bytes) {
  VarintReader reader(bytes);
  const std::uint64_t leave_count = reader.read_varint();
  if (leave_count > base_row_count || !read_row_keys(reader, entering_keys)) return false;
  leaving_rows.resize(leave_count);
  entering_rows.resize(entering_keys.size());
  if (!read_row_indexes(reader, base_row_count, leaving_rows)) return false;
  if (leave_count == base_row_count) {
    std::iota(entering_rows.begin(), entering_rows.end(), 0);
  } else if (!read_row_indexes(reader, get_row_count(base_row_count), entering_rows)) {
    return false;
  }
  bytes.remove_prefix(bytes.size() - reader.get_remaining_byte_count());
  return !reader.has_failed();
}

}  // namespace nimbara
