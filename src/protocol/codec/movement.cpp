#include "protocol/codec/movement.h"

#include <memory>
#include <tuple>

#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

constexpr unsigned horizontal_flag = 1;
constexpr unsigned vertical_flag = 2;
constexpr unsigned heading_flag = 4;
constexpr unsigned sequence_flag = 8;
// Id, epoch, run length, flags and five values.
constexpr std::size_t max_row_byte_count = 9 * max_varint_byte_count;

unsigned get_flags(const MovementRow& row) {
  const Vector3& change = row.velocity_change;
  return (change.x != 0 || change.y != 0 ? horizontal_flag : 0) |
         (change.z != 0 ? vertical_flag : 0) | (row.heading ? heading_flag : 0) |
         (row.move_sequence_increase != 0 ? sequence_flag : 0);
}

char* write_epochs(std::span<const MovementRow> rows, char* output) {
  for (std::size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    while (end < rows.size() && rows[end].epoch == rows[begin].epoch) ++end;
    const bool has_length = end - begin > 1;
    output = write_varint(to_number(rows[begin].epoch) << 1U | (has_length ? 1U : 0U), output);
    if (has_length) output = write_varint(end - begin, output);
  }
  return output;
}

char* write_values(const MovementRow& row, unsigned flags, char* output) {
  if ((flags & horizontal_flag) != 0) {
    output = write_signed_varint(row.velocity_change.x, output);
    output = write_signed_varint(row.velocity_change.y, output);
  }
  if ((flags & vertical_flag) != 0) output = write_signed_varint(row.velocity_change.z, output);
  if (row.heading) output = write_varint(*row.heading, output);
  if ((flags & sequence_flag) != 0) output = write_varint(row.move_sequence_increase, output);
  return output;
}

template <typename Row>
bool read_ids(VarintReader& reader, std::span<Row> rows) {
  std::uint64_t previous_id = 0;
  for (Row& row : rows) {
    const std::uint64_t id = previous_id + reader.read_varint();
    if (id <= previous_id) return false;
    row.id = ObjectId{id};
    previous_id = id;
  }
  return true;
}

template <typename Row>
bool read_epochs(VarintReader& reader, std::span<Row> rows) {
  while (!rows.empty()) {
    const std::uint64_t header = reader.read_varint();
    const std::uint64_t length = (header & 1U) != 0 ? reader.read_varint() : 1;
    if (length == 0 || length > rows.size()) return false;
    for (Row& row : rows.first(length)) row.epoch = Epoch{header >> 1U};
    rows = rows.subspan(length);
  }
  return true;
}

// Returns the size of the keys in bytes, or 0 if they are malformed.
template <typename Row>
[[gnu::flatten]] std::size_t append_keys(std::string_view bytes, std::vector<Row>& rows) {
  VarintReader reader(bytes);
  const std::uint64_t row_count = reader.read_varint();
  if (row_count > reader.get_remaining_byte_count()) return 0;
  rows.resize(rows.size() + row_count);
  const std::span<Row> new_rows = std::span(rows).last(row_count);
  if (!read_ids(reader, new_rows) || !read_epochs(reader, new_rows) || reader.has_failed())
    return 0;
  return bytes.size() - reader.get_remaining_byte_count();
}

template <typename Row>
void read_values(VarintReader& reader, unsigned flags, Row& row) {
  if ((flags & horizontal_flag) != 0) {
    row.velocity_change.x = reader.read_signed_varint();
    row.velocity_change.y = reader.read_signed_varint();
  }
  if ((flags & vertical_flag) != 0) row.velocity_change.z = reader.read_signed_varint();
  if ((flags & heading_flag) != 0) row.heading = static_cast<std::uint16_t>(reader.read_varint());
  if ((flags & sequence_flag) != 0) row.move_sequence_increase = reader.read_varint();
}

template <typename Row>
[[gnu::flatten]] bool read_changes(std::string_view bytes, std::span<Row> rows) {
  VarintReader reader(bytes);
  const std::string_view flag_column = reader.read_bytes(get_flag_byte_count(rows.size()));
  if (reader.has_failed()) return false;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const unsigned flags =
        static_cast<std::uint8_t>(flag_column[index / 2]) >> (index % 2 * 4) & 0xFU;
    if (flags != 0) read_values(reader, flags, rows[index]);
  }
  return !reader.has_failed() && reader.get_remaining_byte_count() == 0;
}

}  // namespace

std::string encode_movement(std::span<const MovementRow> rows) {
  const auto buffer =
      std::make_unique_for_overwrite<char[]>((rows.size() + 1) * max_row_byte_count);
  char* output = write_varint(rows.size(), buffer.get());
  std::uint64_t previous_id = 0;
  for (const MovementRow& row : rows) {
    output = write_varint(to_number(row.id) - previous_id, output);
    previous_id = to_number(row.id);
  }
  char* const flag_column = write_epochs(rows, output);
  output = flag_column + get_flag_byte_count(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const unsigned flags = get_flags(rows[index]);
    char& flag_pair = flag_column[index / 2];
    flag_pair = static_cast<char>(index % 2 == 0 ? flags : flag_pair | flags << 4U);
    if (flags != 0) output = write_values(rows[index], flags, output);
  }
  return {buffer.get(), output};
}

bool decode_movement(std::string_view bytes, std::vector<MovementRow>& rows) {
  const std::size_t first_index = rows.size();
  const std::size_t key_byte_count = append_keys(bytes, rows);
  return key_byte_count != 0 &&
         read_changes(bytes.substr(key_byte_count), std::span(rows).subspan(first_index));
}

std::size_t decode_row_keys(std::string_view bytes, std::vector<RowKey>& keys) {
  keys.clear();
  return append_keys(bytes, keys);
}

ObjectId decode_first_id(std::string_view bytes) {
  VarintReader reader(bytes);
  std::ignore = reader.read_varint();
  return ObjectId{reader.read_varint()};
}

bool decode_row_changes(std::string_view bytes, std::span<RowChange> changes) {
  return read_changes(bytes, changes);
}

}  // namespace nimbara
