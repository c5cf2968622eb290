// The removal of a deleted root's tombstones.
#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

using testing::IsEmpty;

class TombstoneTest : public testing::Test, protected TestCity {};

TEST_F(TombstoneTest, DeletionRemovesTheTombstoneOfAShardThatNoOtherNames) {
  move_group(2, 0, 1);
  move_group(2, 1, 0);
  move_group(2, 0, 2);

  shards[2].apply_operation("delete_object { object: 2 }");
  drain_outboxes();

  for (TestShard& shard : shards) EXPECT_THAT(shard.get_state().tombstones(), IsEmpty());
  EXPECT_EQ(shards[0].authority.locate_object(ObjectId{2}).shard, std::nullopt);
  EXPECT_EQ(shards[0].authority.find_key_owner("plate:2"), ObjectId{});
}

TEST_F(TombstoneTest, AMessageReturnsWhileTheDeletingShardCannotReachTheShardInTheId) {
  move_group(2, 0, 1);
  move_group(2, 1, 2);
  shards[2].apply_operation("delete_object { object: 2 }");
  deliver_outbox(2, 1);
  shards[0].send_message(1, 2, "amount: 30");

  deliver_outbox(0, 1);

  EXPECT_EQ(deliver_outbox(1, 0).deliverable_messages.size(), 1U);
}

TEST_F(TombstoneTest, AnUnreleasedGroupOfEarlierRulesIsNotImportedAgainAfterItsDeletion) {
  load_with_rules_version_2();
  shards[0].seal_group(2, 1);
  const proto::Record import = shards[0].make_import(1);
  ASSERT_EQ(import.import_entries().groups(0).sequence(), 0U);
  shards[1].apply_record(import);
  activate_newest_rules();
  move_group(2, 1, 2);
  shards[2].apply_operation("delete_object { object: 2 }");
  deliver_outbox(2, 1);

  drain_outboxes();

  for (TestShard& shard : shards) EXPECT_EQ(shard.find_object(2), nullptr);
  EXPECT_EQ(shards[1].authority.locate_object(ObjectId{2}).shard, std::nullopt);
  EXPECT_THAT(shards[2].get_state().tombstones(), IsEmpty());
}

}  // namespace
}  // namespace nimbara
