// An item is sent from a holder in shard 0 to one in shard 1, whose feed is ahead.
#include "log_client/merged_store.h"

#include <gmock/gmock.h>

#include "tests/support/feed_rows.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::gateway {
namespace {

constexpr std::uint64_t sender_id = 1;
constexpr std::uint64_t receiver_id = 2;
constexpr std::uint64_t item_id = 3;

class MergedStoreTest : public testing::Test, public MirrorObserver, public MergedStore::Listener {
 protected:
  MergedStoreTest() {
    store_.enable_merging();
    subscription_.add_topic({.holder = ObjectId{sender_id}});
    subscription_.add_topic({.holder = ObjectId{receiver_id}});
    subscription_.resubscribe();
  }

  // Reports `holder` at `tick`, with the item or with its removal.
  void report_holder(std::uint32_t shard, std::uint64_t holder, std::uint64_t tick, bool has_item,
                     bool is_snapshot = false) {
    proto::FeedUpdate update;
    update.set_is_reset(is_snapshot);
    update.set_request(1);
    proto::Object& root = *update.add_upserts();
    root.set_id(holder);
    root.set_epoch(1 + shard);
    root.set_tick(tick);
    if (holder == sender_id && is_sender_lent_) root.mutable_data()->set_borrower(receiver_id);
    if (has_item) {
      proto::Object& item = *update.add_upserts();
      item.set_id(item_id);
      item.set_holder(holder);
      item.set_tick(tick);
    } else {
      update.add_removals(item_id);
    }
    ASSERT_TRUE(store_.apply_update(ShardId{shard}, subscription_, update));
  }

  [[nodiscard]] bool has_private_state(std::uint64_t holder) const {
    return store_.has_private_state(store_.get_store().get(ObjectId{holder}));
  }

  void expect_sender_withheld_until_own_report() {
    EXPECT_TRUE(has_private_state(receiver_id));
    EXPECT_FALSE(has_private_state(sender_id));
    report_holder(0, sender_id, 6, /*has_item=*/false);
    EXPECT_TRUE(has_private_state(sender_id));
    EXPECT_EQ(store_.get_store().get(ObjectId{item_id}).holder, ObjectId{receiver_id});
  }

  void handle_movement(std::span<const ObjectIndex> indexes) override {
    step_count_ += indexes.size();
  }
  void handle_upsert(ObjectIndex /*index*/, const Object* /*before*/) override {}
  void handle_removal(ObjectIndex /*index*/) override {}
  void handle_arrival(ObjectId /*id*/, ShardId /*shard*/) override {}
  void handle_departure(ObjectId /*id*/, const MergedStore::Departure& /*departure*/) override {}
  void handle_removal(ObjectId /*id*/) override {}
  [[nodiscard]] bool should_retain_root(const Object& /*root*/, ShardId /*shard*/) const override {
    return true;
  }

  shard::RecordingEnvironment environment_;
  LogLink link_{environment_, {"log:1"}};
  FeedSubscription subscription_{link_};
  MergedStore store_{*this, *this};
  bool is_sender_lent_ = false;
  std::size_t step_count_ = 0;
};

TEST_F(MergedStoreTest, ReportsNoStepForRepeatedPoseOfHolder) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  proto::FeedUpdate update;
  update.set_request(1);
  append_pose_row({.id = ObjectId{sender_id}}, *update.add_poses());
  for (const std::uint64_t tick : {5, 6, 6}) {
    update.mutable_batch()->set_tick(tick);
    ASSERT_TRUE(store_.apply_update(ShardId{0}, subscription_, update));
    EXPECT_EQ(step_count_, tick - 5);
  }
}

// The record of tick 6 may also have changed the root's data, which no removal reports.
TEST_F(MergedStoreTest, RetainedRootSkipsTheStepOfItsRemoval) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  auto update = parse_text<proto::FeedUpdate>("request: 1 batch { tick: 6 }");
  update.add_slices(encode_feed_rows(std::vector<MovementRow>{{.id = ObjectId{sender_id}}}));
  update.add_removals(sender_id);
  ASSERT_TRUE(store_.apply_update(ShardId{0}, subscription_, update));
  EXPECT_EQ(store_.get_store().get(ObjectId{sender_id}).tick, Tick{5});
}

TEST_F(MergedStoreTest, WithholdsInventoryThatLostItemAheadOfItsOwnFeed) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  EXPECT_TRUE(has_private_state(sender_id));
  report_holder(1, receiver_id, 7, /*has_item=*/true);
  expect_sender_withheld_until_own_report();
}

TEST_F(MergedStoreTest, WithholdsLateSnapshotOfItemThatIsElsewhere) {
  report_holder(1, receiver_id, 7, /*has_item=*/true);
  report_holder(0, sender_id, 5, /*has_item=*/true);
  expect_sender_withheld_until_own_report();
}

TEST_F(MergedStoreTest, WithholdsInventoryOfHolderThatSnapshotLacks) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  report_holder(0, receiver_id, 7, /*has_item=*/true, /*is_snapshot=*/true);
  EXPECT_FALSE(has_private_state(sender_id));
  report_holder(1, sender_id, 7, /*has_item=*/false);
  EXPECT_TRUE(has_private_state(sender_id));
}

TEST_F(MergedStoreTest, RemovesItemThatWentToHolderWithLaterStayElsewhere) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  report_holder(1, receiver_id, 9, /*has_item=*/false);
  report_holder(0, receiver_id, 6, /*has_item=*/true);
  EXPECT_THAT(store_.get_store().get_held_ids(ObjectId{sender_id}), testing::IsEmpty());
}

TEST_F(MergedStoreTest, KeepsInventoryOfLentRootUntilItsLoanIsBack) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  is_sender_lent_ = true;
  report_holder(0, sender_id, 6, /*has_item=*/false);
  report_holder(1, sender_id, 6, /*has_item=*/false);  // It crosses a border while lent.
  EXPECT_TRUE(has_private_state(sender_id));
  EXPECT_THAT(store_.get_store().get_held_ids(ObjectId{sender_id}), testing::SizeIs(1));
  is_sender_lent_ = false;
  report_holder(1, sender_id, 7, /*has_item=*/false);
  EXPECT_TRUE(has_private_state(sender_id));
  EXPECT_EQ(store_.get_store().find(ObjectId{item_id}), nullptr);
}

TEST_F(MergedStoreTest, WithholdsInventoryOfLentRootOnceItsBorrowerHasAnItem) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  is_sender_lent_ = true;
  report_holder(0, sender_id, 6, /*has_item=*/false);
  report_holder(1, receiver_id, 7, /*has_item=*/true);
  report_holder(0, sender_id, 7, /*has_item=*/false);
  EXPECT_FALSE(has_private_state(sender_id));
}

// The skipped tick 6 may have changed the contents, without a change of the root's data.
TEST_F(MergedStoreTest, WithholdsInventoryOfRootThatWasLentBeforeFeedReset) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  is_sender_lent_ = true;
  report_holder(0, sender_id, 7, /*has_item=*/false, /*is_snapshot=*/true);
  EXPECT_FALSE(has_private_state(sender_id));
  is_sender_lent_ = false;
  report_holder(0, sender_id, 8, /*has_item=*/false);
  EXPECT_TRUE(has_private_state(sender_id));
  EXPECT_THAT(store_.get_store().get_held_ids(ObjectId{sender_id}), testing::IsEmpty());
}

// The skipped ticks may contain a restore, a change of the contents and a second lend.
TEST_F(MergedStoreTest, WithholdsInventoryOfLentRootThatArrivesAtLaterTick) {
  report_holder(0, sender_id, 5, /*has_item=*/true);
  is_sender_lent_ = true;
  report_holder(0, sender_id, 6, /*has_item=*/false);
  report_holder(0, sender_id, 6, /*has_item=*/false, /*is_snapshot=*/true);
  EXPECT_TRUE(has_private_state(sender_id));
  report_holder(1, sender_id, 9, /*has_item=*/false);
  EXPECT_FALSE(has_private_state(sender_id));
}

TEST_F(MergedStoreTest, WithholdsInventoryOfRootThatIsFirstReportedAsLent) {
  is_sender_lent_ = true;
  report_holder(0, sender_id, 6, /*has_item=*/false);
  EXPECT_FALSE(has_private_state(sender_id));
}

}  // namespace
}  // namespace nimbara::gateway
