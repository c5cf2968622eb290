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
  std::array<char, row_value_count * max_varint_byte_count> buffer{};
  char* end = write_varint(to_number(row.id), buffer.data());
  end = write_vector(row.position, end);
  end = write_vector(row.velocity, end);
  end = write_varint(row.heading, end);
  end = write_varint(row.last_move_sequence, end);
  bytes += std::string_view(buffer.data(), end);
}

bool decode_pose_rows(std::string_view bytes, std::vector<PoseRow>& rows) {
  VarintReader reader(bytes);
  while (reader.get_remaining_byte_count() > 0) {
    rows.push_back({ObjectId{reader.read_varint()}, read_vector(reader), read_vector(reader),
                    static_cast<std::uint16_t>(reader.read_varint()), reader.read_varint()});
  }
  return !reader.has_failed();
}

}  // namespace nimbara
