// World fields from the shards through a gateway's frames to the client library.
#include <gtest/gtest.h>

#include "gateway/connection/client_world_fields.h"
#include "tests/unit/script/test_content.h"
#include "world_field_tracker.h"

namespace nimbara::gateway {
namespace {

ClientWorldFields make_gateway() {
  proto::WorldDefinition definition;
  definition.set_content(script::parse_text<proto::Content>(
                             R"(world_fields { name: "level" type: TYPE_INTEGER }
                                world_fields { name: "motto" type: TYPE_TEXT })")
                             .SerializeAsString());
  ClientWorldFields gateway;
  gateway.install_definition(definition);
  return gateway;
}

proto::WorldFields make_level(std::int64_t level, std::uint64_t version) {
  proto::Value value;
  value.set_integer(level);
  proto::WorldFields fields;
  proto::WorldField& field = *fields.add_fields();
  field.set_name("level");
  field.set_value(value.SerializeAsString());
  field.set_version(version);
  return fields;
}

class ClientWorldFieldsTest : public testing::Test {
 protected:
  // Returns the level that the client has after the gateway's next frame.
  std::int64_t send_frame(const ClientWorldFields& gateway, bool is_first_frame = false) {
    frame_.Clear();
    gateway.write_fields(is_first_frame ? 0 : sent_change_count_, frame_);
    sent_change_count_ = gateway.get_change_count();
    client_.apply_frame(frame_);
    EXPECT_EQ(client_.get_table().fields_size(), 2);
    return client_.get_table().fields(0).value().integer();
  }

  proto::Frame frame_;
  std::uint64_t sent_change_count_ = 0;
  sdk::WorldFieldTracker client_;
  ClientWorldFields gateway_ = make_gateway();
};

TEST_F(ClientWorldFieldsTest, FrameHasOnlyTheChangedField) {
  EXPECT_EQ(send_frame(gateway_), 0);
  gateway_.install_fields(ShardId{0}, make_level(5, 10));
  EXPECT_EQ(send_frame(gateway_), 5);
  EXPECT_EQ(frame_.world_fields().find("motto"), std::string::npos);
}

TEST_F(ClientWorldFieldsTest, GatewayThatIsBehindRewindsNoField) {
  gateway_.install_fields(ShardId{1}, make_level(3, 30));
  EXPECT_EQ(send_frame(gateway_), 3);
  ClientWorldFields next_gateway = make_gateway();
  EXPECT_EQ(send_frame(next_gateway, /*is_first_frame=*/true), 3);
  next_gateway.install_fields(ShardId{0}, make_level(2, 20));
  EXPECT_EQ(send_frame(next_gateway), 3);
  next_gateway.install_fields(ShardId{0}, make_level(4, 40));
  EXPECT_EQ(send_frame(next_gateway), 4);
}

TEST_F(ClientWorldFieldsTest, ForcedRecoveryReplacesALostValue) {
  gateway_.install_fields(ShardId{0}, make_level(3, 30));
  EXPECT_EQ(send_frame(gateway_), 3);
  proto::WorldFields surviving_fields = make_level(2, 20);
  surviving_fields.set_reserved_version(20 + world_field_epoch_step);
  gateway_.install_fields(ShardId{0}, surviving_fields);
  EXPECT_EQ(send_frame(gateway_), 2);
}

}  // namespace
}  // namespace nimbara::gateway
