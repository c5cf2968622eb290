#include "log_store/snapshot_buffer.h"

#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

// The world has two slices, and the rest. Objects 1 and 2 have taken a step.
class SnapshotBufferTest : public AuthorityTest {
 protected:
  SnapshotBufferTest() {
    proto::ShardState state = authority.take_snapshot().to_proto();
    for (std::uint32_t index = 0; index < 2 * SnapshotBuffer::slice_element_count; ++index) {
      proto::Object& item = *state.add_objects();
      item.set_id(100 + index);
      item.set_holder(5);
    }
    authority = Authority(state);
    apply_step({.velocity_change = {-3, 2, 1}, .heading = 7});
    EXPECT_FALSE(buffer.copy_slice(authority.get_store()));
  }

  // Object 1 gets `row`, and object 2 keeps its velocity.
  void apply_step(MovementRow row, const std::vector<MotionStateRow>& motion_rows = {}) {
    proto::Record record = make_session_record(
        2, fmt::format("batch {{ header {{ type: BATCH_STEP partition: {} tick: {} }} }}",
                       to_number(get_object(1).partition), ++tick));
    row.id = ObjectId{1};
    row.epoch = get_object(1).epoch;
    add_slice(record, -1, {row, {ObjectId{2}, get_object(2).epoch}});
    *record.mutable_session_record()->mutable_batch()->mutable_motion_states() =
        encode_motion_states(motion_rows);
    const ApplyResult result =
        authority.apply(get_successor(authority.get_metadata().index), record);
    EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
  }

  // The buffer has the state of this call, although a step follows before write_motion.
  void expect_exact_snapshot() {
    while (!buffer.copy_slice(authority.get_store())) {
    }
    AuthoritySnapshot snapshot = authority.take_snapshot(buffer.finish_copy(authority.get_store()));
    const std::string expected_state = authority.take_snapshot().to_proto().SerializeAsString();
    apply_step({.velocity_change = {-1, 0, 0}});
    buffer.write_motion(snapshot.objects);
    EXPECT_EQ(snapshot.to_proto().SerializeAsString(), expected_state);
  }

  SnapshotBuffer buffer;
};

TEST_F(SnapshotBufferTest, SnapshotHasTheChangesThatFollowASlice) {
  ASSERT_EQ(
      apply_batch(2, {"mint { object: 1 balance: 1 }", "delete_object { object: 12 }"}).verdict,
      proto::VERDICT_ACCEPTED);
  EXPECT_FALSE(buffer.copy_slice(authority.get_store()));
  EXPECT_TRUE(buffer.copy_slice(authority.get_store()));
  expect_exact_snapshot();
}

TEST_F(SnapshotBufferTest, SnapshotHasTheStepsThatFollowASlice) {
  apply_step({.velocity_change = {-1, 1, 1}, .heading = 9});
  apply_step({});
  expect_exact_snapshot();
}

TEST_F(SnapshotBufferTest, SnapshotHasALaterMoveSequence) {
  apply_step({.move_sequence_increase = 4});
  expect_exact_snapshot();
}

TEST_F(SnapshotBufferTest, SnapshotHasALaterMotionState) {
  apply_step({}, {{ObjectId{2}, get_object(2).epoch, {7}}});
  expect_exact_snapshot();
}

TEST_F(SnapshotBufferTest, SnapshotHasLaterGrantsAndCreations) {
  ASSERT_EQ(apply_text("wake { object: 6 }").verdict, proto::VERDICT_ACCEPTED);
  ASSERT_EQ(apply_text("takeover { session: 3 " + make_single_map(2, 3, 2) + "}").verdict,
            proto::VERDICT_ACCEPTED);
  expect_exact_snapshot();
}

TEST_F(SnapshotBufferTest, SnapshotHasTheStateThatHasReplacedTheStore) {
  ASSERT_EQ(apply_batch(2, {"delete_object { object: 12 }"}).verdict, proto::VERDICT_ACCEPTED);
  authority = Authority(authority.take_snapshot().to_proto());
  expect_exact_snapshot();
}

}  // namespace
}  // namespace nimbara
