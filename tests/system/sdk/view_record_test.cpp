#include "view_record.h"

#include <gmock/gmock.h>

namespace nimbara::sdk {
namespace {

std::string encode_record(std::span<const std::uint64_t> links) {
  RowFields fields{};
  fields[tick_field] = 300;
  fields[x_field] = -70'000;
  fields[y_field] = 70'001;
  fields[z_field] = -1;
  fields[heading_field] = 255;
  fields[x_velocity_field] = -2;
  fields[y_velocity_field] = 3;
  fields[z_velocity_field] = 4;
  fields[move_sequence_field] = 7;
  fields[action_sequence_field] = 8;
  ByteBuffer buffer;
  append_record_header({ObjectId{UINT64_MAX}, proto::KIND_DOOR, false, {1, 2, 3}}, buffer);
  append_row(fields, DetailsChange{links, "", "\x08\x01"}, buffer);
  return std::string(buffer.get_bytes());
}

ViewObject decode_record(std::string_view bytes) {
  VarintReader reader(bytes);
  return read_record(reader);
}

constexpr std::array<std::uint64_t, 2> two_links{5, 1'000};

TEST(ViewRecordTest, ReadsEveryField) {
  const ViewObject object = decode_record(encode_record(two_links));
  EXPECT_THAT(static_cast<const ObjectState&>(object),
              testing::FieldsAre(
                  ObjectId{UINT64_MAX}, Tick{0x1'0000'0000 + 300},
                  Vector3{from_view_units(-70'000), from_view_units(70'001), from_view_units(-1)},
                  0xFF00, 0x2'0000'0007U, 0x3'0000'0008U, Vector3{-64, 96, 128}));
  EXPECT_EQ(object.kind, proto::KIND_DOOR);
  EXPECT_TRUE(object.details->public_state.is_open());
  EXPECT_THAT(object.details->links, testing::ElementsAre(ObjectId{5}, ObjectId{1'000}));
}

TEST(ViewRecordTest, RejectsEveryTruncation) {
  std::string bytes = encode_record(two_links);
  for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) {
    EXPECT_EQ(decode_record(bytes).details, nullptr) << bytes.size();
  }
}

TEST(ViewRecordTest, SharesOnlyEqualDetails) {
  for (std::uint64_t link = 1; link < 50'000; ++link) {  // More than the cache holds.
    const std::string bytes = encode_record({&link, 1});
    const DetailsPointer details = decode_record(bytes).details;
    ASSERT_THAT(details->links, testing::ElementsAre(ObjectId{link}));
    ASSERT_EQ(decode_record(bytes).details, details);
  }
}

}  // namespace
}  // namespace nimbara::sdk
