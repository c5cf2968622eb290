#include "log_store/snapshot_buffer.h"

#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

using SnapshotBufferTest = AuthorityTest;

TEST_F(SnapshotBufferTest, SnapshotHasTheChangesThatFollowASlice) {
  proto::ShardState state = authority.take_snapshot().to_proto();
  for (std::uint32_t index = 0; index < 2 * SnapshotBuffer::slice_element_count; ++index) {
    proto::Object& item = *state.add_objects();
    item.set_id(100 + index);
    item.set_holder(5);
  }
  authority = Authority(state);
  SnapshotBuffer buffer;
  EXPECT_FALSE(buffer.copy_slice(authority.get_store()));
  ASSERT_EQ(
      apply_batch(2, {"mint { object: 1 balance: 1 }", "delete_object { object: 12 }"}).verdict,
      proto::VERDICT_ACCEPTED);
  EXPECT_FALSE(buffer.copy_slice(authority.get_store()));
  EXPECT_TRUE(buffer.copy_slice(authority.get_store()));
  EXPECT_EQ(authority.take_snapshot(buffer.take_objects()).to_proto().SerializeAsString(),
            authority.take_snapshot().to_proto().SerializeAsString());
}

}  // namespace
}  // namespace nimbara
