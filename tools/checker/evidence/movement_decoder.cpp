#include "tools/checker/evidence/movement_decoder.h"

#include <span>

namespace nimbara::bench {
namespace {

constexpr unsigned horizontal_flag = 1;
constexpr unsigned vertical_flag = 2;
constexpr unsigned heading_flag = 4;
constexpr unsigned sequence_flag = 8;

// Protobuf's reader makes a call for each varint above one byte.
class VarintReader {
 public:
  explicit VarintReader(std::string_view bytes) : bytes_(bytes) {}

  bool read_unsigned(std::uint64_t& value) {
    value = 0;
    for (unsigned shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(bytes_.front());
      bytes_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return true;
    }
    return false;
  }

  bool read_signed(std::int32_t& value) {
    std::uint64_t zigzag = 0;
    if (!read_unsigned(zigzag) || zigzag > UINT32_MAX) return false;
    value = static_cast<std::int32_t>((zigzag >> 1U) ^ (0 - (zigzag & 1U)));
    return true;
  }

  // Returns fewer bytes at the end.
  std::string_view read_bytes(std::size_t count) {
    const std::string_view bytes = bytes_.substr(0, count);
    bytes_.remove_prefix(bytes.size());
    return bytes;
  }

  [[nodiscard]] std::size_t get_remaining_byte_count() const { return bytes_.size(); }
  [[nodiscard]] bool is_at_end() const { return bytes_.empty(); }

 private:
  std::string_view bytes_;
};

bool read_ids(VarintReader& input, std::span<DecodedRow> rows) {
  std::uint64_t id = 0;
  for (DecodedRow& row : rows) {
    std::uint64_t difference = 0;
    if (!input.read_unsigned(difference) || id + difference <= id) return false;
    id += difference;
    row.id = ObjectId{id};
  }
  return true;
}

bool read_epochs(VarintReader& input, std::span<DecodedRow> rows) {
  for (std::size_t index = 0; index < rows.size();) {
    std::uint64_t head = 0;
    std::uint64_t run_length = 1;
    if (!input.read_unsigned(head)) return false;
    if ((head & 1U) != 0 && !input.read_unsigned(run_length)) return false;
    if (run_length == 0 || run_length > rows.size() - index) return false;
    for (; run_length > 0; --run_length) rows[index++].epoch = Epoch{head >> 1U};
  }
  return true;
}

bool read_values(VarintReader& input, unsigned flags, DecodedRow& row) {
  if ((flags & horizontal_flag) != 0 &&
      !(input.read_signed(row.velocity_change.x) && input.read_signed(row.velocity_change.y))) {
    return false;
  }
  if ((flags & vertical_flag) != 0 && !input.read_signed(row.velocity_change.z)) return false;
  if ((flags & heading_flag) != 0) {
    std::uint64_t heading = 0;
    if (!input.read_unsigned(heading) || heading > UINT16_MAX) return false;
    row.heading = heading;
  }
  return (flags & sequence_flag) == 0 || input.read_unsigned(row.move_sequence_increase);
}

bool read_rows(VarintReader& input, std::span<DecodedRow> rows) {
  if (!read_ids(input, rows) || !read_epochs(input, rows)) return false;
  const std::string_view flag_bytes = input.read_bytes((rows.size() + 1) / 2);
  if (2 * flag_bytes.size() < rows.size()) return false;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const unsigned flags =
        (static_cast<std::uint8_t>(flag_bytes[index / 2]) >> (index % 2 * 4)) & 0xFU;
    if (flags != 0 && !read_values(input, flags, rows[index])) return false;
  }
  return input.is_at_end();
}

}  // namespace

std::size_t count_slice_rows(std::string_view bytes) {
  std::uint64_t row_count = 0;
  return VarintReader(bytes).read_unsigned(row_count) && row_count <= bytes.size() ? row_count : 0;
}

std::string_view get_slice_keys(std::string_view bytes) {
  std::vector<DecodedRow> rows(count_slice_rows(bytes));
  VarintReader input(bytes);
  std::uint64_t row_count = 0;
  if (!input.read_unsigned(row_count) || !read_ids(input, rows) || !read_epochs(input, rows))
    return {};
  return bytes.substr(0, bytes.size() - input.get_remaining_byte_count());
}

bool append_slice_rows(std::string_view bytes, std::vector<DecodedRow>& rows) {
  VarintReader input(bytes);
  std::uint64_t row_count = 0;
  if (!input.read_unsigned(row_count) || row_count > bytes.size()) return false;
  const std::size_t first_index = rows.size();
  rows.resize(first_index + row_count);
  if (read_rows(input, std::span(rows).subspan(first_index))) return true;
  rows.resize(first_index);
  return false;
}

}  // namespace nimbara::bench
