#include "view_record.h"

#include <gmock/gmock.h>

#include "protocol/client.pb.h"
#include "protocol/codec/client_rows.h"

namespace nimbara::sdk {
namespace {

proto::ObjectRecord make_record() {
  proto::ObjectRecord record;
  record.set_id(UINT64_MAX);
  record.set_tick(300);
  record.set_x(-70'000);
  record.set_y(70'001);
  record.set_z(-1);
  record.set_heading(255);
  record.set_last_move_sequence(7);
  record.set_last_action_sequence(8);
  record.set_kind(proto::KIND_DOOR);
  record.set_public_state("\x08\x01");
  record.add_links(5);
  record.add_links(1'000);
  return record;
}

TEST(ViewRecordTest, ReadsEveryFieldOfTheSchemaAndSkipsUnknownOnes) {
  ASSERT_EQ(proto::ObjectRecord::descriptor()->field_count(), 11);
  proto::ObjectRecord message = make_record();
  auto& unknown_fields = *proto::ObjectRecord::GetReflection()->MutableUnknownFields(&message);
  unknown_fields.AddVarint(100, 1);
  unknown_fields.AddFixed32(101, 2);
  unknown_fields.AddFixed64(102, 3);
  unknown_fields.AddLengthDelimited(103, "text");
  const std::string bytes = message.SerializeAsString();
  ViewRecord record;
  ASSERT_TRUE(record.parse_bytes(bytes));
  EXPECT_THAT(record.state,
              testing::FieldsAre(
                  ObjectId{UINT64_MAX}, Tick{300},
                  Vector3{from_view_units(-70'000), from_view_units(70'001), from_view_units(-1)},
                  0xFF00, 7U, 8U));
  EXPECT_EQ(record.kind, proto::KIND_DOOR);
  EXPECT_TRUE(record.intern_details()->public_state.is_open());
  EXPECT_THAT(record.links, testing::ElementsAre(ObjectId{5}, ObjectId{1'000}));
}

TEST(ViewRecordTest, RejectsTheSameTruncationsAsProtobuf) {
  for (std::string bytes = make_record().SerializeAsString(); !bytes.empty(); bytes.pop_back()) {
    EXPECT_EQ(ViewRecord().parse_bytes(bytes), proto::ObjectRecord().ParseFromString(bytes))
        << bytes.size();
  }
}

TEST(ViewRecordTest, SharesOnlyEqualDetails) {
  for (std::uint64_t link = 1; link < 50'000; ++link) {  // More than the cache holds.
    const ViewRecord record{.links = {ObjectId{link}}};
    const auto details = record.intern_details();
    ASSERT_EQ(details->links, record.links);
    ASSERT_EQ(record.intern_details(), details);
  }
}

}  // namespace
}  // namespace nimbara::sdk
