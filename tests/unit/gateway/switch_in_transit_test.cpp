// A client switches gateways while a root in its view is sealed and not yet imported.
// Player fails a test if a tick does not rise.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

class SwitchInTransitTest : public DistrictFixture {
 protected:
  SwitchInTransitTest() {
    add_gateway();
    add_gateway();
    root_ = get_log().add_object(proto::KIND_PROP, make_pose(1, 0, 1));
    player_ = &log_in_at("a", make_pose(-5, 0), 0);
    cluster_.run_for(500ms);
  }

  [[nodiscard]] const SimulatedHost& get_standby_gateway() const {
    const SimulatedHost* first = gateways_.begin()->second;
    return first == &get_active_gateway(*player_) ? *gateways_.rbegin()->second : *first;
  }

  void start_standby_player(const std::string& account) {
    start_player({.gateway_addresses = {"ws://" + get_standby_gateway().get_address()},
                  .token = make_token(account)});
    cluster_.run_for(500ms);
  }

  // A second player makes the standby's gateway subscribe to the cell of root_.
  void subscribe_standby_gateway() {
    get_log().add_account("b", make_pose(-5, 0));
    start_standby_player("b");
  }

  // The client sees root_ move in shard 1 and then its deletion. Shard 0 keeps its tombstone.
  void import_and_delete_root() {
    place_object(root_, 1);
    cluster_.run_for(200ms);
    get_shard(1).delete_object(root_);
    cluster_.run_for(200ms);
    ASSERT_EQ(player_->removal_counts[root_], 1);
  }

  void expect_no_update_after_switch() {
    const std::size_t update_count = player_->updates[root_].size();
    cluster_.run_for(500ms);
    get_active_gateway(*player_).kill();
    cluster_.run_for(1s);
    EXPECT_EQ(player_->count_events(ConnectionEvent::Type::switched), 1U);
    EXPECT_EQ(player_->updates[root_].size(), update_count);
  }

  // Seals root_, kills the active gateway, and imports root_ after `import_delay`.
  void switch_during_crossing(Duration import_delay) {
    ASSERT_NE(player_->get_client().find_object(root_), nullptr);
    const FakeTransit transit = get_log().seal_group(root_, ShardId{1});
    cluster_.run_for(5ms);
    get_active_gateway(*player_).kill();
    cluster_.run_for(import_delay);
    get_shard(1).import_group(transit);
    cluster_.run_for(300ms);
    EXPECT_EQ(player_->count_events(ConnectionEvent::Type::switched), 1U);
    EXPECT_NE(player_->get_client().find_object(root_), nullptr);
  }

  ObjectId root_{};
  Player* player_ = nullptr;
};

TEST_F(SwitchInTransitTest, RootStaysInViewDuringShortCrossingOfSubscribedCell) {
  subscribe_standby_gateway();
  switch_during_crossing(80ms);
  EXPECT_EQ(player_->removal_counts[root_], 0);
}

TEST_F(SwitchInTransitTest, RootStaysInViewDuringLongCrossingOfSubscribedCell) {
  subscribe_standby_gateway();
  switch_during_crossing(2s);
  EXPECT_EQ(player_->removal_counts[root_], 0);
}

TEST_F(SwitchInTransitTest, GroupStaysInViewDuringLongCrossingOfSubscribedCells) {
  get_log().link_objects(root_, get_log().add_object(proto::KIND_CONTAINER, make_pose(-4, 0, 1)));
  subscribe_standby_gateway();
  switch_during_crossing(500ms);
  EXPECT_THAT(player_->removal_counts, testing::IsEmpty());
}

TEST_F(SwitchInTransitTest, SealedCopyIsWithheldIfFeedResetSkippedTheImport) {
  subscribe_standby_gateway();
  cluster_.get_network().block(get_standby_gateway(), *shard_hosts_[1]);
  get_shard(1).start_term();
  import_and_delete_root();
  cluster_.get_network().heal();
  expect_no_update_after_switch();
}

// The link to shard 1 is synchronized, but the request for the cell is delayed.
TEST_F(SwitchInTransitTest, SealedCopyIsWithheldIfLateSubscriptionSkippedTheImport) {
  place_object(get_log().add_account("c", make_pose(2'000, 0)), 1);
  start_standby_player("c");
  cluster_.get_network().block(get_standby_gateway(), *shard_hosts_[1]);
  subscribe_standby_gateway();
  import_and_delete_root();
  cluster_.get_network().heal();
  expect_no_update_after_switch();
}

TEST_F(SwitchInTransitTest, RootStaysInViewDuringCrossingOfNewlySubscribedCell) {
  switch_during_crossing(80ms);
  EXPECT_EQ(player_->removal_counts[root_], 0);
}

TEST_F(SwitchInTransitTest, GroupStaysInViewDuringLongCrossingOfNewlySubscribedCells) {
  get_log().link_objects(root_, get_log().add_object(proto::KIND_CONTAINER, make_pose(-4, 0, 1)));
  cluster_.run_for(500ms);
  switch_during_crossing(2s);
  EXPECT_THAT(player_->removal_counts, testing::IsEmpty());
}

// The standby's feed of shard 0 is 100 ms late, and so still has a link that has ended.
TEST_F(SwitchInTransitTest, FirstFrameWaitsForAGroupWithCopiesFromTwoFeeds) {
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-1, 0));
  const ObjectId trailer = get_log().add_object(proto::KIND_CONTAINER, make_pose(-4, 0));
  get_log().link_objects(root_, vehicle);
  subscribe_standby_gateway();
  log_host_.network_delay = {100ms, 100ms};
  cluster_.run_for(1s);

  get_active_gateway(*player_).kill();
  cluster_.run_for(125ms);
  for (const ObjectId id : {root_, vehicle}) {
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  }
  get_log().link_objects(vehicle, trailer);
  ASSERT_TRUE(
      cluster_.run_until([&] { return get_log().get_object(root_).data->links().empty(); }, 1s));
  get_shard(1).import_group(
      get_log().teleport_group({vehicle, trailer}, make_pose(20, 0), ShardId{1}));
  const auto has_switched = [&] {
    return player_->count_events(ConnectionEvent::Type::switched) > 0;
  };
  ASSERT_FALSE(has_switched());
  ASSERT_TRUE(cluster_.run_until(has_switched, 2s));

  EXPECT_NE(player_->get_client().find_object(root_), nullptr);
}

TEST_F(SwitchInTransitTest, UnreleasedCopyOfImportedRootIsWithheld) {
  import_and_delete_root();
  expect_no_update_after_switch();
}

TEST_F(SwitchInTransitTest, ReleasedRootStaysInView) {
  const FakeTransit transit = get_log().seal_group(root_, ShardId{1});
  get_shard(1).import_group(transit);
  get_log().release_group(transit);
  get_active_gateway(*player_).kill();
  cluster_.run_for(1s);
  EXPECT_EQ(player_->count_events(ConnectionEvent::Type::switched), 1U);
  EXPECT_THAT(player_->removal_counts, testing::IsEmpty());
}

}  // namespace
}  // namespace nimbara
