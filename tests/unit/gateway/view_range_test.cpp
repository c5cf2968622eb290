// A client gets no state of an object beyond its exit radius, and loses no object within its
// radius.
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

constexpr std::size_t name_byte_count = 4'000;

// The parameter is the phase of the viewer's tile updates.
class ViewRangeTest : public GatewayFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    add_gateway();
    viewer_ = &log_in("ada");
    character_ = viewer_->get_client().get_character();
  }

  ObjectId add_named_object(proto::Kind kind, const Pose& pose) {
    const ObjectId id = get_log().add_object(kind, pose);
    proto::PublicState state;
    state.set_name(std::string(name_byte_count, 'n'));
    get_log().edit_object(id, [=](Object&, proto::ObjectData& data) {
      data.set_public_state(state.SerializeAsString());
    });
    return id;
  }

  void set_pose(ObjectId id, const Pose& pose) {
    get_log().edit_object(id, [=](Object& object, proto::ObjectData&) { object.pose = pose; });
  }

  void run_to_phase() { cluster_.run_for(1s + GetParam() * fake_slot_duration); }

  // Returns whether the viewer has received as many bytes as one name has.
  [[nodiscard]] bool may_have_name() const {
    return viewer_->get_client().get_received_byte_count() >= name_byte_count;
  }

  Player* viewer_ = nullptr;
  ObjectId character_{};
};
INSTANTIATE_TEST_SUITE_P(Phases, ViewRangeTest, testing::Range(0, 4));

TEST_P(ViewRangeTest, ClientGetsNoBytesOfDistantObjectsInItsTiles) {
  const ObjectId near_prop = get_log().add_object(proto::KIND_PROP, make_pose(70, 5, 0, 0.1));
  add_named_object(proto::KIND_PROP, make_pose(111, 0));
  add_named_object(proto::KIND_PLAYER_VEHICLE, make_pose(311, 0));
  const ObjectId vault = add_named_object(proto::KIND_PROP, {.position = {0, 0, to_quanta(900)}});
  run_to_phase();
  EXPECT_FALSE(may_have_name());
  EXPECT_NE(viewer_->get_client().find_object(near_prop), nullptr);

  set_pose(vault, make_pose(1, 1));
  cluster_.run_for(fake_slot_duration + 2ms);
  ASSERT_NE(viewer_->get_client().find_object(vault), nullptr);
  EXPECT_EQ(viewer_->get_client().find_object(vault)->details->public_state.name().size(),
            name_byte_count);
  set_pose(vault, {.position = {0, 0, to_quanta(900)}});
  cluster_.run_for(500ms);
  EXPECT_EQ(viewer_->get_client().find_object(vault), nullptr);
}

TEST_P(ViewRangeTest, ClientGetsNoBytesOfADistantMemberOfANearGroup) {
  const ObjectId cart = get_log().add_object(proto::KIND_PROP, make_pose(25, 0, 0, 0.1));
  get_log().link_objects(cart, add_named_object(proto::KIND_PROP, make_pose(120, 0, 0, 0.1)));
  run_to_phase();
  EXPECT_GT(viewer_->updates[cart].size(), 15U);
  EXPECT_FALSE(may_have_name());
}

// The vehicle stays in one tile, which has rows only in every eighth step.
TEST_P(ViewRangeTest, FarObjectEntersWithinTheDiscoveryInterval) {
  const ObjectId vehicle = get_log().add_object(proto::KIND_PLAYER_VEHICLE, make_pose(315, 0));
  for (int trial = 0; trial < 2; ++trial) {
    set_pose(vehicle, make_pose(315, 0));
    run_to_phase();
    ASSERT_EQ(viewer_->get_client().find_object(vehicle), nullptr);
    set_pose(vehicle, make_pose(290, 0));
    cluster_.run_for(4 * fake_slot_duration + 2ms);
    EXPECT_NE(viewer_->get_client().find_object(vehicle), nullptr) << trial;
    cluster_.run_for((4 - GetParam()) * fake_slot_duration - 2ms);
  }
}

TEST_P(ViewRangeTest, CoupledObjectStaysInViewAfterATeleportOfAnyLength) {
  const ObjectId cart = get_log().add_object(proto::KIND_PROP, make_pose(30, 0));
  const ObjectId crate = get_log().add_object(proto::KIND_PROP, make_pose(100, 0));
  get_log().link_objects(cart, crate);
  for (int distance_m = 5; distance_m <= 17; ++distance_m) {
    set_pose(character_, make_pose(0, 0));
    set_pose(cart, make_pose(30, 0));
    set_pose(crate, make_pose(100, 0));
    run_to_phase();
    set_pose(character_, make_pose(distance_m, 0));
    set_pose(cart, make_pose(31, 0));
    set_pose(crate, make_pose(99.9 + distance_m, 0));
    cluster_.run_for(400ms);
    ASSERT_EQ(viewer_->removal_counts[crate], 0) << distance_m;
  }
}

}  // namespace
}  // namespace nimbara
