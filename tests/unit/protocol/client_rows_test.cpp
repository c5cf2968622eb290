#include "protocol/codec/client_rows.h"

#include <gtest/gtest.h>

#include <random>

namespace nimbara {
namespace {

// Appends a group to `bytes`, and its rows to `rows`. Each column has its own range and density.
void append_random_group(std::mt19937_64& random, DecodedRows& rows, std::string& bytes) {
  const std::size_t first_row = rows.handles.size();
  for (std::uint64_t count = 1 + random() % 4; count > 0; --count) {
    const auto block_number = static_cast<std::uint32_t>(random() % max_view_block_count);
    ElementMask elements = ~ElementMask{0};
    for (std::uint64_t halving = random() % 8; halving > 0; --halving) elements &= random();
    elements |= ElementMask{1} << random() % block_element_count;
    append_row_selector(block_number, elements, count == 1, bytes);
    visit_elements(elements, [&](std::uint32_t element) {
      rows.handles.push_back(block_number * block_element_count + element);
    });
  }
  rows.changes.resize(rows.handles.size());
  const std::span changes = std::span(rows.changes).subspan(first_row);
  for (std::size_t field = 0; field < row_field_count; ++field) {
    const std::uint64_t range = std::uint64_t{1} << random() % 33;
    const std::uint64_t percentage = random() % 120;
    const std::uint64_t common_change = random() % 2 * 4;
    for (RowFields& change : changes) {
      change[field] = random() % 100 < percentage ? random() % range - range / 2 : common_change;
    }
  }
  append_row_columns(changes, bytes);
}

TEST(ClientRowsTest, DecodesWhatWasEncoded) {
  std::mt19937_64 random(1);
  DecodedRows decoded;
  for (int trial = 0; trial < 1'000; ++trial) {
    DecodedRows expected;
    std::string bytes;
    for (int group = 0; group < trial % 4; ++group) append_random_group(random, expected, bytes);
    ASSERT_TRUE(decode_rows(bytes, decoded)) << trial;
    ASSERT_EQ(decoded.handles, expected.handles) << trial;
    ASSERT_EQ(decoded.changes, expected.changes) << trial;
  }
}

TEST(ClientRowsTest, DecodesOnlySelectedRows) {
  std::mt19937_64 random(3);
  std::vector<ElementMask> selection(max_view_block_count / 4 * 3);
  for (ElementMask& elements : selection) elements = random() % 2 == 0 ? 0 : random();
  DecodedRows decoded;
  for (int trial = 0; trial < 1'000; ++trial) {
    DecodedRows all_rows;
    std::string bytes;
    for (int group = 0; group < trial % 4; ++group) append_random_group(random, all_rows, bytes);
    DecodedRows expected;
    for (std::size_t row = 0; row < all_rows.handles.size(); ++row) {
      const ViewHandle handle = all_rows.handles[row];
      const std::size_t block_number = handle / block_element_count;
      if (block_number < selection.size() &&
          (selection[block_number] >> handle % block_element_count & 1U) != 0) {
        expected.handles.push_back(handle);
        expected.changes.push_back(all_rows.changes[row]);
      }
    }
    ASSERT_TRUE(decode_selected_rows(bytes, selection, decoded)) << trial;
    ASSERT_EQ(decoded.handles, expected.handles) << trial;
    ASSERT_EQ(decoded.changes, expected.changes) << trial;
  }
}

TEST(ClientRowsTest, RejectsEveryTruncatedGroup) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 30; ++trial) {
    DecodedRows rows;
    std::string bytes;
    append_random_group(random, rows, bytes);
    for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) {
      ASSERT_FALSE(decode_rows(bytes, rows)) << trial << ", " << bytes.size() << " bytes";
      ASSERT_FALSE(decode_selected_rows(bytes, {}, rows)) << trial << ", " << bytes.size();
    }
  }
}

TEST(ClientRowsTest, RejectsMoreRowsThanAViewHasHandles) {
  for (const std::uint32_t selector_count : {max_view_block_count, max_view_block_count + 1}) {
    std::string bytes;
    for (std::uint32_t count = selector_count; count > 0; --count) {
      append_row_selector(count % max_view_block_count, ~ElementMask{0}, count == 1, bytes);
    }
    bytes.push_back(0);  // The field mask.
    DecodedRows rows;
    EXPECT_EQ(decode_rows(bytes, rows), selector_count == max_view_block_count);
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
