// A frame that lacks an object in range has is_view_incomplete, and a complete one follows.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

template <typename Fixture>
class IncompleteViewTest : public Fixture {
 protected:
  static constexpr double x_m = -2'000;

  void teleport_player(const Player& player, const Pose& pose) {
    this->get_log().edit_object(player.get_client().get_character(),
                                [=](Object& object, proto::ObjectData&) { object.pose = pose; });
  }
};

using CityFixtures = testing::Types<GatewayFixture, DistrictFixture>;
TYPED_TEST_SUITE(IncompleteViewTest, CityFixtures);

// From now on, counts the frames that lack `id` within 100 m, and requires the flag in them.
void count_incomplete_frames(Player& player, ObjectId id, const Pose& pose, int& count) {
  player.on_frame = [&player, id, pose, &count] {
    const Client& client = player.get_client();
    if (client.find_object(id) != nullptr ||
        get_distance(client.get_private_state().pose.position, pose.position) > to_quanta(100))
      return;
    ++count;
    EXPECT_TRUE(player.is_view_incomplete);
  };
}

TYPED_TEST(IncompleteViewTest, FramesAfterATeleportEndWhileItsCellsStayUnanswered) {
  const SimulatedHost& gateway = this->add_gateway();
  const Pose pose = make_pose(this->x_m, 1'004);
  const ObjectId shop = this->get_log().add_object(proto::KIND_SHOP, pose);
  Player& player = this->log_in("ada", make_pose(this->x_m, 0));
  int frame_count = 0;
  count_incomplete_frames(player, shop, pose, frame_count);
  this->cluster_.get_network().block(gateway, this->log_host_);
  this->teleport_player(player, make_pose(this->x_m, 1'000, 0.1));
  this->cluster_.run_for(1'800ms);
  EXPECT_THAT(frame_count, testing::AllOf(testing::Gt(0), testing::Le(7)));

  this->cluster_.get_network().heal();
  this->cluster_.run_for(200ms);
  EXPECT_NE(player.get_client().find_object(shop), nullptr);
  EXPECT_FALSE(player.is_view_incomplete);
}

// The mirror has the trailer in a cell that the view has only just added.
TYPED_TEST(IncompleteViewTest, MemberThatLeavesTheGroupInATeleportStaysInView) {
  this->add_gateway();
  Player& player = this->log_in("ada", make_pose(this->x_m, 0));
  const ObjectId character = player.get_client().get_character();
  const ObjectId trailer =
      this->get_log().add_object(proto::KIND_CONTAINER, make_pose(this->x_m, 1));
  this->get_log().link_objects(character, trailer);
  this->cluster_.run_for(500ms);
  ASSERT_NE(player.get_client().find_object(trailer), nullptr);
  for (const ObjectId id : {character, trailer}) {
    this->get_log().edit_object(id, [](Object& object, proto::ObjectData& data) {
      object.pose.position.y += to_quanta(1'000);
      data.clear_links();
    });
  }
  this->cluster_.run_for(500ms);
  EXPECT_NE(player.get_client().find_object(trailer), nullptr);
  EXPECT_EQ(player.removal_counts[trailer], 0);
}

TYPED_TEST(IncompleteViewTest, TeleportInEachStepGetsEveryFrameAtALongRoundTrip) {
  SimulatedHost& gateway = this->add_gateway();
  Player& player = this->log_in("ada", make_pose(this->x_m, 0));
  gateway.network_delay = this->log_host_.network_delay = {100ms, 100ms};
  this->cluster_.run_for(1s);
  const std::vector<ObjectUpdate>& updates = player.updates[player.get_client().get_character()];
  const std::size_t initial_count = updates.size();
  for (int step = 1; step <= 40; ++step) {
    this->teleport_player(player, make_pose(this->x_m, 100 * step));
    this->cluster_.run_for(fake_slot_duration);
  }
  this->cluster_.run_for(1s);
  EXPECT_EQ(updates.size() - initial_count, 40U);
  EXPECT_FALSE(player.is_view_incomplete);
}

TYPED_TEST(IncompleteViewTest, ImportWarningLastsUntilItsEndOrTheNextLeader) {
  this->add_gateway();
  Player& player = this->log_in("ada", make_pose(this->x_m, 0));
  const auto send_warning = [&](bool may_lack_imports) {
    proto::FromReplica message;
    message.set_may_lack_imports(may_lack_imports);
    this->get_log().broadcast_message(message);
  };
  for (const bool has_leader_change : {false, true}) {
    send_warning(true);
    this->cluster_.run_for(2s);
    EXPECT_TRUE(player.is_view_incomplete);

    has_leader_change ? this->get_log().start_term() : send_warning(false);
    this->cluster_.run_for(1s);
    EXPECT_FALSE(player.is_view_incomplete);
  }
}

TYPED_TEST(IncompleteViewTest, WalkAcrossCellsHasNoIncompleteFrame) {
  this->add_gateway();
  Player& player = this->log_in("ada", make_pose(this->x_m, 0));
  this->log_host_.network_delay = {60ms, 60ms};
  this->cluster_.run_for(1s);
  player.on_frame = [&] { EXPECT_FALSE(player.is_view_incomplete); };
  player.post_command([](Client& client) { client.send_move({5'000, 5'000, 0}, 0); });
  this->cluster_.run_for(40s);
  EXPECT_GT(player.get_client().get_private_state().pose.position.y, to_quanta(190));
}

using StalledShardViewTest = IncompleteViewTest<DistrictFixture>;

// On the next gateway, another player's view has brought a part of the stalled shard's objects.
TEST_F(StalledShardViewTest, FirstFrameWithAPartOfAShardIsIncomplete) {
  add_gateway();
  add_gateway();
  const Pose pose = make_pose(-5, 260);
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(-5, 250));
  Player& player = log_in_at("ada", make_pose(5, 256), 1);
  SimulatedHost& former_gateway = get_active_gateway(player);
  const SimulatedHost& gateway = gateways_.begin()->second == &former_gateway
                                     ? *gateways_.rbegin()->second
                                     : *gateways_.begin()->second;
  get_log().add_account("bob", make_pose(-5, 64));
  start_player(
      {.gateway_addresses = {"ws://" + gateway.get_address()}, .token = make_token("bob")});
  cluster_.run_for(1s);
  cluster_.get_network().block(gateway, log_host_);
  former_gateway.kill();
  // The client has not seen it, and so can't keep it.
  const ObjectId shop = get_log().add_object(proto::KIND_SHOP, pose);
  int frame_count = 0;
  count_incomplete_frames(player, shop, pose, frame_count);
  cluster_.run_for(1'800ms);
  EXPECT_EQ(player.count_events(ConnectionEvent::Type::switched), 1U);
  EXPECT_GT(frame_count, 0);

  cluster_.get_network().heal();
  cluster_.run_for(200ms);
  EXPECT_NE(player.get_client().find_object(shop), nullptr);
  EXPECT_NE(player.get_client().find_object(prop), nullptr);
  EXPECT_FALSE(player.is_view_incomplete);
}

using CongestedViewTest = IncompleteViewTest<GatewayFixture>;

// Results continue while the client's link is too slow for its tiles.
TEST_F(CongestedViewTest, FramesWithPostponedEntriesAreIncomplete) {
  add_gateway();
  for (int index = 0; index < 60; ++index)
    get_log().add_object(proto::KIND_PROP, make_pose(x_m, 5 + 0.1 * index, 0.1));
  Player& player = log_in("ada", make_pose(x_m, 0));
  player.host->downlink_bytes_per_second = 1'000;
  cluster_.run_for(20s);
  int frame_count = 0;
  for (int trial = 0; trial < 8; ++trial) {
    const ObjectId shop = get_log().add_object(proto::KIND_SHOP, make_pose(x_m, 90));
    const LogIndex due_index{to_number(get_log().get_index()) + 6};
    player.on_frame = [&] {
      if (player.last_index < due_index || player.get_client().find_object(shop) != nullptr) return;
      ++frame_count;
      EXPECT_TRUE(player.is_view_incomplete);
    };
    cluster_.get_network().block(get_active_gateway(player), *player.host);
    for (int step = 0; step < 50; ++step) {
      if (step == 5) cluster_.get_network().heal();
      player.post_command([](Client& client) { client.send_action({}); });
      cluster_.run_for(200ms);
    }
    EXPECT_NE(player.get_client().find_object(shop), nullptr);
    player.on_frame = {};
  }
  EXPECT_GT(frame_count, 0);
}

}  // namespace
}  // namespace nimbara
