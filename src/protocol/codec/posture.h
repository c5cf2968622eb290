// Object.posture in memory, and its packed form: pitch and roll as zigzag varints, the byte count
// of animation_state, and those bytes.
#pragma once

#include <array>

#include "protocol/codec/varint.h"
#include "protocol/object.pb.h"

namespace nimbara {

inline constexpr std::size_t max_animation_state_byte_count = 16;
inline constexpr std::size_t max_packed_posture_byte_count = 7 + max_animation_state_byte_count;

class Posture {
 public:
  Posture() = default;
  // The angles wrap around. Only the first max_animation_state_byte_count bytes are kept.
  Posture(std::int32_t pitch, std::int32_t roll, std::string_view animation_state);

  // 65,536 is a full turn.
  [[nodiscard]] std::int16_t get_pitch() const { return pitch_; }
  [[nodiscard]] std::int16_t get_roll() const { return roll_; }
  [[nodiscard]] std::string_view get_animation_state() const {
    return {bytes_.data(), byte_count_};
  }
  bool operator==(const Posture&) const = default;

 private:
  std::int16_t pitch_ = 0;
  std::int16_t roll_ = 0;
  std::array<char, max_animation_state_byte_count> bytes_{};
  std::uint8_t byte_count_ = 0;
};

[[nodiscard]] Posture from_proto(const proto::Posture& message);
[[nodiscard]] proto::Posture to_proto(const Posture& posture);

// Writes at `output`, which has room for max_packed_posture_byte_count, and returns the end.
char* write_posture(const Posture& posture, char* output);
[[nodiscard]] Posture read_posture(VarintReader& reader);

}  // namespace nimbara
