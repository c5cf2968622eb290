#include "protocol/codec/pose_rows.h"

#include <array>

#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

constexpr std::size_t row_value_count = 9;

char* write_vector(Vector3 vector, char* output) {
  output = write_signed_varint(vector.x, output);
  output = write_signed_varint(vector.y, output);
  return write_signed_varint(vector.z, output);
}

Vector3 read_vector(VarintReader& reader) {
  return {reader.read_signed_varint(), reader.read_signed_varint(), reader.read_signed_varint()};
}

}  // namespace

void append_pose_row(const PoseRow& row, std::string& bytes) {
  std::array<char, row_value_count * max_varint_byte_count + max_packed_posture_byte_count>
      buffer{};
  char* end = write_varint(to_number(row.id), buffer.data());
  end = write_vector(row.position, end);
  end = write_vector(row.velocity, end);
  const bool has_posture = row.posture != Posture{};
  end = write_varint(2U * row.heading + (has_posture ? 1 : 0), end);
  end = write_varint(row.last_move_sequence, end);
  if (has_posture) end = write_posture(row.posture, end);
  bytes += std::string_view(buffer.data(), end);
}

bool decode_pose_rows(std::string_view bytes, std::vector<PoseRow>& rows) {
  VarintReader reader(bytes);
  while (reader.get_remaining_byte_count() > 0) {
    rows.push_back({ObjectId{reader.read_varint()}, read_vector(reader), read_vector(reader)});
    const std::uint64_t heading_and_flag = reader.read_varint();
    rows.back().heading = static_cast<std::uint16_t>(heading_and_flag >> 1U);
    rows.back().last_move_sequence = reader.read_varint();
    if ((heading_and_flag & 1U) != 0) rows.back().posture = read_posture(reader);
  }
  return !reader.has_failed();
}

}  // namespace nimbara
