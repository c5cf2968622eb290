// States above the size of one Protobuf call, which is scaled down from 1 GiB.
#include "objects/state_codec.h"

#include <gtest/gtest.h>

namespace nimbara {
namespace {

constexpr int part_byte_count = 200;

// Each of its lists exceeds part_byte_count several times.
proto::ShardState make_large_state() {
  proto::ShardState state;
  state.set_index(7);
  state.mutable_definition()->set_version(3);
  for (std::uint64_t id = 1; id <= 20; ++id) {
    const std::string text(50 + id, 'x');
    proto::Object& object = *state.add_objects();
    object.set_id(id);
    object.mutable_data()->set_public_state(text);
    *state.add_sealed_groups()->add_objects() = object;
    state.add_messages()->set_payload(text);
    state.add_dormant_groups(text);
    state.add_recovery_accounts(id);
  }
  return state;
}

TEST(StateCodecTest, EncodesALargeStateAsOneMessage) {
  std::string bytes;
  append_encoded_state(make_large_state(), bytes, part_byte_count);

  proto::ShardState decoded;
  ASSERT_TRUE(decoded.ParseFromString(bytes));
  EXPECT_EQ(decoded.DebugString(), make_large_state().DebugString());
}

TEST(StateCodecTest, DecodesALargeStateWhereverAPartEnds) {
  const std::string bytes = make_large_state().SerializeAsString();
  for (int byte_count = part_byte_count; byte_count < 2 * part_byte_count; ++byte_count) {
    proto::ShardState decoded;
    ASSERT_TRUE(merge_encoded_state(bytes, decoded, byte_count)) << byte_count;
    EXPECT_EQ(decoded.SerializeAsString(), bytes) << byte_count;
  }
}

TEST(StateCodecTest, RefusesMalformedBytes) {
  const std::string bytes = make_large_state().SerializeAsString();
  const std::vector<std::string> inputs{bytes.substr(0, bytes.size() - 1), bytes + '\0',
                                        bytes + '\0' + bytes};
  for (const std::string& malformed : inputs) {
    proto::ShardState decoded;
    EXPECT_FALSE(merge_encoded_state(malformed, decoded, part_byte_count));
  }
}

TEST(StateCodecTest, RefusesAnElementAboveThePartSize) {
  proto::ShardState state;
  state.add_dormant_groups(std::string(part_byte_count, 'x'));
  std::string bytes;
  EXPECT_THROW(append_encoded_state(state, bytes, part_byte_count), std::runtime_error);
  EXPECT_FALSE(merge_encoded_state(state.SerializeAsString(), state, part_byte_count));
}

}  // namespace
}  // namespace nimbara
