#include "protocol/codec/pose_rows.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

const PoseRow extreme_row{ObjectId{UINT64_MAX},
                          {INT32_MIN, INT32_MAX, -1},
                          {INT32_MAX, 1, INT32_MIN},
                          UINT16_MAX,
                          UINT64_MAX,
                          {INT16_MIN, INT16_MAX, "sixteen bytes..."}};

TEST(PoseRowsTest, DecodesAConcatenationOfRows) {
  const std::vector<PoseRow> expected_rows{extreme_row, {ObjectId{1}}, extreme_row};
  std::string bytes;
  for (const PoseRow& row : expected_rows) append_pose_row(row, bytes);
  std::vector<PoseRow> rows;
  ASSERT_TRUE(decode_pose_rows(bytes, rows));
  EXPECT_EQ(rows, expected_rows);
}

TEST(PoseRowsTest, RejectsATruncatedRow) {
  std::string bytes;
  append_pose_row(extreme_row, bytes);
  for (std::size_t byte_count = 1; byte_count < bytes.size(); ++byte_count) {
    std::vector<PoseRow> rows;
    EXPECT_FALSE(decode_pose_rows(bytes.substr(0, byte_count), rows)) << byte_count << " bytes";
  }
}

}  // namespace
}  // namespace nimbara
