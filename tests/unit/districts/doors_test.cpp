// A door stays in the shard of its district, and no step or line of sight ignores it.
#include "protocol/codec/conversions.h"
#include "tests/unit/authority/authority_fixture.h"
#include "tests/unit/districts/district_city.h"
#include "tests/unit/script/test_content.h"

namespace nimbara {
namespace {

constexpr const char* source = R"(
  nimbara.define_action('rename', function(actor, others) others[1].name = 'gate' end)
  nimbara.define_action('join', function(actor, others) nimbara.couple(others[1], others[2]) end)
  nimbara.define_action('build', function(actor)
    nimbara.create_object('door', {position = {x = 1002, y = 400}})
  end))";

// The border between shards 0 and 1 is at x = 1000 m.
class BorderDoorTest : public testing::Test, protected DistrictCity {
 protected:
  BorderDoorTest() {
    set_content(script::make_content(source));
    observe_record = [](const Authority& authority, const auto&, const auto&) {
      for (const Object& object : authority.get_store().get_elements()) {
        if (object.id == ObjectId{} || game::get_kind(object) != proto::KIND_DOOR) continue;
        EXPECT_EQ(authority.get_metadata().definition->shard(),
                  to_meters(object.pose.position.x) < 1000 ? 0U : 1U);
      }
    };
  }
  void TearDown() override { EXPECT_THAT(rejections, testing::IsEmpty()); }

  ObjectId add_root(std::uint32_t shard, proto::Kind kind, const Pose& pose) {
    return add_object(shard, [&](ObjectId id) { return game::make_root(kind, id, pose); });
  }
  double get_x_m(ObjectId id) { return to_meters(find_object(id)->pose.position.x); }
  void teleport_object(ObjectId id, double x_m, double y_m) {
    ASSERT_EQ(run_action(guard_, id,
                         fmt::format("teleport {{ position {{ x: {} y: {} }} }}", to_quanta(x_m),
                                     to_quanta(y_m))),
              proto::RESULT_OK);
  }
  void queue_script(const std::string& name, const std::vector<ObjectId>& parties,
                    std::optional<ObjectId> actor = {}) {
    proto::Action action = script::make_script_action(name);
    auto& list = *action.mutable_script()->mutable_arguments()->mutable_list();
    for (const ObjectId party : parties) list.add_elements()->set_object(to_number(party));
    get_driver().queue_action(actor.value_or(guard_), action);
  }
  void run_script(const std::string& name, const std::vector<ObjectId>& parties) {
    queue_script(name, parties);
    wait_until([&] { return get_driver().is_idle(); });
    EXPECT_EQ(get_driver().get_results(guard_).back(), proto::RESULT_OK);
    cluster.run_for(1s);
  }
  // Unlike run_action, it outlasts the 20 s timeout of an action, and waits for no other character.
  std::uint32_t mount_vehicle(ObjectId rider, ObjectId vehicle) {
    const std::vector<std::uint32_t>& results = get_driver().get_results(rider);
    const std::size_t index = results.size();
    get_driver().queue_action(
        rider, parse_text<proto::Action>(fmt::format("target: {} mount {{}}", to_number(vehicle))));
    wait_until([&] { return results.size() > index; }, 21s);
    return results.at(index);
  }
  void move_walker(Vector3 velocity_mm_per_s, Duration duration) {
    get_driver().set_velocity(walker_, velocity_mm_per_s);
    cluster.run_for(duration);
  }

  // Both start so far from the border that their node has no door of shard 1.
  ObjectId guard_ = add_character(0, make_pose(100, 500));
  ObjectId walker_ = add_character(0, make_pose(101, 500));
  ObjectId door_ = add_root(1, proto::KIND_DOOR, make_pose(1005, 500));
};

TEST_F(BorderDoorTest, OnlyAStepAtTheBorderWaitsForAStoppedShard) {
  start_city();
  stop_shard(1);
  teleport_object(walker_, 990, 500);

  move_walker({5'000, 0, 0}, 5s);
  EXPECT_NEAR(get_x_m(walker_), 998.9, 0.2);
  move_walker({-5'000, 0, 0}, 1s);
  EXPECT_LT(get_x_m(walker_), 995);
  move_walker({5'000, 0, 0}, 15s);
  ASSERT_EQ(find_shard(walker_), 0U);
  EXPECT_NEAR(get_x_m(walker_), 998.9, 0.2);

  restart_shard(1);
  cluster.run_for(10s);
  EXPECT_NEAR(get_x_m(walker_), 1004.5, 0.01);
}

TEST_F(BorderDoorTest, OnlyALineOfSightIntoAStoppedDistrictIsUnavailable) {
  const ObjectId near_car = add_root(0, proto::KIND_PLAYER_VEHICLE, make_pose(998, 500));
  const ObjectId far_car = add_root(0, proto::KIND_PLAYER_VEHICLE, make_pose(1007, 500));
  start_city();
  stop_shard(1);
  teleport_object(guard_, 996, 500);
  teleport_object(walker_, 1003, 500);
  EXPECT_EQ(mount_vehicle(guard_, near_car), proto::RESULT_OK);

  EXPECT_EQ(mount_vehicle(walker_, far_car), proto::RESULT_UNAVAILABLE);

  restart_shard(1);
  EXPECT_EQ(mount_vehicle(walker_, far_car), proto::RESULT_OBSTRUCTED);
}

// A door blocks only a line that enters it, which a line straight away from the border can't do.
TEST_F(BorderDoorTest, ATradeBesideAStoppedDistrictWaitsUnlessNoDoorThereCanBlockIt) {
  add_root(1, proto::KIND_DOOR, make_pose(1000.05, 500));  // It contains the offerer.
  add_root(1, proto::KIND_DOOR, make_pose(1000.05, 501.5));
  start_city();
  const std::vector<std::uint32_t>& results = get_driver().get_results(walker_);
  // Returns nothing while the offer waits.
  const auto offer_trade = [&]() -> std::optional<std::uint32_t> {
    const std::size_t index = results.size();
    get_driver().queue_action(
        walker_, parse_text<proto::Action>(fmt::format(
                     "target: {} offer_trade {{ offered_cash: 1 }}", to_number(guard_))));
    cluster.run_for(2s);
    return index < results.size() ? std::optional(results[index]) : std::nullopt;
  };
  teleport_object(walker_, 999.6, 500);
  teleport_object(guard_, 997, 500);
  ASSERT_EQ(offer_trade(), proto::RESULT_OK);
  stop_shard(1);
  cluster.run_for(600ms);

  EXPECT_EQ(offer_trade(), proto::RESULT_OK);
  teleport_object(guard_, 999.6, 503);
  EXPECT_EQ(offer_trade(), std::nullopt);

  restart_shard(1);
  wait_until([&] { return get_driver().is_idle(); });
  EXPECT_EQ(results.back(), proto::RESULT_OBSTRUCTED);
}

TEST_F(BorderDoorTest, AnActionThatWaitsForDoorsDoesNotKeepItsTarget) {
  const ObjectId borrower = add_character(2, make_pose(100, 1500));
  start_city();
  stop_shard(1);
  teleport_object(guard_, 997, 997);
  teleport_object(walker_, 1001, 996);
  get_driver().queue_action(walker_, parse_text<proto::Action>(fmt::format(
                                         "target: {} grapple {{}}", to_number(guard_))));
  cluster.run_for(200ms);

  queue_script("rename", {guard_}, borrower);
  cluster.run_for(2s);

  EXPECT_THAT(get_driver().get_results(borrower), testing::ElementsAre(proto::RESULT_OK));
  EXPECT_THAT(get_driver().get_results(walker_), testing::IsEmpty());
  restart_shard(1);
  wait_until([&] { return get_driver().is_idle(); });
  EXPECT_THAT(get_driver().get_results(walker_), testing::ElementsAre(proto::RESULT_OK));
}

TEST_F(BorderDoorTest, AnActionDoesNotMoveADoorToAPreferredAnchor) {
  const ObjectId shop = add_root(0, proto::KIND_SHOP, make_pose(999, 501));
  start_city();
  teleport_object(guard_, 999, 500);
  EXPECT_EQ(
      run_action(guard_, door_, fmt::format("attach_object {{ parent: {} }}", to_number(shop))),
      proto::RESULT_WRONG_KIND);
}

TEST_F(BorderDoorTest, ADoorBlocksWhileItIsLentToAStoppedShard) {
  const ObjectId prisoner = add_character(1, make_pose(1008, 500));
  const ObjectId car = add_root(1, proto::KIND_PLAYER_VEHICLE, make_pose(1002, 500));
  start_city();
  queue_script("rename", {door_});
  bool is_stopped = false;
  observe_record = [&](const Authority& authority, const auto&, const auto&) {
    if (authority.get_metadata().definition->shard() != 1) return;
    const Object* door = authority.get_store().find(door_);
    if ((door == nullptr || door->is_lent()) && !std::exchange(is_stopped, true)) stop_shard(0);
  };
  wait_until([&] { return is_stopped; });
  cluster.run_for(15s);

  EXPECT_EQ(mount_vehicle(prisoner, car), proto::RESULT_OBSTRUCTED);
}

TEST_F(BorderDoorTest, AGroupBelongsToTheDistrictOfItsDoor) {
  const ObjectId prop = add_root(0, proto::KIND_PROP, make_pose(950, 500));  // The anchor.
  start_city();
  run_script("join", {prop, door_});
  ASSERT_EQ(find_shard(prop), 1U);
  EXPECT_THAT(find_object(prop)->data->links(), testing::ElementsAre(to_number(door_)));
}

TEST_F(BorderDoorTest, TheBatchThatCreatesADoorAcrossTheBorderSealsIt) {
  start_city();
  run_script("build", {});
  teleport_object(walker_, 998, 400);
  move_walker({5'000, 0, 0}, 3s);
  EXPECT_NEAR(get_x_m(walker_), 1001.5, 0.01);
}

TEST_F(BorderDoorTest, ANodeThatIsCutOffDoesNotTrustAnOpenDoor) {
  const ObjectId resident = add_character(1, make_pose(1008, 500));
  start_city();
  ASSERT_EQ(run_action(resident, door_, "toggle_door {}"), proto::RESULT_OK);
  teleport_object(walker_, 994, 500);
  cluster.run_for(1s);
  for (const Replica& replica : replicas) {
    if (replica.shard == 1) cluster.get_network().block_dials(*nodes[0], *replica.host);
  }
  ASSERT_EQ(run_action(resident, door_, "toggle_door {}"), proto::RESULT_OK);

  move_walker({5'000, 0, 0}, 3s);
  EXPECT_LT(get_x_m(walker_), 1000);
  cluster.get_network().heal();
  cluster.run_for(5s);
  EXPECT_NEAR(get_x_m(walker_), 1004.5, 0.01);
}

TEST_F(BorderDoorTest, ADoorBlocksBeforeItsImport) {
  start_city();
  teleport_object(walker_, 998, 400);
  block_shard_dials(0, 1);
  run_script("build", {});
  move_walker({5'000, 0, 0}, 2s);
  ASSERT_FALSE(are_outboxes_empty());
  EXPECT_NEAR(get_x_m(walker_), 1001.5, 0.01);
}

TEST_F(BorderDoorTest, ADoorThatIsTeleportedAcrossTheBorderBlocksOnlyAtItsDestination) {
  const ObjectId prisoner = add_character(1, make_pose(1008, 500));
  const ObjectId car = add_root(1, proto::KIND_PLAYER_VEHICLE, make_pose(1002, 500));
  start_city();
  ASSERT_EQ(mount_vehicle(prisoner, car), proto::RESULT_OBSTRUCTED);
  teleport_object(door_, 998, 400);
  cluster.run_for(400ms);
  EXPECT_EQ(mount_vehicle(prisoner, car), proto::RESULT_OK);

  teleport_object(walker_, 995, 400);
  move_walker({5'000, 0, 0}, 2s);
  EXPECT_NEAR(get_x_m(walker_), 997.5, 0.01);
}

// Release 0.2.0 could store a door in a neighbouring shard.
TEST_F(BorderDoorTest, AStoredDoorOfAnotherDistrictMovesThere) {
  observe_record = nullptr;
  const ObjectId visitor = add_root(0, proto::KIND_DOOR, make_pose(1001, 400));
  start_city();
  wait_until([&] { return find_shard(visitor) == 1U; }, 1s);
}

}  // namespace
}  // namespace nimbara
