#include "protocol/codec/movement.h"

#include <gtest/gtest.h>

#include <random>

namespace nimbara {
namespace {

std::vector<MovementRow> draw_rows(std::mt19937_64& random) {
  const auto draw_value = [&] { return random() % 2 == 0 ? 0 : random() >> (random() % 64); };
  const auto draw_change = [&] { return static_cast<std::int32_t>(draw_value()); };
  std::vector<MovementRow> rows(random() % 40);
  std::uint64_t id = 0;
  for (MovementRow& row : rows) {
    id += 1 + (draw_value() >> 8U);
    row = {ObjectId{id}, Epoch{draw_value() >> 1U}, {draw_change(), draw_change(), draw_change()}};
    if (random() % 2 == 0) row.heading = static_cast<std::uint16_t>(random());
    row.move_sequence_increase = draw_value();
  }
  return rows;
}

TEST(MovementTest, RandomRowsRoundTripAndEveryTruncationIsMalformed) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    const std::vector<MovementRow> rows = draw_rows(random);
    const std::string bytes = encode_movement(rows);
    std::vector<MovementRow> decoded_rows;
    ASSERT_TRUE(decode_movement(bytes, decoded_rows));
    ASSERT_EQ(decoded_rows, rows);
    for (std::size_t length = 0; length < bytes.size(); ++length) {
      decoded_rows.clear();
      ASSERT_FALSE(decode_movement(bytes.substr(0, length), decoded_rows)) << length;
    }
    ASSERT_FALSE(decode_movement(bytes + '\0', decoded_rows));
  }
}

TEST(MovementTest, MatchesTheDocumentedLayout) {
  const std::vector<MovementRow> rows{
      {.id = ObjectId{5}, .epoch = Epoch{2}},
      {.id = ObjectId{300}, .epoch = Epoch{2}, .velocity_change = {1, -1, 0}},
      {.id = ObjectId{301}, .epoch = Epoch{7}, .heading = 9, .move_sequence_increase = 1}};
  EXPECT_EQ(encode_movement(rows),
            "\x03"
            "\x05\xA7\x02\x01"
            "\x05\x02\x0E"
            "\x10\x0C"
            "\x02\x01\x09\x01");
}

TEST(MovementTest, RefusesAHugeRowCountWithoutAllocating) {
  std::vector<MovementRow> rows;
  EXPECT_FALSE(decode_movement("\xFF\xFF\xFF\xFF\xFF\xFF\xFF\x7F", rows));
  EXPECT_TRUE(rows.empty());
}

}  // namespace
}  // namespace nimbara
