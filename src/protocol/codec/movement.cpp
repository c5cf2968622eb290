#include "protocol/codec/movement.h"

#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

constexpr unsigned horizontal_flag = 1;
constexpr unsigned vertical_flag = 2;
constexpr unsigned heading_flag = 4;
constexpr unsigned sequence_flag = 8;

constexpr std::size_t get_flag_byte_count(std::size_t row_count) { return (row_count + 1) / 2; }

unsigned get_flags(const MovementRow& row) {
  const Vector3& change = row.velocity_change;
  return (change.x != 0 || change.y != 0 ? horizontal_flag : 0) |
         (change.z != 0 ? vertical_flag : 0) | (row.heading ? heading_flag : 0) |
         (row.move_sequence_increase != 0 ? sequence_flag : 0);
}

template <typename Row>
void append_keys(std::span<const Row> rows, std::string& bytes) {
  append_varint(rows.size(), bytes);
  std::uint64_t previous_id = 0;
  for (const Row& row : rows) {
    append_varint(to_number(row.id) - previous_id, bytes);
    previous_id = to_number(row.id);
  }
  for (std::size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    while (end < rows.size() && rows[end].epoch == rows[begin].epoch) ++end;
    const bool has_length = end - begin > 1;
    append_varint(to_number(rows[begin].epoch) << 1U | (has_length ? 1U : 0U), bytes);
    if (has_length) append_varint(end - begin, bytes);
  }
}

void append_values(const MovementRow& row, unsigned flags, std::string& bytes) {
  if ((flags & horizontal_flag) != 0) {
    append_varint(encode_zigzag(row.velocity_change.x), bytes);
    append_varint(encode_zigzag(row.velocity_change.y), bytes);
  }
  if ((flags & vertical_flag) != 0) append_varint(encode_zigzag(row.velocity_change.z), bytes);
  if (row.heading) append_varint(*row.heading, bytes);
  if ((flags & sequence_flag) != 0) append_varint(row.move_sequence_increase, bytes);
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

// Appends to `rows`.
template <typename Row>
bool read_keys(VarintReader& reader, std::vector<Row>& rows) {
  const std::uint64_t row_count = reader.read_varint();
  if (row_count > reader.get_remaining_byte_count()) return false;
  rows.resize(rows.size() + row_count);
  const std::span<Row> new_rows = std::span(rows).last(row_count);
  return read_ids(reader, new_rows) && read_epochs(reader, new_rows) && !reader.has_failed();
}

void read_values(VarintReader& reader, unsigned flags, MovementRow& row) {
  if ((flags & horizontal_flag) != 0) {
    row.velocity_change.x = reader.read_signed_varint();
    row.velocity_change.y = reader.read_signed_varint();
  }
  if ((flags & vertical_flag) != 0) row.velocity_change.z = reader.read_signed_varint();
  if ((flags & heading_flag) != 0) row.heading = static_cast<std::uint16_t>(reader.read_varint());
  if ((flags & sequence_flag) != 0) row.move_sequence_increase = reader.read_varint();
}

}  // namespace

bool decode_row_changes(std::string_view bytes, std::span<MovementRow> rows) {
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

std::string encode_movement(std::span<const MovementRow> rows) {
  std::string bytes;
  append_keys(rows, bytes);
  const std::size_t flag_offset = bytes.size();
  bytes.resize(flag_offset + get_flag_byte_count(rows.size()));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const unsigned flags = get_flags(rows[index]);
    char& flag_pair = bytes[flag_offset + index / 2];
    flag_pair = static_cast<char>(flag_pair | flags << (index % 2 * 4));
    if (flags != 0) append_values(rows[index], flags, bytes);
  }
  return bytes;
}

bool decode_movement(std::string_view bytes, std::vector<MovementRow>& rows) {
  const std::size_t first_index = rows.size();
  VarintReader reader(bytes);
  return read_keys(reader, rows) &&
         decode_row_changes(reader.read_bytes(reader.get_remaining_byte_count()),
                            std::span(rows).subspan(first_index));
}

void append_row_keys(std::span<const RowKey> keys, std::string& bytes) { append_keys(keys, bytes); }

bool read_row_keys(VarintReader& reader, std::vector<RowKey>& keys) {
  keys.clear();
  return read_keys(reader, keys);
}

}  // namespace nimbara
