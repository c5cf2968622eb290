// The mirror keeps a removed root while a cell is unanswered. The frames meanwhile follow the
// removal in the log, so none may show a state of that copy.
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

// The parameter is the phase of the viewer's tile updates.
class OutdatedCopyTest : public GatewayFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    add_gateway();
    viewer_ = &log_in("ada");
    traveller_ = log_in("bob").get_client().get_character();
    log_host_.network_delay = {250ms, 250ms};
  }

  ObjectId add_prop(double x_m) {
    return get_log().add_object(proto::KIND_PROP, make_pose(x_m, 0));
  }

  void set_position(ObjectId id, double x_m) {
    get_log().edit_object(
        id, [=](Object& object, proto::ObjectData&) { object.pose = make_pose(x_m, 0); });
  }

  // The updates that the log sends in the next 250 ms reach a gateway with unanswered cells.
  void request_distant_cells() {
    cluster_.run_for(2s + GetParam() * fake_slot_duration);
    set_position(traveller_, 2'000);
    cluster_.run_for(200ms);
  }

  // The gateway reads the move and the removal before the round of their slot.
  void move_and_delete(const std::vector<ObjectId>& ids, double x_m) {
    for (const ObjectId id : ids) set_position(id, x_m);
    while (get_log().get_object(ids.front()).pose.position != make_pose(x_m, 0).position)
      cluster_.run_for(1ms);
    for (const ObjectId id : ids) get_log().delete_object(id);
    get_log().broadcast_update({});
    cluster_.run_for(245ms);
    get_active_gateway(*viewer_).pause();
    cluster_.run_for(10ms);
    get_active_gateway(*viewer_).resume();
  }

  void expect_update_count(const std::vector<ObjectId>& ids, std::size_t expected_count) {
    cluster_.run_for(2s);
    for (const ObjectId id : ids) {
      EXPECT_EQ(viewer_->updates[id].size(), expected_count) << "object " << to_number(id);
      EXPECT_EQ(viewer_->get_client().find_object(id), nullptr);
    }
  }

  Player* viewer_ = nullptr;
  ObjectId traveller_{};
};

TEST_P(OutdatedCopyTest, CoupledCopiesGetNoRow) {
  const std::vector ids{add_prop(5), add_prop(5)};
  get_log().link_objects(ids[0], ids[1]);
  request_distant_cells();
  viewer_->updates.clear();
  move_and_delete(ids, 6);
  expect_update_count(ids, 0);
}

TEST_P(OutdatedCopyTest, CopyDoesNotEnterWithAViewpointFromAnyDistance) {
  std::vector<ObjectId> ids;
  for (int x_m = 105; x_m < 128; ++x_m) ids.push_back(add_prop(x_m));
  request_distant_cells();
  for (const ObjectId id : ids) get_log().delete_object(id);
  set_position(viewer_->get_client().get_character(), 60);
  expect_update_count(ids, 0);
  EXPECT_EQ(viewer_->get_client().get_private_state().pose.position, make_pose(60, 0).position);
}

TEST_P(OutdatedCopyTest, CopyDoesNotEnterWithItsLastMove) {
  const std::vector ids{add_prop(108), add_prop(108), add_prop(120)};
  get_log().link_objects(ids[0], ids[1]);
  request_distant_cells();
  move_and_delete(ids, 90);
  expect_update_count(ids, 0);
}

// No object is west of the viewer, so no view has the tile of the last move.
TEST_P(OutdatedCopyTest, CopyInAnUnviewedTileNeitherEntersNorMoves) {
  const std::vector ids{add_prop(108), add_prop(50), add_prop(50)};
  get_log().link_objects(ids[1], ids[2]);
  request_distant_cells();
  viewer_->updates.clear();
  move_and_delete(ids, -70);
  expect_update_count(ids, 0);
}

INSTANTIATE_TEST_SUITE_P(Phases, OutdatedCopyTest, testing::Range(0, 4));

}  // namespace
}  // namespace nimbara
