#include "game/actions/coupling.h"

#include <gmock/gmock.h>

#include "game/actions/login.h"
#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

using testing::ElementsAre;

class CouplingTest : public RulesFixture {
 protected:
  [[nodiscard]] ObjectId get_driver(ObjectId member) const {
    return find_steering(store_, store_.get(member)).driver;
  }
};

TEST_F(CouplingTest, RidersFillTheSeatsAndSteerInBoardingOrder) {
  EXPECT_EQ(run_as(bob, car, "mount {}"), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, car, "mount {}"), proto::RESULT_OK);
  EXPECT_EQ(run_as(carol, car, "mount {}"), proto::RESULT_NO_FREE_SEAT);
  EXPECT_EQ(run_as(alice, truck, "mount {}"), proto::RESULT_ALREADY_COUPLED);
  EXPECT_EQ(store_.get(alice).pose, store_.get(car).pose);
  EXPECT_EQ(get_driver(alice), bob);

  EXPECT_EQ(run_as(bob, {}, "dismount {}"), proto::RESULT_OK);
  EXPECT_EQ(get_driver(car), alice);
  EXPECT_EQ(run_as(alice, {}, "dismount {}"), proto::RESULT_OK);
  EXPECT_EQ(get_driver(car), ObjectId{});
  EXPECT_EQ(run_as(alice, {}, "dismount {}"), proto::RESULT_NOT_COUPLED);
}

TEST_F(CouplingTest, FirstRiderOfTheRootVehicleSteersANestedGroup) {
  ASSERT_EQ(run_as(alice, car, "mount {}"), proto::RESULT_OK);
  ASSERT_EQ(run_as(carol, make_attach_action(car, truck)), proto::RESULT_OK);
  EXPECT_EQ(get_driver(alice), ObjectId{});
  ASSERT_EQ(run_as(bob, truck, "mount {}"), proto::RESULT_OK);
  EXPECT_EQ(get_driver(alice), bob);

  ASSERT_EQ(run_as(carol, car, "detach_object {}"), proto::RESULT_OK);
  EXPECT_EQ(get_driver(alice), alice);
}

TEST_F(CouplingTest, EveryMemberOfAGrappleCycleHasTheSameDriver) {
  ASSERT_EQ(run_as(bob, carol, "grapple {}"), proto::RESULT_OK);
  EXPECT_EQ(run_as(carol, bob, "grapple {}"), proto::RESULT_ALREADY_COUPLED);
  ASSERT_EQ(run_as(carol, alice, "grapple {}"), proto::RESULT_OK);
  EXPECT_EQ(get_driver(alice), bob);
  ASSERT_EQ(run_as(alice, bob, "grapple {}"), proto::RESULT_OK);
  for (const ObjectId member : {alice, bob, carol}) EXPECT_EQ(get_driver(member), alice);

  for (const ObjectId member : {alice, bob, carol}) {
    EXPECT_EQ(run_as(member, {}, "release {}"), proto::RESULT_OK);
  }
  EXPECT_THAT(get_group(alice), ElementsAre(alice));
}

TEST_F(CouplingTest, GrappledCharacterCanReleaseButNotDismount) {
  ASSERT_EQ(run_as(alice, bob, "grapple {}"), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, carol, "grapple {}"), proto::RESULT_ALREADY_COUPLED);
  EXPECT_EQ(run_as(bob, {}, "dismount {}"), proto::RESULT_NOT_COUPLED);
  EXPECT_EQ(run_as(bob, {}, "release {}"), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, {}, "release {}"), proto::RESULT_NOT_COUPLED);
}

TEST_F(CouplingTest, LogoutReleasesCouplingsInBothDirections) {
  ASSERT_EQ(run_as(alice, bob, "grapple {}"), proto::RESULT_OK);
  ASSERT_EQ(run_as(bob, carol, "grapple {}"), proto::RESULT_OK);
  Transaction transaction = begin_transaction(bob);
  log_out(transaction);
  for (const ObjectId id : {alice, bob, carol}) EXPECT_THAT(get_group(id), ElementsAre(id));
  EXPECT_EQ(store_.get(bob).layers, 0);
}

TEST_F(CouplingTest, DeletingAVehicleFreesItsRidersAndDeletesItsContents) {
  ASSERT_EQ(run_as(alice, make_item_action(car, "store", alice_item)), proto::RESULT_OK);
  ASSERT_EQ(run_as(alice, car, "mount {}"), proto::RESULT_OK);
  ASSERT_EQ(run_as(carol, make_attach_action(car, truck)), proto::RESULT_OK);
  ASSERT_EQ(run_as(carol, car, "delete_object {}"), proto::RESULT_OK);
  EXPECT_EQ(store_.find(car), nullptr);
  EXPECT_EQ(store_.find(alice_item), nullptr);
  EXPECT_THAT(get_group(truck), ElementsAre(truck));
  EXPECT_EQ(run_as(alice, truck, "mount {}"), proto::RESULT_OK);
}

TEST_F(CouplingTest, TeleportMovesTheWholeGroupOrNothing) {
  ASSERT_EQ(run_as(carol, make_attach_action(truck, car)), proto::RESULT_OK);
  EXPECT_EQ(run_as(carol, make_teleport_action(car, make_pose(998, 5))),
            proto::RESULT_OUT_OF_RANGE);
  EXPECT_EQ(store_.get(car).pose, make_pose(103, 100));
  EXPECT_EQ(run_as(carol, make_teleport_action(car, make_pose(900, 5))), proto::RESULT_OK);
  EXPECT_EQ(store_.get(truck).pose, make_pose(903, 5));
}

}  // namespace
}  // namespace nimbara::game
