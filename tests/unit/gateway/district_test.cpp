#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

using Event = ConnectionEvent::Type;
using testing::IsEmpty;

class DistrictTest : public DistrictFixture {
 protected:
  void block_both_directions(const SimulatedHost& first, const SimulatedHost& second) {
    cluster_.get_network().block(first, second);
    cluster_.get_network().block(second, first);
  }
};

TEST_F(DistrictTest, LinksOnlyToNeededShardsAndDropsIdleLinks) {
  start_gateway({.replica_addresses = {"log:3"}}, /*is_advertised=*/false);
  cluster_.run_for(1s);
  EXPECT_EQ(get_shard(0).get_connection_count() + get_shard(1).get_connection_count(), 0U);
  Player& player = log_in_at("far", make_pose(2'000, 0), 1);
  cluster_.run_for(15s);
  EXPECT_EQ(get_shard(0).get_connection_count(), 0U);
  EXPECT_GT(get_shard(1).count_cell_topics(), 0U);
  EXPECT_EQ(get_shard(2).count_cell_topics(), 0U);
  player.post_command([](Client& client) { client.logout(); });
  cluster_.run_for(15s);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::logged_out);
  EXPECT_EQ(get_shard(1).get_connection_count(), 0U);
}

TEST_F(DistrictTest, LoginFollowsTombstones) {
  add_gateway();
  const ObjectId character = place_object(get_log().add_account("a", make_pose(6'000, 0)), 1);
  get_shard(2).import_group(get_shard(1).seal_group(character, ShardId{2}));
  Player& player = start_player({.token = make_token("a")});
  cluster_.run_for(140ms);
  EXPECT_EQ(player.get_client().get_character(), character);
}

TEST_F(DistrictTest, ResendsInputsAtOnceAfterMove) {
  add_gateway();
  Player& player = log_in_at("a", make_pose(-1, 0), 0);
  const FakeTransit transit = get_log().seal_group(player.get_client().get_character(), ShardId{1});
  get_shard(1).drops_inputs = true;
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(10ms);
  get_shard(1).received_inputs.clear();
  get_shard(1).import_group(transit);
  cluster_.run_for(5ms);
  EXPECT_EQ(std::ranges::count_if(get_shard(1).received_inputs, &proto::Input::has_action), 1);
}

TEST_F(DistrictTest, TeleportedCharacterKeepsSessionAndInventory) {
  add_gateway();
  Player& player = log_in_at("a", make_pose(-3'000, 0), 0);
  const ObjectId character = player.get_client().get_character();
  get_log().add_item(character, "hat");
  const ObjectId prop =
      place_object(get_log().add_object(proto::KIND_PROP, make_pose(7'010, 0)), 2);
  start_handoffs({5ms, 5ms});
  get_log().edit_object(
      character, [](Object& object, proto::ObjectData&) { object.pose = make_pose(7'000, 0); });
  cluster_.run_for(100ms);
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(400ms);
  EXPECT_EQ(player.result_sequences.size(), 1U);
  EXPECT_EQ(player.get_client().get_private_state().inventory.size(), 1U);
  EXPECT_NE(player.get_client().find_object(prop), nullptr);
  EXPECT_THAT(player.removal_counts, IsEmpty());
}

TEST_F(DistrictTest, ObjectSealedDuringLeaderChangeStaysInView) {
  const SimulatedHost& gateway = add_gateway();
  const ObjectId sealed = get_log().add_object(proto::KIND_PROP, make_pose(1, 0));
  const ObjectId deleted = get_log().add_object(proto::KIND_PROP, make_pose(-2, 0));
  const ObjectId neighbour =
      place_object(get_log().add_object(proto::KIND_PROP, make_pose(2, 0)), 1);
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  cluster_.get_network().block(*shard_hosts_[1], gateway);
  get_log().start_term();
  get_shard(1).import_group(get_log().seal_group(sealed, ShardId{1}));
  get_log().delete_object(deleted);
  cluster_.run_for(500ms);
  cluster_.get_network().heal();
  cluster_.run_for(500ms);
  EXPECT_NE(player.get_client().find_object(neighbour), nullptr);
  EXPECT_THAT(player.removal_counts, testing::ElementsAre(std::pair(deleted, 1)));
}

TEST_F(DistrictTest, ObjectThatNoFeedReportsAfterItsSealLeavesView) {
  add_gateway();
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(1, 0));
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  FakeTransit transit = get_log().seal_group(prop, ShardId{1});
  cluster_.run_for(1s);
  EXPECT_NE(player.get_client().find_object(prop), nullptr);
  transit.objects[0].pose = make_pose(3'000, 0);
  get_shard(1).import_group(transit);
  cluster_.run_for(500ms);
  EXPECT_EQ(player.get_client().find_object(prop), nullptr);
}

TEST_F(DistrictTest, GroupThatIsSealedByItsTeleportIsUpdatedTogether) {
  add_gateway();
  Player& player = log_in_at("a", make_pose(-3'000, 0), 0);
  const ObjectId character = player.get_client().get_character();
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-3'000, 0));
  get_log().link_objects(vehicle, character);
  const auto is_inconsistent = [&] {
    const Client& client = player.get_client();
    return client.find_object(vehicle) == nullptr ||
           client.find_object(vehicle)->position != client.find_object(character)->position;
  };
  cluster_.run_for(200ms);
  // Each iteration teleports at another phase of the slot.
  for (std::size_t iteration = 0; iteration < 20; ++iteration) {
    FakeLog& source = get_shard(iteration % 2 == 0 ? 0 : 2);
    const ShardId destination{iteration % 2 == 0 ? 2U : 0U};
    const Pose pose = make_pose(iteration % 2 == 0 ? 7'000 : -3'000, 0, 2);
    get_shard(to_number(destination))
        .import_group(source.teleport_group({character, vehicle}, pose, destination));
    ASSERT_FALSE(cluster_.run_until(is_inconsistent, 603ms)) << "iteration " << iteration;
    ASSERT_NE(player.get_client().find_object(vehicle), nullptr);
    EXPECT_GT(player.get_client().find_object(vehicle)->position.x, pose.position.x);
  }
  EXPECT_THAT(player.removal_counts, IsEmpty());
}

// Shard 1 reports only the vehicle, because the trailer is beyond the subscribed cells by then.
TEST_F(DistrictTest, MemberWaitsWhileItsPartnerHasACopyFromALateFeed) {
  const SimulatedHost& gateway = add_gateway();
  Player& player = log_in_at("a", make_pose(5, 0), 1);
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-5, 0));
  const ObjectId trailer = get_log().add_object(proto::KIND_CONTAINER, make_pose(-9, 0));
  get_log().link_objects(vehicle, trailer);
  cluster_.run_for(500ms);
  cluster_.get_network().block(log_host_, gateway);
  FakeTransit transit = get_log().teleport_group({vehicle, trailer}, make_pose(20, 0), ShardId{1});
  transit.objects.back().pose = make_pose(3'000, 0);
  get_shard(1).import_group(transit);
  get_shard(1).edit_object(vehicle, [](Object&, proto::ObjectData&) {});

  cluster_.run_for(500ms);
  EXPECT_EQ(player.get_client().find_object(vehicle)->position, make_pose(-5, 0).position);
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  EXPECT_EQ(player.get_client().find_object(vehicle)->position, make_pose(20, 0).position);
  EXPECT_EQ(player.get_client().find_object(trailer), nullptr);
}

TEST_F(DistrictTest, MemberThatUncouplesAndCrossesStaysInViewWhileTheOwnFeedIsLate) {
  const SimulatedHost& gateway = add_gateway();
  Player& player = log_in_at("a", make_pose(-3, 0), 0);
  const ObjectId character = player.get_client().get_character();
  const ObjectId partner = get_log().add_object(proto::KIND_PROP, make_pose(-1, 0));
  get_log().link_objects(character, partner);
  player.post_command([](Client& client) { client.send_move({0, 1'000, 0}, 0); });
  cluster_.run_for(500ms);
  cluster_.get_network().block(log_host_, gateway);
  cluster_.run_for(100ms);
  for (const ObjectId id : {character, partner}) {
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  }
  cluster_.run_for(60ms);
  get_shard(1).import_group(get_log().teleport_group({partner}, make_pose(18, 0), ShardId{1}));
  cluster_.run_for(60ms);
  cluster_.get_network().heal();
  cluster_.run_for(500ms);
  EXPECT_THAT(player.removal_counts, IsEmpty());
  EXPECT_EQ(player.get_client().find_object(partner)->position, make_pose(18, 0).position);
}

// Shard 1 reports only the character, because the trailer is beyond the subscribed cells by then.
TEST_F(DistrictTest, LateUpdateOfAMemberComesWithItsUncoupledFormerPartner) {
  const SimulatedHost& gateway = add_gateway();
  const Player& player = log_in_at("a", make_pose(5, 0), 1);
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-1, 0, 0, 1));
  const ObjectId trailer = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-4, 0));
  const ObjectId rider = get_log().add_object(proto::KIND_PROP, make_pose(-1, 0, 0, 1));
  get_log().link_objects(rider, vehicle);
  get_log().link_objects(vehicle, trailer);
  cluster_.run_for(650ms);  // The vehicle's tier is then not due with the rider's update.
  const auto clear_links = [](Object&, proto::ObjectData& data) { data.clear_links(); };
  const Client& client = player.get_client();
  cluster_.get_network().block(log_host_, gateway);
  cluster_.run_for(200ms);
  for (const ObjectId id : {rider, vehicle, trailer}) get_log().edit_object(id, clear_links);
  get_log().link_objects(vehicle, trailer);
  cluster_.run_for(60ms);
  const Pose pose = make_pose(250, 0);
  get_shard(1).import_group(get_log().teleport_group({vehicle, trailer}, pose, ShardId{1}));
  ASSERT_TRUE(cluster_.run_until(
      [&] { return client.find_object(vehicle)->position == pose.position; }, 2s));
  for (const ObjectId id : {vehicle, trailer}) get_shard(1).edit_object(id, clear_links);
  cluster_.run_for(60ms);
  const Tick rider_tick = client.find_object(rider)->tick;

  cluster_.get_network().heal();

  ASSERT_TRUE(cluster_.run_until([&] { return client.find_object(rider)->tick > rider_tick; }, 2s));
  EXPECT_THAT(client.find_object(vehicle)->details->links, IsEmpty());
}

// Only the rider is in the near set, and its copy from the late feed still links to the vehicle.
TEST_F(DistrictTest, FormerPartnerOfALateMemberIsUpdatedWithItsPresentGroup) {
  add_gateway();
  const Client& client = log_in_at("a", make_pose(5, 0), 1).get_client();
  const Pose pose = make_pose(-1, 0, 0, 1);
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, pose);
  const ObjectId trailer = get_log().add_object(proto::KIND_PLAYER_VEHICLE, pose);
  const ObjectId rider = get_log().add_object(proto::KIND_PROP, pose);
  get_log().link_objects(vehicle, rider);
  log_host_.network_delay = {400ms, 400ms};
  cluster_.run_for(2s);
  for (const ObjectId id : {rider, vehicle})
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  get_log().link_objects(vehicle, trailer);
  cluster_.run_for(60ms);

  get_shard(1).import_group(
      get_log().teleport_group({vehicle, trailer}, make_pose(60, 0, 1), ShardId{1}));

  const auto is_inconsistent = [&] {
    return client.find_object(vehicle)->position != client.find_object(trailer)->position;
  };
  EXPECT_FALSE(cluster_.run_until(is_inconsistent, 1s));
  EXPECT_GT(client.find_object(vehicle)->position.x, make_pose(60, 0).position.x);
}

// The trailer waits for the vehicle, whose copy from the late feed still links to the rider.
TEST_F(DistrictTest, UncoupledRootDoesNotWaitWithAnotherMemberFromItsShard) {
  const SimulatedHost& gateway = add_gateway();
  const Client& client = log_in_at("a", make_pose(5, 0), 1).get_client();
  const Pose pose = make_pose(-1, 0, 0, 1);
  const ObjectId trailer = get_log().add_object(proto::KIND_PLAYER_VEHICLE, pose);
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, pose);
  const ObjectId rider = get_log().add_object(proto::KIND_PROP, pose);
  get_log().link_objects(rider, vehicle);
  cluster_.run_for(500ms);
  cluster_.get_network().block(log_host_, gateway);
  for (const ObjectId id : {rider, vehicle})
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  get_log().link_objects(trailer, vehicle);
  cluster_.run_for(60ms);

  FakeTransit transit = get_log().seal_group(trailer, ShardId{1});
  transit.objects.back().pose = make_pose(3'000, 0);
  get_shard(1).import_group(transit);
  place_object(rider, 1);
  cluster_.run_for(500ms);

  EXPECT_THAT(client.find_object(trailer)->details->links, IsEmpty());
  EXPECT_THAT(client.find_object(rider)->details->links, IsEmpty());
}

TEST_F(DistrictTest, OwnMemberStaysInViewWhileItHasACopyFromALateFeed) {
  const SimulatedHost& gateway = add_gateway();
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  const ObjectId character = player.get_client().get_character();
  const ObjectId trailer = get_log().add_object(proto::KIND_CONTAINER, make_pose(-9, 0));
  get_log().link_objects(character, trailer);
  cluster_.run_for(500ms);
  cluster_.get_network().block(log_host_, gateway);
  FakeTransit transit =
      get_log().teleport_group({character, trailer}, make_pose(20, 0), ShardId{1});
  transit.objects.back().pose = make_pose(3'000, 0);
  get_shard(1).import_group(transit);
  cluster_.run_for(2s);
  EXPECT_THAT(player.removal_counts, IsEmpty());
  EXPECT_EQ(player.get_client().find_object(character)->position, make_pose(20, 0).position);
}

TEST_F(DistrictTest, CharacterStaysInViewIfItLeavesTheCellsBeforeItsHolderTopicIsReady) {
  const SimulatedHost& gateway = add_gateway();
  const Player& player = log_in_at("a", make_pose(-1, 0), 0);
  const ObjectId character = player.get_client().get_character();
  cluster_.get_network().block(gateway, *shard_hosts_[1]);
  place_object(character, 1);
  get_shard(1).edit_object(
      character, [](Object& object, proto::ObjectData&) { object.pose = make_pose(3'000, 0); });
  cluster_.run_for(150ms);
  cluster_.get_network().heal();
  cluster_.run_for(500ms);
  EXPECT_THAT(player.removal_counts, IsEmpty());
  EXPECT_EQ(player.get_client().find_object(character)->position, make_pose(3'000, 0).position);
}

TEST_F(DistrictTest, OnlyADeletedObjectLeavesTheViewBesideAnUnansweredCell) {
  const SimulatedHost& gateway = add_gateway();
  const auto add_prop = [&] {
    return place_object(get_log().add_object(proto::KIND_PROP, make_pose(1, 120)), 1);
  };
  const auto set_pose = [&](std::size_t shard, ObjectId id, const Pose& pose) {
    get_shard(shard).edit_object(id,
                                 [=](Object& object, proto::ObjectData&) { object.pose = pose; });
  };
  const ObjectId moved_prop = add_prop();
  const ObjectId deleted_prop = add_prop();
  Player& player = log_in_at("a", make_pose(-1, 0), 0);
  const Client& client = player.get_client();
  ASSERT_EQ(client.find_object(moved_prop), nullptr);

  block_both_directions(gateway, *shard_hosts_[1]);
  set_pose(0, client.get_character(), make_pose(-1, 200));
  set_pose(1, moved_prop, make_pose(1, 270));
  get_shard(1).delete_object(deleted_prop);
  cluster_.run_for(1'500ms);
  ASSERT_NE(client.find_object(moved_prop), nullptr);
  cluster_.get_network().heal();
  cluster_.run_for(3s);

  EXPECT_EQ(player.removal_counts[moved_prop], 0);
  ASSERT_NE(client.find_object(moved_prop), nullptr);
  EXPECT_EQ(client.find_object(moved_prop)->position, make_pose(1, 270).position);
  EXPECT_EQ(client.find_object(deleted_prop), nullptr);
}

TEST_F(DistrictTest, LinkToADistantRootArrivesWithThatRoot) {
  add_gateway();
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-1'000, 0));
  const Client& client = log_in_at("a", make_pose(-3'000, 0), 0).get_client();
  const ObjectId character = client.get_character();
  get_log().edit_object(
      character, [](Object& object, proto::ObjectData&) { object.pose = make_pose(-1'000, 0); });
  get_log().link_objects(character, vehicle);
  ASSERT_TRUE(cluster_.run_until(
      [&] { return client.find_object(character)->position.x == to_quanta(-1'000); }, 500ms));
  EXPECT_NE(client.find_object(vehicle), nullptr);
}

// The own group is shown at any distance, so its members count like the roots in range.
TEST_F(DistrictTest, LateCopyWaitsForADistantMemberOfTheOwnGroup) {
  add_gateway();
  const ObjectId cart = get_log().add_object(proto::KIND_PROP, make_pose(-5, 0, 0, 0.1));
  const ObjectId crate = get_log().add_object(proto::KIND_PROP, make_pose(-5, 990, 0, 0.1));
  get_log().link_objects(cart, crate);
  Player& player = log_in_at("a", make_pose(5, 0), 1);
  log_host_.network_delay = {800ms, 800ms};
  cluster_.run_for(3s);
  for (const ObjectId id : {cart, crate})
    get_log().edit_object(id, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  cluster_.run_for(fake_slot_duration);
  place_object(crate, 1);
  get_shard(1).link_objects(crate, player.get_client().get_character());
  ASSERT_TRUE(
      cluster_.run_until([&] { return player.get_client().find_object(crate) != nullptr; }, 300ms));
  const ViewObject shown_cart = *player.get_client().find_object(cart);
  ASSERT_THAT(shown_cart.details->links, testing::ElementsAre(crate));
  cluster_.run_for(300ms);
  EXPECT_EQ(player.get_client().find_object(cart)->tick, shown_cart.tick);
  EXPECT_TRUE(player.is_view_incomplete);
  cluster_.run_for(1s);
  EXPECT_THAT(player.get_client().find_object(cart)->details->links, IsEmpty());
}

TEST_F(DistrictTest, InspectionWaitsForTheCellsOfATeleport) {
  const SimulatedHost& gateway = add_gateway();
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(-1'000, 0));
  const Player& player = log_in_at("a", make_pose(-3'000, 0), 0);
  cluster_.get_network().block(gateway, log_host_);
  get_log().edit_object(
      player.get_client().get_character(),
      [](Object& object, proto::ObjectData&) { object.pose = make_pose(-1'002, 0); });
  cluster_.run_for(100ms);
  player.post_command([=](Client& client) { client.inspect(stash); });
  cluster_.run_for(100ms);
  cluster_.get_network().heal();
  cluster_.run_for(500ms);
  EXPECT_TRUE(player.get_client().get_inspection().is_accessible);
}

TEST_F(DistrictTest, InspectionOfUnknownObjectIsRefusedOnceEveryNearbyShardAnswers) {
  add_gateway();
  const Player& player = log_in_at("a", make_pose(-5, 0), 0);
  const Player& distant_player = log_in_at("b", make_pose(-500, 0), 0);
  shard_hosts_[1]->pause();
  for (const Player* inspector : {&player, &distant_player})
    inspector->post_command([](Client& client) { client.inspect(ObjectId{999}); });
  cluster_.run_for(1'500ms);
  EXPECT_NE(distant_player.get_client().get_inspection().index, LogIndex{});
  EXPECT_FALSE(distant_player.get_client().get_inspection().is_accessible);
  EXPECT_EQ(player.get_client().get_inspection().index, LogIndex{});
  shard_hosts_[1]->resume();
  cluster_.run_for(500ms);
  EXPECT_NE(player.get_client().get_inspection().index, LogIndex{});
  EXPECT_FALSE(player.get_client().get_inspection().is_accessible);
}

TEST_F(DistrictTest, LateFeedDoesNotBringBackRemovedObject) {
  const SimulatedHost& gateway = add_gateway();
  Player& player = log_in_at("a", make_pose(5, 0), 1);
  cluster_.get_network().block(log_host_, gateway);
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(1, 0, 1));
  cluster_.run_for(200ms);
  place_object(prop, 1);
  cluster_.run_for(400ms);
  get_shard(1).delete_object(prop);
  cluster_.run_for(200ms);
  ASSERT_EQ(player.removal_counts[prop], 1);
  const std::size_t update_count = player.updates[prop].size();
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  EXPECT_EQ(player.updates[prop].size(), update_count);
}

TEST_F(DistrictTest, SealedObjectLeavesViewWhenItsTombstonesAreRemoved) {
  add_gateway();
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(1, 0));
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  FakeTransit transit = get_log().seal_group(prop, ShardId{1});
  cluster_.run_for(1s);
  ASSERT_NE(player.get_client().find_object(prop), nullptr);

  transit.objects.back().pose = make_pose(3'000, 0);
  get_shard(1).import_group(transit);
  get_shard(1).delete_object(prop);
  get_log().remove_tombstone(prop);
  cluster_.run_for(500ms);

  EXPECT_EQ(player.get_client().find_object(prop), nullptr);
}

TEST_F(DistrictTest, SealedObjectsCostOneRequestEachAfterTheirImport) {
  add_gateway();
  std::vector<ObjectId> props(20);
  for (ObjectId& prop : props) prop = get_log().add_object(proto::KIND_PROP, make_pose(1, 0));
  const Player& player = log_in_at("a", make_pose(-5, 0), 0);
  const auto count_requests = [&] {
    return get_log().locate_request_count + get_shard(1).locate_request_count;
  };
  const std::size_t login_request_count = count_requests();
  std::vector<FakeTransit> transits;
  transits.reserve(props.size());
  for (const ObjectId prop : props) transits.push_back(get_log().seal_group(prop, ShardId{1}));
  cluster_.run_for(5s);
  EXPECT_EQ(count_requests(), login_request_count);

  for (FakeTransit& transit : transits) {
    transit.objects.back().pose = make_pose(3'000, 0);
    get_shard(1).import_group(transit);
  }
  cluster_.run_for(500ms);

  EXPECT_EQ(count_requests(), login_request_count + props.size());
  for (const ObjectId prop : props) EXPECT_EQ(player.get_client().find_object(prop), nullptr);
}

TEST_F(DistrictTest, StalledShardCostsOneSearchPerSecondAndNoFurtherLink) {
  const SimulatedHost& gateway = add_gateway();
  for (int index = 0; index < 10; ++index) log_in_at(std::to_string(index), make_pose(-5, 0), 0);
  const std::size_t login_request_count = get_shard(1).locate_request_count;
  cluster_.get_network().block(log_host_, gateway);
  cluster_.run_for(5s);

  EXPECT_THAT(get_shard(1).holder_search_count, testing::AllOf(testing::Ge(3U), testing::Le(5U)));
  EXPECT_EQ(get_shard(1).locate_request_count, login_request_count);
  EXPECT_EQ(get_shard(2).get_connection_count(), 0U);
}

TEST_F(DistrictTest, SilentShardStallsOnlyItsOwnObjects) {
  add_gateway();
  add_gateway();
  Player& neighbour = log_in_at("neighbour", make_pose(-5, 0), 0);
  Player& resident = log_in_at("resident", make_pose(5, 0), 1);
  neighbour.post_command([](Client& client) { client.send_move({0, 100, 0}, 0); });
  cluster_.run_for(3s);
  neighbour.longest_frame_gap = {};
  shard_hosts_[1]->pause();
  cluster_.run_for(6s);
  EXPECT_LT(neighbour.longest_frame_gap, fake_slot_duration + 10ms);
  EXPECT_THAT(neighbour.removal_counts, IsEmpty());
  EXPECT_EQ(neighbour.count_events(Event::switched) + resident.count_events(Event::switched), 0U);
  EXPECT_TRUE(log_in_at("late", make_pose(-6, 0), 0).get_client().is_logged_in());
}

TEST_F(DistrictTest, ResultFromBeforeASwitchArrivesWhenTheLoanHasReturned) {
  add_gateway();
  add_gateway();
  Player& player = log_in_at("a", make_pose(2'000, 0), 1);
  const auto set_borrower = [&](std::uint64_t borrower) {
    get_shard(1).edit_object(
        player.get_client().get_character(),
        [=](Object&, proto::ObjectData& data) { data.set_borrower(borrower); });
  };
  cluster_.run_for(1s);
  cluster_.get_network().block(get_active_gateway(player), *player.host);
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(100ms);
  set_borrower(99);
  cluster_.run_for(2s);
  EXPECT_EQ(player.count_events(Event::switched), 1U);
  EXPECT_EQ(player.get_client().get_private_state().last_action_sequence, 1U);
  EXPECT_THAT(player.result_sequences, IsEmpty());

  set_borrower(0);
  cluster_.run_for(200ms);
  EXPECT_THAT(player.result_sequences, testing::ElementsAre(1U));
}

// After the join, the first frame waits for a group whose members have copies from two feeds.
TEST_F(DistrictTest, DeferredFirstFrameWaitsForTheCellsOfATeleport) {
  add_gateway();
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(-2'990, 0));
  const ObjectId rider = get_log().add_object(proto::KIND_PROP, make_pose(-1, 0));
  const ObjectId vehicle =
      place_object(get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(1, 0)), 1);
  get_log().edit_object(
      rider, [=](Object&, proto::ObjectData& data) { data.add_links(to_number(vehicle)); });
  get_shard(1).edit_object(
      vehicle, [=](Object&, proto::ObjectData& data) { data.add_links(to_number(rider)); });
  const ObjectId character = get_log().add_account("a", make_pose(-5, 0));
  cluster_.run_for(1s);
  const Player& player = start_player({.token = make_token("a")});
  cluster_.run_for(150ms);
  ASSERT_EQ(player.count_events(Event::logged_in), 0U);

  log_host_.network_delay = {50ms, 50ms};
  get_log().edit_object(
      character, [](Object& object, proto::ObjectData&) { object.pose = make_pose(-3'000, 0); });
  wait_for_login(player);

  EXPECT_EQ(player.get_client().get_private_state().pose.position, make_pose(-3'000, 0).position);
  EXPECT_NE(player.get_client().find_object(prop), nullptr);
}

TEST_F(DistrictTest, LeavesGatewayThatIsCutOffFromOwnShard) {
  add_gateway();
  add_gateway();
  Player& player = log_in_at("a", make_pose(2'000, 0), 1);
  cluster_.run_for(1s);
  block_both_directions(get_active_gateway(player), *shard_hosts_[1]);
  cluster_.run_for(750ms);
  EXPECT_EQ(player.count_events(Event::switched), 1U);
}

TEST_F(DistrictTest, FindsCharacterWhoseDepartureAStalledFeedHasNotReported) {
  const SimulatedHost& gateway = add_gateway();
  Player& player = log_in_at("a", make_pose(2'000, 0), 1);
  block_both_directions(gateway, *shard_hosts_[1]);
  get_shard(2).import_group(get_shard(1).teleport_group({player.get_client().get_character()},
                                                        make_pose(7'000, 0), ShardId{2}));
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(1'500ms);
  EXPECT_EQ(player.result_sequences.size(), 1U);

  cluster_.get_network().heal();
  cluster_.run_for(1s);
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(200ms);
  EXPECT_EQ(player.result_sequences.size(), 2U);
}

TEST_F(DistrictTest, LoginDoesNotTrustTheCopyFromAStalledFeed) {
  const SimulatedHost& gateway = add_gateway();
  const ObjectId character = place_object(get_log().add_account("a", make_pose(2'001, 0)), 1);
  get_shard(1).edit_object(
      character, [](Object& object, proto::ObjectData&) { object.layers = proto::LAYER_FINE; });
  const Player& observer = log_in_at("observer", make_pose(2'000, 0), 1);
  cluster_.run_for(500ms);
  ASSERT_NE(observer.get_client().find_object(character), nullptr);
  block_both_directions(gateway, *shard_hosts_[1]);
  get_shard(2).import_group(
      get_shard(1).teleport_group({character}, make_pose(7'000, 0), ShardId{2}));
  cluster_.run_for(1'200ms);
  const Player& player = start_player({.token = make_token("a")});
  cluster_.run_for(600ms);
  EXPECT_TRUE(player.get_client().is_logged_in());
}

// The gateway gets the cells of shard 1, but its request for the holder topic does not arrive.
TEST_F(DistrictTest, ReplacedSessionGetsNoFrameBeforeThePrivateStateOfItsNewShard) {
  const SimulatedHost& gateway = add_gateway();
  Player& player = log_in_at("a", make_pose(-1, 0), 0);
  const ObjectId character = player.get_client().get_character();
  cluster_.run_for(200ms);
  cluster_.get_network().block(gateway, *shard_hosts_[1]);
  get_shard(1).import_group(get_log().seal_group(character, ShardId{1}));
  get_shard(1).edit_object(character, [](Object& object, proto::ObjectData& data) {
    object.pose = make_pose(1, 0, 1);
    data.mutable_input()->set_login_epoch(data.input().login_epoch() + 1);
    data.mutable_input()->set_login_nonce(7);
  });
  player.updates.clear();
  cluster_.run_for(200ms);
  EXPECT_THAT(player.updates, IsEmpty());
  cluster_.get_network().heal();
  cluster_.run_for(300ms);
  EXPECT_EQ(player.get_end_reason(), SessionEndReason::replaced);
}

TEST_F(DistrictTest, ResumesWithoutShardZero) {
  start_gateway({.replica_addresses = {"log:2"}}, /*is_advertised=*/false);
  start_gateway({.replica_addresses = {"log:3"}}, /*is_advertised=*/false);
  Player& player = log_in_at("a", make_pose(2'000, 0), 1);
  log_host_.kill();
  get_active_gateway(player).kill();
  player.post_command([](Client& client) { client.send_action({}); });
  cluster_.run_for(300ms);
  EXPECT_EQ(player.count_events(Event::switched), 1U);
  EXPECT_EQ(player.result_sequences.size(), 1U);
}

// The standby's gateway has an old copy of the walker, and its link to that shard is down.
TEST_F(DistrictTest, SwitchWithholdsObjectsOfShardThatIsBehind) {
  SimulatedHost& first = add_gateway();
  const ObjectId walker =
      place_object(get_log().add_object(proto::KIND_PROP, make_pose(5, 0, 0, 1)), 1);
  SimulatedHost& second = add_gateway();
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  SimulatedHost& active = get_active_gateway(player);
  const SimulatedHost& standby = &active == &first ? second : first;
  get_log().add_account("b", make_pose(-5, 0));
  start_player({.gateway_addresses = {"ws://" + standby.get_address()}, .token = make_token("b")});
  cluster_.run_for(500ms);
  block_both_directions(standby, *shard_hosts_[1]);
  cluster_.run_for(500ms);
  active.kill();
  cluster_.run_for(1ms);
  ASSERT_EQ(player.count_events(Event::switched), 0U);
  const Tick last_tick = player.updates[walker].back().tick;
  cluster_.run_for(1s);
  EXPECT_EQ(player.count_events(Event::switched), 1U);
  EXPECT_EQ(player.updates[walker].back().tick, last_tick);
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  EXPECT_GT(player.updates[walker].back().tick, last_tick);
}

// Neither gateway hears the shard of the two props. Then it deletes one.
TEST_F(DistrictTest, SwitchKeepsTheObjectsOfASilentShardUntilItAnswers) {
  add_gateway();
  add_gateway();
  const ObjectId prop = place_object(get_log().add_object(proto::KIND_PROP, make_pose(5, 0)), 1);
  const ObjectId deleted_prop = get_log().add_object(proto::KIND_PROP, make_pose(6, 0));
  const FakeTransit transit = get_log().seal_group(deleted_prop, ShardId{1});
  get_shard(1).import_group(transit);
  get_log().release_group(transit);
  const ObjectId western_prop = get_log().add_object(proto::KIND_PROP, make_pose(-50, 0));
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  cluster_.run_for(500ms);
  cluster_.get_network().isolate(*shard_hosts_[1]);
  get_shard(1).delete_object(deleted_prop);
  get_active_gateway(player).kill();
  get_log().delete_object(western_prop);
  cluster_.run_for(3s);
  ASSERT_EQ(player.count_events(Event::switched), 1U);
  EXPECT_TRUE(player.is_view_incomplete);
  EXPECT_NE(player.get_client().find_object(deleted_prop), nullptr);
  EXPECT_EQ(player.get_client().find_object(western_prop), nullptr);

  cluster_.get_network().heal();
  cluster_.run_for(500ms);
  EXPECT_FALSE(player.is_view_incomplete);
  EXPECT_EQ(player.get_client().find_object(deleted_prop), nullptr);
  EXPECT_NE(player.get_client().find_object(prop), nullptr);
  EXPECT_EQ(player.removal_counts[prop], 0);
}

// The character has left its trailer, which is in the silent district's margin, during the switch.
TEST_F(DistrictTest, SwitchKeepsNoObjectWithALinkToAShownOne) {
  add_gateway();
  add_gateway();
  Player& player = log_in_at("a", make_pose(-5, 0), 0);
  const ObjectId character = player.get_client().get_character();
  const ObjectId trailer = get_log().add_object(proto::KIND_CONTAINER, make_pose(-6, 0));
  get_log().link_objects(character, trailer);
  cluster_.run_for(500ms);
  ASSERT_NE(player.get_client().find_object(trailer), nullptr);
  cluster_.get_network().isolate(*shard_hosts_[1]);
  get_active_gateway(player).kill();
  get_log().edit_object(character, [](Object&, proto::ObjectData& data) { data.clear_links(); });
  get_log().delete_object(trailer);
  cluster_.run_for(3s);
  ASSERT_EQ(player.count_events(Event::switched), 1U);
  EXPECT_EQ(player.get_client().find_object(trailer), nullptr);
}

// Groups cross one border back and forth, while each feed is delayed or restarted at random.
class BorderCrossingTest : public DistrictFixture, public testing::WithParamInterface<int> {
 protected:
  BorderCrossingTest() : DistrictFixture(GetParam()) {}

  [[nodiscard]] std::uint64_t draw_number(std::uint64_t limit) {
    return cluster_.get_scheduler().draw_number() % limit;
  }

  void turn_toward_border(const std::vector<ObjectId>& group) {
    for (std::size_t shard = 0; shard < 2; ++shard) {
      FakeLog& log = get_shard(shard);
      if (!log.get_objects().contains(group[0])) continue;
      const double speed_mps = log.get_object(group[0]).pose.position.x < 0 ? 8 : -8;
      for (const ObjectId id : group) {
        log.edit_object(id, [=](Object& object, proto::ObjectData&) {
          object.pose.velocity = make_pose(0, 0, speed_mps).velocity;
        });
      }
    }
  }

  void disturb_feeds() {
    SimulatedNetwork& network = cluster_.get_network();
    network.heal();
    const std::size_t shard = draw_number(2);
    if (draw_number(12) == 0)
      shard_hosts_.at(shard)->post([this, shard] { get_shard(shard).start_term(); });
    if (draw_number(2) == 0) network.block(*shard_hosts_.at(shard), *gateways_.begin()->second);
  }
};

TEST_P(BorderCrossingTest, NothingFlickersOrGoesBack) {
  add_gateway();
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(-1, 2));
  const ObjectId rider = get_log().add_object(proto::KIND_PROP, make_pose(-1, 2));
  const ObjectId walker = get_log().add_object(proto::KIND_PROP, make_pose(-2, 4));
  get_log().link_objects(vehicle, rider);
  Player& observer = log_in_at("observer", make_pose(-3, 0), 0);
  Player& traveller = log_in_at("traveller", make_pose(-1, 0), 0);
  const ObjectId character = traveller.get_client().get_character();
  const ObjectId item = get_log().add_item(character, "hat");
  cluster_.run_for(200ms);
  start_handoffs({1ms, GetParam() % 2 == 0 ? 5ms : 120ms});
  std::size_t action_count = 0;
  for (int step = 0; step < 100; ++step) {
    disturb_feeds();
    turn_toward_border({vehicle, rider});
    turn_toward_border({walker});
    const Object* saved = find_saved_object(character);
    const std::int32_t speed = saved != nullptr && saved->pose.position.x < 0 ? 5'000 : -5'000;
    traveller.post_command([speed](Client& client) {
      client.send_move({speed, 0, 0}, 0);
      client.send_action({});
    });
    ++action_count;
    const auto is_inconsistent = [&] {
      const Client& client = observer.get_client();
      const std::vector<HeldItem>& items = traveller.get_client().get_private_state().inventory;
      return client.find_object(vehicle) == nullptr || client.find_object(rider) == nullptr ||
             client.find_object(vehicle)->position != client.find_object(rider)->position ||
             items.size() != 1 || items[0].id != item;
    };
    ASSERT_FALSE(
        cluster_.run_until(is_inconsistent, cluster_.get_scheduler().draw_duration(100ms, 300ms)))
        << "step " << step;
  }
  cluster_.get_network().heal();
  for (std::size_t shard = 0; shard < shard_count; ++shard) get_shard(shard).on_step = {};
  cluster_.run_for(700ms);
  EXPECT_GT(seal_count_, 60U);
  EXPECT_EQ(traveller.result_sequences.size(), action_count);
  for (const Player* player : {&observer, &traveller}) {
    EXPECT_THAT(player->removal_counts, IsEmpty());
    EXPECT_EQ(player->get_end_reason(), SessionEndReason::none);
    for (const ObjectId id : {vehicle, walker, character}) {
      const ViewObject& shown = *player->get_client().find_object(id);
      const Object& saved = *find_saved_object(id);
      const auto step_count = static_cast<double>(to_number(saved.tick) - to_number(shown.tick));
      EXPECT_LE(step_count, 4);
      EXPECT_NEAR(shown.position.x + step_count * saved.pose.velocity.x, saved.pose.position.x,
                  to_quanta(0.03));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BorderCrossingTest, testing::Range(1, 21));

}  // namespace
}  // namespace nimbara
