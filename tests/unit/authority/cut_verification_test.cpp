// The gaps between a fenced shard and the others, and the recoveries of rules version 4.
#include "authority/state/cut_verification.h"

#include <gmock/gmock.h>

#include "authority/repair/cut_repair.h"
#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CutVerificationTest : public testing::Test, protected TestCity {
 protected:
  std::vector<std::string> list_gaps(std::uint32_t subject, std::uint32_t dependent) {
    return list_cut_gaps(
        shards[subject].authority.get_metadata(), ShardId{dependent},
        describe_dependencies(shards[dependent].authority.get_metadata(), ShardId{subject}));
  }
  RepairedCut repair_shards() {
    return repair_cut(std::array{shards[0].authority.take_snapshot(),
                                 shards[1].authority.take_snapshot(),
                                 shards[2].authority.take_snapshot()});
  }
  // Leaves object 1 and its items in shards 0 and 1.
  void lose_export_with_rules_version_4() {
    proto::ShardState survivor = shards[0].get_state();
    survivor.set_rules_version(4);
    move_group(1, 0, 1);
    shards[0].authority = Authority(survivor);
    shards[0].apply_text("fence_lost_records {}");
  }
};

TEST_F(CutVerificationTest, LostImportIsAGapOnlyOnceItIsReleased) {
  shards[0].seal_group(1, 1);
  shards[0].seal_group(2, 1);
  proto::Record second_import = shards[0].make_import(1);
  second_import.mutable_import_entries()->mutable_groups()->DeleteSubrange(0, 1);
  EXPECT_THAT(list_gaps(1, 0), IsEmpty());

  shards[0].apply_record(shards[1].make_release(second_import));
  EXPECT_THAT(
      list_gaps(1, 0),
      ElementsAre("shard 1 lacks the import of groups that shard 0 has released (count: 1)"));

  shards[1].apply_record(second_import);
  EXPECT_THAT(list_gaps(1, 0), IsEmpty());
}

TEST_F(CutVerificationTest, RecordsAfterTheFenceDoNotReplaceAnObservedOne) {
  shards[0].apply_text("leader_term: 1 wall_time_us: 1 move_cursor {}");
  const LogIndex surviving_index = shards[0].authority.get_metadata().index;
  shards[0].apply_text("wall_time_us: 2 fence_lost_records { recovery_id: 1 }");
  shards[0].apply_text("wall_time_us: 3 fence_lost_records { recovery_id: 2 }");
  shards[0].authority = Authority(shards[0].get_state());

  shards[1].apply_record(make_observation({}, surviving_index));
  EXPECT_THAT(list_gaps(0, 1), IsEmpty());
  shards[1].apply_record(make_observation({}, get_successor(surviving_index)));
  EXPECT_THAT(list_gaps(0, 1), ElementsAre(HasSubstr("read for a key claim")));
}

// Both logs have sealed one group, so the sequences agree.
TEST_F(CutVerificationTest, SurvivorWithAnUnsavedDepartureHasAGapAndKeepsThatGroup) {
  shards[0].apply_text("leader_term: 2 wall_time_us: 1 read_barrier {}");
  const proto::ShardState common_state = shards[0].get_state();
  shards[0].apply_text("leader_term: 3 wall_time_us: 2 read_barrier {}");
  shards[0].seal_group(2, 1);
  proto::Record import = shards[0].make_import(1);
  import.add_observations()->set_term(3);
  shards[1].apply_record(import);
  EXPECT_THAT(list_gaps(0, 1), IsEmpty());

  shards[0].authority = Authority(common_state);
  shards[0].seal_group(1, 1);
  shards[0].apply_text(
      "leader_term: 1000003 wall_time_us: 3 fence_lost_records { recovery_id: 1 }");
  shards[0].authority = Authority(shards[0].get_state());

  EXPECT_THAT(list_gaps(0, 1), ElementsAre(HasSubstr("lacks records of term 3")));
  const RepairedCut cut = repair_shards();
  const Authority destination(cut.states[1]);
  EXPECT_TRUE(destination.get_store().contains(ObjectId{1}));
  EXPECT_TRUE(destination.get_store().contains(ObjectId{2}));
  EXPECT_FALSE(Authority(cut.states[0]).get_store().contains(ObjectId{2}));
}

TEST_F(CutVerificationTest, NodeAddsNoDependencyAfterTheFence) {
  const auto apply_observation = [&](std::uint64_t term) {
    const proto::Session& session = shards[0].authority.get_metadata().sessions.rbegin()->second;
    const std::string text = fmt::format(
        "session_record {{ session: {} sequence: {} batch {{}} "
        "observations {{ shard: 1 term: {} index: {} }} }}",
        session.id(), session.last_sequence() + 1, term, term);
    return shards[0].apply_text(text).verdict;
  };
  const auto get_observed_term = [&] {
    return shards[0].authority.get_metadata().transfers.get_sequences(ShardId{1}).observed_term();
  };
  EXPECT_EQ(apply_observation(5), proto::VERDICT_ACCEPTED);
  shards[0].apply_text("fence_shard { shard: 1 recovery_ids: 1 term: 1000006 }");
  EXPECT_EQ(apply_observation(5), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(apply_observation(6), proto::VERDICT_STALE_OBSERVATION);
  EXPECT_EQ(get_observed_term(), 5U);

  shards[0].apply_text("open_session { nonce: 77 }");
  EXPECT_EQ(apply_observation(1'000'006), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(get_observed_term(), 1'000'006U);
}

TEST_F(CutVerificationTest, MissedRecoveryIsAGap) {
  shards[1].apply_text("fence_shard { shard: 0 recovery_ids: 1 }");
  shards[0].apply_text("fence_lost_records { recovery_id: 2 }");
  shards[1].apply_text("fence_shard { shard: 0 recovery_ids: 2 }");
  EXPECT_THAT(list_gaps(0, 1), ElementsAre(HasSubstr("earlier forced recoveries")));
}

TEST_F(CutVerificationTest, ReconciliationOfRulesVersion4Replays) {
  lose_export_with_rules_version_4();
  EXPECT_EQ(shards[0].get_state().shard_sequences(0).last_forwarded(), std::uint64_t{1} << 32U);
  EXPECT_EQ(shards[0].apply_text("claim_key { key: 'account:bob' }").verdict,
            proto::VERDICT_KEY_TAKEN);

  shards[0].apply_text("discard_duplicates { other_shard: 1 objects { object: 1 epoch: 3 } }");
  EXPECT_EQ(shards[0].authority.locate_object(ObjectId{1}).shard, ShardId{1});
  shards[0].apply_text("redirect_tombstone { object: 1 epoch: 3 destination_shard: 2 }");
  EXPECT_EQ(shards[0].authority.locate_object(ObjectId{1}).shard, ShardId{2});
  shards[0].apply_text("retire_lost_root { object: 1 epoch: 3 }");
  EXPECT_EQ(shards[0].authority.locate_object(ObjectId{1}).shard, std::nullopt);
  shards[0].apply_text("finish_reconciliation {}");
  EXPECT_EQ(shards[0].apply_text("claim_key { key: 'account:bob' }").verdict,
            proto::VERDICT_ACCEPTED);
}

TEST_F(CutVerificationTest, UnfinishedReconciliationOfRulesVersion4IsRepaired) {
  lose_export_with_rules_version_4();
  EXPECT_THAT(list_gaps(0, 1), ElementsAre(HasSubstr("release 0.4.0")));
  EXPECT_THAT(list_gaps(1, 0), testing::Contains(HasSubstr("count: unknown")));

  const RepairedCut cut = repair_shards();

  const Authority repaired(cut.states[0]);
  EXPECT_FALSE(repaired.get_metadata().transfers.is_fenced);
  EXPECT_EQ(repaired.locate_object(ObjectId{1}).shard, ShardId{1});
  EXPECT_FALSE(repaired.get_store().contains(ObjectId{12}));
  EXPECT_EQ(repaired.find_key_owner("phone:11"), ObjectId{11});
}

TEST_F(CutVerificationTest, DuplicateItemOfRulesVersion4BlocksNoImport) {
  lose_export_with_rules_version_4();
  shards[0].apply_text("finish_reconciliation {}");
  proto::ShardState source = shards[0].get_state();
  const auto item = std::ranges::find(*source.mutable_objects(), 11U, &proto::Object::id);
  item->set_holder(2);
  source.set_rules_version(newest_rules_version);
  shards[0].authority = Authority(source);
  shards[0].apply_text("open_session { nonce: 77 }");
  proto::Record import;
  proto::SealedGroup& group = *import.mutable_import_entries()->add_groups();
  group.set_destination_shard(1);
  group.set_sequence(std::uint64_t{1} << 33U);
  *group.add_objects() = *std::ranges::find(source.objects(), 2U, &proto::Object::id);
  *group.add_objects() = *item;
  import.mutable_import_entries()->mutable_outbox_position();

  EXPECT_EQ(shards[1].apply_record(import).verdict, proto::VERDICT_ACCEPTED);

  const Authority destination(shards[1].get_state());
  EXPECT_THAT(destination.get_store().get_held_ids(ObjectId{2}), testing::SizeIs(1));
  EXPECT_NE(destination.get_store().get(ObjectId{11}).holder, ObjectId{2});
}

TEST_F(CutVerificationTest, RepairUnlinksAGroupOfWhichOneMemberHasLeft) {
  const proto::ShardState survivor = shards[0].get_state();
  shards[0].apply_operation("unlink { first: 3 second: 4 }");
  move_group(4, 0, 1);
  shards[0].authority = Authority(survivor);

  const Authority repaired(repair_shards().states[0]);

  EXPECT_THAT(repaired.get_store().get(ObjectId{3}).data->links(), IsEmpty());
  EXPECT_FALSE(repaired.get_store().contains(ObjectId{4}));
}

}  // namespace
}  // namespace nimbara
