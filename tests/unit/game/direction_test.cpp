#include "game/space/direction.h"

#include <gtest/gtest.h>

namespace nimbara::game {
namespace {

TEST(DirectionTest, ConvertsEveryCoarseHeadingToAVectorAndBack) {
  EXPECT_EQ(make_heading_vector(16'384, 300), (Vector3{0, 300, 0}));
  for (int heading = 0; heading < 65'536; heading += coarse_heading_unit) {
    const Vector3 vector = make_heading_vector(round_heading(heading - 7), 1e6);
    ASSERT_NEAR(get_distance({}, vector), 1e6, 1) << heading;
    ASSERT_LE(std::abs(static_cast<std::int16_t>(estimate_heading(vector) - heading)), 7)
        << heading;
  }
}

}  // namespace
}  // namespace nimbara::game
