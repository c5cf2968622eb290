#include "view_decoder.h"

#include <gtest/gtest.h>

namespace nimbara::sdk {
namespace {

// Has `update_count` updates of a tile of one block. Each has a packed row for every element.
proto::Frame make_frame(std::size_t update_count) {
  const std::array<RowFields, block_element_count> changes{};
  ByteBuffer view;
  for (std::size_t index = 0; index < update_count; ++index) {
    const std::size_t start = begin_section(SectionType::tile_update, 0, view);
    const std::uint64_t edit_count = index == 0 ? block_element_count : 0;
    view.append_varint(block_element_count);
    view.append_varint(edit_count);
    for (std::uint64_t element = 0; element < edit_count; ++element) {
      view.append_varint(element << element_edit_bit_count |
                         static_cast<std::uint64_t>(ElementEdit::record));
      append_record_header({ObjectId{element + 1}}, view);
      append_row({}, {}, view);
    }
    append_row_block(~ElementMask{0}, changes, view);
    view.end_sized_part(start);
  }
  proto::Frame frame;
  frame.set_view(std::string(view.get_bytes()));
  return frame;
}

TEST(ViewDecoderTest, RejectsMorePackedRowsThanAViewMayHaveElements) {
  constexpr std::size_t max_block_count = max_view_element_count / block_element_count;
  ViewDecoder decoder(/*decodes_only_own_group=*/false);
  for (const std::size_t update_count : {std::size_t{1}, max_block_count, max_block_count + 1}) {
    ViewChanges changes;
    EXPECT_EQ(decoder.apply_frame(make_frame(update_count), changes).has_value(),
              update_count > max_block_count)
        << update_count;
  }
}

}  // namespace
}  // namespace nimbara::sdk
