#include "protocol/codec/posture.h"

namespace nimbara {

Posture::Posture(std::int32_t pitch, std::int32_t roll, std::string_view animation_state)
    : pitch_(static_cast<std::int16_t>(pitch)),
      roll_(static_cast<std::int16_t>(roll)),
      byte_count_(static_cast<std::uint8_t>(animation_state.copy(bytes_.data(), bytes_.size()))) {}

Posture from_proto(const proto::Posture& message) {
  return {message.pitch(), message.roll(), message.animation_state()};
}

proto::Posture to_proto(const Posture& posture) {
  proto::Posture message;
  message.set_pitch(posture.get_pitch());
  message.set_roll(posture.get_roll());
  message.set_animation_state(std::string(posture.get_animation_state()));
  return message;
}

char* write_posture(const Posture& posture, char* output) {
  const std::string_view state = posture.get_animation_state();
  output = write_signed_varint(posture.get_pitch(), output);
  output = write_varint(state.size(), write_signed_varint(posture.get_roll(), output));
  return output + state.copy(output, state.size());
}

Posture read_posture(VarintReader& reader) {
  const std::int32_t pitch = reader.read_signed_varint();
  const std::int32_t roll = reader.read_signed_varint();
  return {pitch, roll, reader.read_bytes(reader.read_varint())};
}

}  // namespace nimbara
