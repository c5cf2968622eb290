#include "protocol/codec/packed_moves.h"

#include <array>

namespace nimbara {
namespace {

constexpr std::size_t max_varint_count = 12;

char* write_vector(const proto::Vector3& vector, char* output) {
  for (const std::int32_t value : {vector.x(), vector.y(), vector.z()}) {
    output = write_signed_varint(value, output);
  }
  return output;
}

void read_vector(VarintReader& reader, proto::Vector3& vector) {
  vector.set_x(reader.read_signed_varint());
  vector.set_y(reader.read_signed_varint());
  vector.set_z(reader.read_signed_varint());
}

}  // namespace

void append_packed_move(ObjectId character, std::uint64_t login_epoch,
                        const proto::Input::Move& move, std::string& moves) {
  std::array<char, max_varint_count * max_varint_byte_count> buffer{};
  static_assert(sizeof buffer < 0x80, "the byte count must be a varint of one byte");
  char* const byte_count = write_varint(to_number(character), buffer.data());
  char* end = write_varint(login_epoch, byte_count + 1);
  end = write_varint(move.heading(), write_varint(move.sequence(), end));
  end = write_vector(move.velocity_mm_per_s(), end);
  if (move.has_position()) end = write_vector(move.position(), write_varint(move.instance(), end));
  *byte_count = static_cast<char>(end - byte_count - 1);
  moves.append(buffer.data(), end);
}

void visit_inputs(proto::Inputs inputs, const std::function<void(proto::Input&)>& visit) {
  std::string_view moves = inputs.moves();
  while (const std::optional<PackedMove> packed = take_packed_move(moves)) {
    VarintReader reader(packed->fields);
    proto::Input input;
    input.set_character(to_number(packed->character));
    input.set_login_epoch(reader.read_varint());
    proto::Input::Move& move = *input.mutable_move();
    move.set_sequence(reader.read_varint());
    move.set_heading(static_cast<std::uint32_t>(reader.read_varint()));
    read_vector(reader, *move.mutable_velocity_mm_per_s());
    if (reader.get_remaining_byte_count() > 0) {
      move.set_instance(static_cast<std::uint32_t>(reader.read_varint()));
      read_vector(reader, *move.mutable_position());
    }
    if (!reader.has_failed()) visit(input);
  }
  for (proto::Input& input : *inputs.mutable_inputs()) visit(input);
}

}  // namespace nimbara
