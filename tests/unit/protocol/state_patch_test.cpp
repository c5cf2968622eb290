#include "protocol/codec/state_patch.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/game.pb.h"

namespace nimbara {
namespace {

// Returns the size of the patch, and checks its result.
std::size_t check_patch(const std::string& before, const std::string& after) {
  ByteBuffer patch;
  append_state_patch(before, after, patch);
  std::string result;
  EXPECT_TRUE(apply_state_patch(before, patch.get_bytes(), result));
  EXPECT_EQ(result, after);
  return patch.get_size();
}

TEST(StatePatchTest, OmitsTheFieldsBetweenTwoChangedOnes) {
  proto::PublicState state;
  state.set_name("Ada");
  for (const char* name : {"aim", "appearance", "mood"}) state.add_fields()->set_name(name);
  state.mutable_fields(1)->mutable_value()->set_text(std::string(4'000, 'a'));
  const std::string before = state.SerializeAsString();
  EXPECT_EQ(check_patch(before, before), 0U);

  state.set_parent(7);
  state.mutable_fields(0)->mutable_value()->set_number(0.25);
  state.mutable_fields()->RemoveLast();
  state.set_damage(3);

  EXPECT_LT(check_patch(before, state.SerializeAsString()), 40U);
}

// The few distinct bytes form many valid fields, which repeat and change their order.
TEST(StatePatchTest, ReproducesArbitraryBytes) {
  std::mt19937 random(1);
  const auto draw_bytes = [&] {
    constexpr std::array<char, 6> alphabet{0, 1, 2, 8, 10, -128};
    std::string bytes(random() % 24, 0);
    for (char& byte : bytes) byte = alphabet[random() % alphabet.size()];
    return bytes;
  };
  for (int trial = 0; trial < 20'000 && !HasFailure(); ++trial) {
    const std::string before = draw_bytes();
    check_patch(before, draw_bytes());
  }
}

}  // namespace
}  // namespace nimbara
