#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TransferTest : public testing::Test, protected TestCity {};

TEST_F(TransferTest, SealMovesTheGroupAndItsContentsToTheOutbox) {
  const ApplyResult result = shards[0].seal_group(1, 1);

  ASSERT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
  ASSERT_EQ(result.departures.size(), 1U);
  EXPECT_EQ(result.departures[0].ShortDebugString(), "object: 1 epoch: 3 destination_shard: 1");
  EXPECT_EQ(result.changes.size(), 3U);
  EXPECT_EQ(shards[0].find_object(12), nullptr);
  const proto::SealedGroup group = shards[0].get_state().sealed_groups(0);
  EXPECT_EQ(group.objects_size(), 3);
  EXPECT_EQ(group.covered_slot(), 7U);
  EXPECT_EQ(shards[0].apply_operation("mint { object: 1 balance: 1 }").verdict,
            proto::VERDICT_INVALID_OPERATION);
}

TEST_F(TransferTest, RejectsASealForThisShardOrAnUnknownOne) {
  EXPECT_EQ(shards[0].seal_group(1, 0).verdict, proto::VERDICT_INVALID_OPERATION);
  EXPECT_EQ(TestCity().shards[0].seal_group(1, 3).verdict, proto::VERDICT_INVALID_OPERATION);
  EXPECT_NE(shards[0].find_object(1), nullptr);
}

TEST_F(TransferTest, ImportGrantsTheWholeGroupAtTheSealedEpoch) {
  shards[0].seal_group(3, 1);

  EXPECT_THAT(deliver_outbox(0, 1).granted_roots, ElementsAre(ObjectId{3}, ObjectId{4}));

  EXPECT_EQ(shards[1].find_object(4)->epoch, Epoch{3});
  EXPECT_EQ(shards[1].find_object(4)->session, SessionId{2});
  EXPECT_THAT(shards[0].get_state().sealed_groups(), IsEmpty());
  EXPECT_EQ(shards[0].authority.locate_object(ObjectId{4}).shard, ShardId{1});
}

TEST_F(TransferTest, SkipsARepeatedImportAfterTheRootHasLeftOrWasDeleted) {
  shards[0].seal_group(1, 1);
  shards[0].seal_group(2, 1);
  const proto::Record import = shards[0].make_import(1);
  deliver_outbox(0, 1);
  EXPECT_THAT(shards[1].apply_record(import).changes, IsEmpty());
  move_group(1, 1, 2);
  shards[1].apply_operation("delete_object { object: 2 }");

  const ApplyResult result = shards[1].apply_record(import);

  EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED);
  EXPECT_EQ(shards[1].get_store().get_object_count(), 0U);
}

TEST_F(TransferTest, SkipsARepeatedImportOfARootThatReturnedAndWasDeleted) {
  move_group(2, 0, 1);
  shards[1].seal_group(2, 0);
  const proto::Record import = shards[1].make_import(0);
  deliver_outbox(1, 0);
  shards[0].apply_operation("delete_object { object: 2 }");

  shards[0].apply_record(import);

  EXPECT_EQ(shards[0].find_object(2), nullptr);
}

TEST_F(TransferTest, ALateReleaseKeepsTheNextSealOfTheSameGroup) {
  shards[0].seal_group(1, 1);
  const proto::Record import = shards[0].make_import(1);
  shards[1].apply_record(import);
  move_group(1, 1, 0);
  shards[0].seal_group(1, 1);

  shards[0].apply_record(shards[1].make_release(import));

  ASSERT_EQ(shards[0].get_state().sealed_groups_size(), 1);
  EXPECT_EQ(shards[0].get_state().sealed_groups(0).objects(0).epoch(), 5U);
}

TEST_F(TransferTest, AShardWithoutNodesKeepsAnImportForTheNextTakeover) {
  shards[1].apply_text("takeover { session: 2 map { version: 2 last_partition_id: 1 } }");

  move_group(1, 0, 1);

  EXPECT_EQ(shards[1].find_object(1)->session, genesis_session);
  shards[1].apply_text("open_session { nonce: 3 }");
  const ApplyResult result = shards[1].apply_text(R"(takeover { session: 1 map { version: 3
      last_partition_id: 2 partitions { id: 2 session: 3 area { min_x: -9 max_x: 9 max_y: 9 } } } })");
  EXPECT_THAT(result.granted_roots, ElementsAre(ObjectId{1}));
}

TEST_F(TransferTest, RejectsAnImportWithHalfAGroup) {
  shards[0].seal_group(1, 1);
  shards[0].seal_group(3, 1);
  proto::Record import = shards[0].make_import(1);
  import.mutable_import_entries()->mutable_groups(1)->mutable_objects()->RemoveLast();

  EXPECT_EQ(shards[1].apply_record(import).verdict, proto::VERDICT_INVALID_OPERATION);
  EXPECT_EQ(shards[1].get_store().get_object_count(), 0U);
}

TEST_F(TransferTest, WakeSealsARootOfAnotherDistrictWithItsMessages) {
  shards[0].send_message(1, 5, "amount: 30");

  EXPECT_EQ(shards[0].apply_text("wake { object: 5 }").departures.size(), 1U);

  EXPECT_THAT(shards[0].get_store().get_messages(), IsEmpty());
  const ApplyResult result = deliver_outbox(0, 1);
  EXPECT_THAT(result.granted_roots, ElementsAre(ObjectId{5}));
  EXPECT_EQ(result.deliverable_messages.size(), 1U);
}

TEST_F(TransferTest, AMessageFollowsTheIdAndThenTheTombstones) {
  move_group(1, 0, 2);
  move_group(2, 0, 1);
  shards[2].send_message(1, 2, "amount: 30 items: 11");

  deliver_outbox(2, 0);
  const ApplyResult result = deliver_outbox(0, 1);

  ASSERT_EQ(result.deliverable_messages.size(), 1U);
  shards[1].apply_operation(
      fmt::format("consume_message {{ id: {} }}", to_number(result.deliverable_messages[0])));
  EXPECT_EQ(shards[1].find_object(2)->data->balance(), 30);
  EXPECT_EQ(shards[1].find_object(12)->holder, ObjectId{11});
}

TEST_F(TransferTest, AMessageToATargetDeletedElsewhereReturns) {
  move_group(2, 0, 1);
  shards[0].send_message(1, 2, "amount: 30");
  shards[1].apply_operation("delete_object { object: 2 }");

  deliver_outbox(0, 1);
  const ApplyResult result = deliver_outbox(1, 0);

  ASSERT_EQ(result.deliverable_messages.size(), 1U);
  const proto::Message message = shards[0].get_state().messages(0);
  EXPECT_TRUE(message.is_returned());
  EXPECT_EQ(message.target(), 1U);
  EXPECT_EQ(message.amount(), 30);
}

TEST_F(TransferTest, ImportsMessagesOnlyInSequence) {
  move_group(2, 0, 1);
  shards[0].send_message(1, 2, "amount: 1");
  shards[0].send_message(1, 2, "amount: 2");
  const proto::Record import = shards[0].make_import(1);
  proto::Record second_only = import;
  second_only.mutable_import_entries()->mutable_messages()->DeleteSubrange(0, 1);

  EXPECT_THAT(shards[1].apply_record(second_only).deliverable_messages, IsEmpty());
  EXPECT_EQ(shards[1].apply_record(import).deliverable_messages.size(), 2U);
  EXPECT_THAT(shards[1].apply_record(import).deliverable_messages, IsEmpty());
}

TEST_F(TransferTest, AKeyIsTakenUntilItsObjectIsDeletedInAnotherShard) {
  move_group(1, 0, 1);
  move_group(2, 0, 1);
  for (TestShard& shard : shards) shard.authority = Authority(shard.get_state());
  EXPECT_EQ(shards[0].authority.find_key_owner("phone:11"), ObjectId{11});
  EXPECT_EQ(shards[0].apply_text("claim_key { key: 'plate:2' object: 3 }").verdict,
            proto::VERDICT_KEY_TAKEN);

  shards[1].apply_operation("delete_object { object: 2 }");
  deliver_outbox(1, 0);

  EXPECT_EQ(shards[0].apply_text("claim_key { key: 'plate:2' object: 3 }").verdict,
            proto::VERDICT_ACCEPTED);
  EXPECT_EQ(shards[0].get_state().remote_keys_size(), 1);
}

TEST_F(TransferTest, LoadsACheckpointWithAKeyedRootThatReturnedAndIsDormant) {
  shards[0].apply_text("activate_rules { version: 2 }");
  move_group(2, 0, 1);
  move_group(2, 1, 0);
  shards[0].apply_operation("update { object: 2 layers: 0 }");
  ASSERT_EQ(shards[0]
                .apply_text(R"(session_record { session: 2 sequence: 3
      handoff { groups { members { object: 2 epoch: 4 } } } })")
                .verdict,
            proto::VERDICT_ACCEPTED);
  const proto::ShardState state = shards[0].authority.take_snapshot().to_packed_proto();
  ASSERT_EQ(state.remote_keys_size(), 1);
  ASSERT_EQ(state.dormant_groups_size(), 2);

  EXPECT_EQ(Authority(state).find_key_owner("plate:2"), ObjectId{2});
}

TEST_F(TransferTest, AnObjectOfAnotherShardGetsOneKey) {
  move_group(1, 0, 1);

  EXPECT_EQ(shards[0].apply_text("claim_key { key: 'a' object: 1 }").verdict,
            proto::VERDICT_ACCEPTED);

  move_group(1, 1, 0);
  EXPECT_EQ(shards[0].apply_text("claim_key { key: 'b' object: 1 }").verdict,
            proto::VERDICT_INVALID_OPERATION);
  EXPECT_EQ(Authority(shards[0].get_state()).find_key_owner("a"), ObjectId{1});
}

TEST_F(TransferTest, ASnapshotDoesNotSeeLaterTombstonesAndKeys) {
  move_group(2, 0, 1);
  move_group(2, 1, 0);
  move_group(2, 0, 1);
  const AuthoritySnapshot snapshot = shards[0].authority.take_snapshot();
  const std::string expected = snapshot.to_proto().DebugString();

  move_group(2, 1, 0);
  shards[0].apply_operation("delete_object { object: 2 }");

  EXPECT_EQ(snapshot.to_proto().DebugString(), expected);
  EXPECT_THAT(shards[0].get_state().remote_keys(), IsEmpty());
}

TEST_F(TransferTest, RefusesALinkPastTheGroupWidth) {
  const auto link_at = [](std::int32_t distance) {
    TestCity city;
    city.shards[0].apply_operation(
        fmt::format("update {{ object: 2 pose {{ position {{ y: {} }} }} }}", distance));
    return city.shards[0].apply_operation("link { first: 1 second: 2 }").verdict;
  };

  EXPECT_EQ(link_at(max_group_width), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(link_at(max_group_width + 1), proto::VERDICT_LIMIT_EXCEEDED);
}

TEST_F(TransferTest, RefusesACheckpointWithAnInvalidOutbox) {
  shards[0].seal_group(2, 1);
  shards[0].send_message(1, 2, "amount: 1");
  proto::ShardState empty_group = shards[0].get_state();
  proto::ShardState unknown_shard = empty_group;
  proto::ShardState future_sequence = empty_group;
  empty_group.mutable_sealed_groups(0)->clear_objects();
  unknown_shard.mutable_tombstones(0)->set_destination_shard(3);
  future_sequence.mutable_forwarded_messages(0)->set_sequence(2);

  for (const proto::ShardState& state : {empty_group, unknown_shard, future_sequence}) {
    EXPECT_THROW(Authority{state}, std::runtime_error);
  }
}

}  // namespace
}  // namespace nimbara
