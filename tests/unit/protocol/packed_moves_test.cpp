#include "protocol/codec/packed_moves.h"

#include <gtest/gtest.h>

#include <random>

namespace nimbara {
namespace {

std::vector<std::string> describe_inputs(const proto::Inputs& inputs) {
  std::vector<std::string> descriptions;
  visit_inputs(inputs, [&](proto::Input& input) { descriptions.push_back(input.DebugString()); });
  return descriptions;
}

proto::Input draw_move(std::mt19937_64& random) {
  const auto draw_number = [&] {
    return random() % 4 == 0 ? UINT64_MAX : random() >> random() % 64;
  };
  const auto draw_vector = [&](proto::Vector3& vector) {
    vector.set_x(static_cast<std::int32_t>(draw_number()));
    vector.set_y(static_cast<std::int32_t>(draw_number()));
    vector.set_z(static_cast<std::int32_t>(draw_number()));
  };
  proto::Input input;
  input.set_character(draw_number());
  input.set_login_epoch(draw_number());
  proto::Input::Move& move = *input.mutable_move();
  move.set_sequence(draw_number());
  move.set_heading(static_cast<std::uint32_t>(draw_number()));
  draw_vector(*move.mutable_velocity_mm_per_s());
  if (random() % 2 == 0) {
    move.mutable_posture()->set_pitch(static_cast<std::int16_t>(draw_number()));
    move.mutable_posture()->set_roll(static_cast<std::int16_t>(draw_number()));
    move.mutable_posture()->set_animation_state(std::string(random() % 17, '\xFF'));
  }
  if (random() % 2 == 0) return input;
  move.set_instance(static_cast<std::uint32_t>(draw_number()));
  draw_vector(*move.mutable_position());
  return input;
}

TEST(PackedMovesTest, PreservesEveryFieldAndPrecedesOtherInputs) {
  std::mt19937_64 random(1);
  proto::Inputs expected;
  proto::Inputs packed;
  for (int index = 0; index < 500; ++index) {
    const proto::Input& input = *expected.add_inputs() = draw_move(random);
    append_packed_move(ObjectId{input.character()}, input.login_epoch(), input.move(),
                       *packed.mutable_moves());
  }
  expected.add_inputs()->mutable_logout();
  packed.add_inputs()->mutable_logout();
  EXPECT_EQ(describe_inputs(packed), describe_inputs(expected));
}

TEST(PackedMovesTest, SkipsAMalformedMoveAndStopsAtATruncatedOne) {
  std::string move;
  append_packed_move(ObjectId{300}, 1, {}, move);
  const std::string move_without_velocity = "\x07\x03\x01\x01\x01";
  for (std::size_t byte_count = 0; byte_count < move.size(); ++byte_count) {
    proto::Inputs inputs;
    inputs.set_moves(move_without_velocity + move + move.substr(0, byte_count));
    EXPECT_EQ(describe_inputs(inputs).size(), 1U) << byte_count;
  }
}

}  // namespace
}  // namespace nimbara
