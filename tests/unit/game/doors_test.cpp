#include "game/actions/doors.h"

#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::game {
namespace {

using DoorsTest = RoleplayFixture;

TEST_F(DoorsTest, OnlyAMatchingKeyTurnsALock) {
  EXPECT_EQ(run_as(alice, door, "lock {}"), proto::RESULT_NO_KEY);
  merge_public_state(door, "lock_name: 'home' is_open: true");
  merge_public_state(alice_item, "lock_name: 'home'");
  merge_public_state(bob_item, "lock_name: 'office'");
  EXPECT_EQ(run_as(bob, door, "lock {}"), proto::RESULT_NO_KEY);
  EXPECT_EQ(run_as(alice, door, "lock {}"), proto::RESULT_OK);
  EXPECT_FALSE(get_state(door).is_open());
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_LOCKED);
  EXPECT_EQ(run_as(bob, door, "unlock {}"), proto::RESULT_NO_KEY);

  run_rule(bob,
           [](Transaction& transaction) { transaction.move_item(alice_item, alice, bob_item); });
  EXPECT_EQ(run_as(bob, door, "unlock {}"), proto::RESULT_OK) << "a key in a bag counts";
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_OK);
}

TEST_F(DoorsTest, LockedStashAndVehicleRefuseAccessButLetRidersOut) {
  ASSERT_EQ(run_as(bob, car, "mount {}"), proto::RESULT_OK);
  for (const ObjectId id : {chest, car}) merge_public_state(id, "is_locked: true");
  EXPECT_EQ(run_with_units(alice, chest, "take", chest_item, 1), proto::RESULT_LOCKED);
  EXPECT_EQ(run_with_units(alice, chest, "take", absent_id, 1), proto::RESULT_LOCKED)
      << "the result must not reveal the contents";
  EXPECT_EQ(run_with_units(alice, car, "store", alice_item, 1), proto::RESULT_LOCKED);
  EXPECT_EQ(run_as(alice, car, "mount {}"), proto::RESULT_LOCKED);
  EXPECT_EQ(run_as(bob, {}, "dismount {}"), proto::RESULT_OK);
}

TEST_F(DoorsTest, PortalMovesTheWholeGroupOfItsDriver) {
  EXPECT_EQ(run_as(alice, door, "enter {}"), proto::RESULT_WRONG_KIND);
  merge_public_state(door, "destination { instance: 7 position { x: 40960 y: 40960 } }");
  for (const ObjectId rider : {alice, bob}) {
    ASSERT_EQ(run_as(rider, car, "mount {}"), proto::RESULT_OK);
  }
  EXPECT_EQ(run_as(bob, door, "enter {}"), proto::RESULT_ALREADY_COUPLED);
  merge_public_state(door, "is_locked: true");
  EXPECT_EQ(run_as(alice, door, "enter {}"), proto::RESULT_LOCKED);
  merge_public_state(door, "is_locked: false");
  EXPECT_EQ(run_as(alice, door, "enter {}"), proto::RESULT_OK);
  for (const ObjectId id : {alice, bob, car}) {
    EXPECT_EQ(store_.get(id).pose, (Pose{InstanceId{7}, make_pose(10, 10).position}));
  }
}

TEST_F(DoorsTest, PortalWithADestinationBelowTheFloorLeadsOntoIt) {
  definition_.add_levels()->set_floor_height(to_quanta(-2));
  merge_public_state(door, "destination { position { x: 40960 y: 40960 z: -12288 } }");
  EXPECT_EQ(run_as(alice, door, "enter {}"), proto::RESULT_OK);
  EXPECT_EQ(store_.get(alice).pose.position.z, to_quanta(-2));
}

}  // namespace
}  // namespace nimbara::game
