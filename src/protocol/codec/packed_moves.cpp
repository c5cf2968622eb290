#include "protocol/codec/packed_moves.h"

#include <array>

#include "protocol/codec/posture.h"

namespace nimbara {
namespace {

// Four varints have 64 bits, and ten have at most 34.
constexpr std::size_t max_move_byte_count =
    4 * max_varint_byte_count + 10 * (max_varint_byte_count / 2) + max_packed_posture_byte_count;
constexpr std::uint64_t jump_flag = std::uint64_t{1} << 33U;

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
  std::array<char, max_move_byte_count> buffer{};
  static_assert(sizeof buffer < 0x80, "the byte count must be a varint of one byte");
  char* const byte_count = write_varint(to_number(character), buffer.data());
  char* end = write_varint(login_epoch, byte_count + 1);
  end = write_varint(std::uint64_t{move.heading()} << 1U | (move.has_posture() ? 1U : 0U) |
                         (move.jump_sequence() != 0 ? jump_flag : 0),
                     write_varint(move.sequence(), end));
  end = write_vector(move.velocity_mm_per_s(), end);
  if (move.jump_sequence() != 0) end = write_varint(move.jump_sequence(), end);
  if (move.has_posture()) end = write_posture(from_proto(move.posture()), end);
  if (move.has_position()) end = write_vector(move.position(), write_varint(move.instance(), end));
  if (move.has_position() && move.has_reposition_count())
    end = write_varint(move.reposition_count(), end);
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
    const std::uint64_t heading_and_flag = reader.read_varint();
    move.set_heading(static_cast<std::uint32_t>((heading_and_flag & ~jump_flag) >> 1U));
    read_vector(reader, *move.mutable_velocity_mm_per_s());
    if ((heading_and_flag & jump_flag) != 0) move.set_jump_sequence(reader.read_varint());
    if ((heading_and_flag & 1U) != 0) *move.mutable_posture() = to_proto(read_posture(reader));
    if (reader.get_remaining_byte_count() > 0) {
      move.set_instance(static_cast<std::uint32_t>(reader.read_varint()));
      read_vector(reader, *move.mutable_position());
    }
    if (reader.get_remaining_byte_count() > 0)
      move.set_reposition_count(static_cast<std::uint32_t>(reader.read_varint()));
    if (!reader.has_failed()) visit(input);
  }
  for (proto::Input& input : *inputs.mutable_inputs()) visit(input);
}

}  // namespace nimbara
