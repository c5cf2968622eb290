// A feed removes a root that has left its answered topics. The root must stay in view if it is in
// a cell that the feed has yet to answer.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

using testing::IsEmpty;

// The viewer starts in the middle of the 3 x 3 fine cells that end at y = 256 m. Every object is
// in shard 0.
template <typename Fixture>
class UnansweredCellTest : public Fixture {
 protected:
  static constexpr double x_m = -192;

  ObjectId add_prop(double y_m) {
    return this->get_log().add_object(proto::KIND_PROP, make_pose(x_m, y_m));
  }

  Player& start_viewer(Duration feed_delay) {
    this->add_gateway();
    Player& player = this->log_in("ada", make_pose(x_m, 64));
    this->log_host_.network_delay = {feed_delay, feed_delay};
    run_for(1s);
    return player;
  }

  void teleport_object(ObjectId id, double y_m) {
    this->get_log().edit_object(
        id, [=](Object& object, proto::ObjectData&) { object.pose = make_pose(x_m, y_m); });
  }

  // Returns when the gateway has requested the cells from y = 256 m, and before the log has that
  // request. heal_network delivers it.
  void teleport_viewer_north(const Player& viewer) {
    this->cluster_.get_network().block(this->get_active_gateway(viewer), this->log_host_);
    teleport_object(viewer.get_client().get_character(), 200);
    run_for(100ms);
  }

  void heal_network() {
    this->cluster_.get_network().heal();
    run_for(1s);
  }

  void run_for(Duration duration) { this->cluster_.run_for(duration); }

  // Returns nothing if the view lacks the object.
  static std::optional<double> find_y_m(const Player& viewer, ObjectId id) {
    const ViewObject* object = viewer.get_client().find_object(id);
    return object == nullptr ? std::nullopt : std::optional(to_meters(object->position.y));
  }
};

using CityFixtures = testing::Types<GatewayFixture, DistrictFixture>;
TYPED_TEST_SUITE(UnansweredCellTest, CityFixtures);

TYPED_TEST(UnansweredCellTest, ObjectThatTeleportsPastTheAdjacentCellsStaysInView) {
  const ObjectId prop = this->add_prop(120);
  const Player& viewer = this->start_viewer(1ms);
  this->teleport_viewer_north(viewer);

  this->teleport_object(prop, 280);
  this->run_for(200ms);
  this->heal_network();

  EXPECT_THAT(viewer.removal_counts, IsEmpty());
  EXPECT_EQ(this->find_y_m(viewer, prop), 280);
}

TYPED_TEST(UnansweredCellTest, MemberInAnAnsweredCellWaitsForItsPartner) {
  const ObjectId front = this->add_prop(130);
  const ObjectId rear = this->add_prop(110);
  this->get_log().link_objects(front, rear);
  const Player& viewer = this->start_viewer(1ms);
  this->teleport_viewer_north(viewer);

  this->teleport_object(front, 270);
  this->teleport_object(rear, 250);
  this->run_for(500ms);
  EXPECT_EQ(this->find_y_m(viewer, rear), 110);
  this->heal_network();

  EXPECT_THAT(viewer.removal_counts, IsEmpty());
  EXPECT_EQ(this->find_y_m(viewer, front), 270);
  EXPECT_EQ(this->find_y_m(viewer, rear), 250);
}

TYPED_TEST(UnansweredCellTest, ObjectsEnterAndLeaveWhileSomeCellIsAlwaysUnanswered) {
  const ObjectId arriving = this->add_prop(-5'000);
  const ObjectId departing = this->add_prop(60);
  const ObjectId hidden = this->add_prop(61);
  const ObjectId deleted = this->add_prop(62);
  const Player& viewer = this->start_viewer(120ms);
  const Player& traveller = this->log_in("bob", make_pose(this->x_m, 1'000));

  for (int step = 0; step < 30; ++step) {
    this->teleport_object(traveller.get_client().get_character(), 1'000 + 128 * step);
    this->run_for(fake_slot_duration);
    if (step != 10) continue;
    this->teleport_object(arriving, 63);
    this->teleport_object(departing, -5'000);
    this->get_log().edit_object(hidden,
                                [](Object& object, proto::ObjectData&) { object.layers = 0; });
    this->get_log().delete_object(deleted);
  }

  EXPECT_EQ(this->find_y_m(viewer, arriving), 63);
  for (const ObjectId id : {departing, hidden, deleted})
    EXPECT_EQ(this->find_y_m(viewer, id), std::nullopt) << to_number(id);
}

TYPED_TEST(UnansweredCellTest, RapidTeleportsShowEveryPassedObject) {
  std::vector<ObjectId> props;
  for (int y_m = 200; y_m < 3'000; y_m += 10) props.push_back(this->add_prop(y_m));
  const Player& viewer = this->start_viewer(1ms);

  for (int step = 1; step <= 100; ++step) {
    this->teleport_object(viewer.get_client().get_character(), 64 + 30 * step);
    this->run_for(step < 50 ? 50ms : 100ms);
  }

  std::erase_if(props, [&](ObjectId id) { return viewer.updates.contains(id); });
  EXPECT_EQ(props.size(), 0U);
}

// No frame shows the excursion, because each waits for the holder topic of a new link. Meanwhile
// the gateway unsubscribes from the cell of the prop.
TYPED_TEST(UnansweredCellTest, NoObjectLeavesAfterTheFrameThatEndsAnExcursion) {
  const ObjectId prop = this->add_prop(154);
  Player& viewer = this->start_viewer(250ms);
  const ObjectId character = viewer.get_client().get_character();
  const auto teleport_viewer = [&](double y_m, const std::vector<std::uint64_t>& links) {
    this->get_log().edit_object(character, [=](Object& object, proto::ObjectData& data) {
      object.pose = make_pose(TestFixture::x_m, y_m);
      data.mutable_links()->Assign(links.begin(), links.end());
    });
  };
  // Each iteration returns at another phase of the tile updates.
  for (int y_m = 65; y_m < 69; ++y_m) {
    for (const std::uint64_t absent_id : {9'001, 9'002}) {
      teleport_viewer(2'000, {absent_id});
      this->run_for(150ms);
    }
    teleport_viewer(y_m, {});
    ASSERT_TRUE(
        this->cluster_.run_until([&] { return this->find_y_m(viewer, character) >= y_m; }, 1s));
    ASSERT_EQ(this->find_y_m(viewer, character), y_m);
    viewer.removal_counts.clear();
    this->run_for(1s + fake_slot_duration);
    EXPECT_THAT(viewer.removal_counts, IsEmpty()) << "y_m " << y_m;
    EXPECT_EQ(this->find_y_m(viewer, prop), 154);
  }
}

using UnansweredDistrictCellTest = DistrictFixture;

// Shard 1 answers a LocateRequest before the subscription to the cell of the imported root.
TEST_F(UnansweredDistrictCellTest, LocateReplyFromBeforeASubscriptionRemovesNothing) {
  add_gateway();
  const ObjectId prop = get_log().add_object(proto::KIND_PROP, make_pose(1, 120));
  const Player& viewer = log_in_at("a", make_pose(-1, 64), 0);
  const Client& client = viewer.get_client();
  shard_hosts_[1]->network_delay = {600ms, 600ms};
  FakeTransit transit = get_log().seal_group(prop, ShardId{1});
  transit.objects.back().pose = make_pose(1, 280);
  transit.objects.back().tick = get_successor(transit.objects.back().tick);
  get_shard(1).import_group(transit);
  ASSERT_TRUE(cluster_.run_until([&] { return get_shard(1).locate_request_count > 0; }, 2s));

  cluster_.run_for(100ms);
  get_log().edit_object(client.get_character(), [](Object& object, proto::ObjectData&) {
    object.pose = make_pose(-1, 200);
  });
  cluster_.run_for(2s);

  EXPECT_THAT(viewer.removal_counts, IsEmpty());
  ASSERT_NE(client.find_object(prop), nullptr);
  EXPECT_EQ(client.find_object(prop)->position, make_pose(1, 280).position);
}

}  // namespace
}  // namespace nimbara
