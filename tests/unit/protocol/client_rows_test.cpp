#include "protocol/codec/client_rows.h"

#include <gtest/gtest.h>

#include <random>

namespace nimbara {
namespace {

struct RowBlock {
  ElementMask elements = 0;
  std::array<RowFields, block_element_count> changes{};  // By element.
};

std::vector<RowFields> select_changes(const RowBlock& changes_by_element, ElementMask elements) {
  std::vector<RowFields> changes;
  visit_elements(elements, [&](std::uint32_t element) {
    changes.push_back(changes_by_element.changes[element]);
  });
  return changes;
}

// Returns the changes by element. Each column has its own range and density.
RowBlock append_random_block(std::mt19937_64& random, ByteBuffer& buffer) {
  RowBlock block{.elements = ~ElementMask{0}};
  for (std::uint64_t halving = random() % 8; halving > 0; --halving) block.elements &= random();
  for (std::size_t field = 0; field < row_field_count; ++field) {
    const std::uint64_t range = std::uint64_t{1} << random() % 33;
    const std::uint64_t percentage = random() % 120;
    const std::uint64_t common_change = random() % 2 * 4;
    for (RowFields& change : block.changes) {
      change[field] = random() % 100 < percentage ? random() % range - range / 2 : common_change;
    }
  }
  append_row_block(block.elements, select_changes(block, block.elements), buffer);
  return block;
}

TEST(ClientRowsTest, DecodesWhatWasEncoded) {
  std::mt19937_64 random(1);
  ByteBuffer buffer;
  std::vector<RowBlock> blocks(2'000);
  for (RowBlock& block : blocks) block = append_random_block(random, buffer);
  VarintReader reader(buffer.get_bytes());
  for (const RowBlock& expected : blocks) {
    std::vector<RowFields> changes;
    ASSERT_EQ(read_row_block(reader, changes), expected.elements);
    ASSERT_EQ(changes, select_changes(expected, expected.elements));
  }
  EXPECT_EQ(reader.get_remaining_byte_count(), 0U);
}

TEST(ClientRowsTest, RejectsEveryTruncatedBlock) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 30; ++trial) {
    ByteBuffer buffer;
    append_random_block(random, buffer);
    std::vector<RowFields> changes;
    for (std::size_t size = 0; size < buffer.get_size(); ++size) {
      VarintReader reader(buffer.get_bytes({0, size}));
      ASSERT_FALSE(read_row_block(reader, changes)) << trial << ", " << size << " bytes";
    }
  }
}

TEST(ClientRowsTest, ChangesHeadingByShorterTurn) {
  RowFields first{};
  RowFields second{};
  first[heading_field] = 254;
  second[heading_field] = 1;
  EXPECT_EQ(static_cast<std::int32_t>(subtract_fields(second, first)[heading_field]), 3);
  EXPECT_EQ(static_cast<std::int32_t>(subtract_fields(first, second)[heading_field]), -3);
}

}  // namespace
}  // namespace nimbara
