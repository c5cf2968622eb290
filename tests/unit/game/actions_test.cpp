#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

using ActionsTest = RulesFixture;

TEST_F(ActionsTest, RefusesBytesThatAreNotAnAction) {
  EXPECT_EQ(run_parsed(alice, parse_action(alice, "\xff\xff", false)), proto::RESULT_MALFORMED);
  EXPECT_EQ(run_parsed(alice, parse_action(alice, "", false)), proto::RESULT_MALFORMED);
  const std::string oversized(max_action_byte_count + 1, 'x');
  EXPECT_EQ(run_parsed(alice, parse_action(alice, oversized, false)), proto::RESULT_LIMIT_EXCEEDED);
}

TEST_F(ActionsTest, PrivilegedActionsNeedThePrivilege) {
  for (const char* text : {"teleport {}", "set_route {}", "create_object {}", "delete_object {}",
                           "set_script_cost {}", "attach_object {}", "detach_object {}"}) {
    const std::string bytes = make_action(car, text).SerializeAsString();
    EXPECT_EQ(run_parsed(alice, parse_action(alice, bytes, /*is_privileged=*/false)),
              proto::RESULT_NOT_PERMITTED)
        << text;
  }
}

TEST_F(ActionsTest, TargetMustBeAnotherVisibleRoot) {
  store_.get(carol).layers = 0;
  for (const ObjectId target : {ObjectId{}, absent_id, bob_item, carol}) {
    EXPECT_EQ(run_as(alice, make_item_action(target, "give", alice_item)),
              proto::RESULT_UNKNOWN_TARGET);
  }
  EXPECT_EQ(run_as(alice, make_item_action(alice, "give", alice_item)), proto::RESULT_MALFORMED);
  EXPECT_EQ(run_as(alice, carol, "remote_pay { amount: 1 }"), proto::RESULT_OK);
  EXPECT_EQ(run_as(alice, shop, "remote_pay { amount: 1 }"), proto::RESULT_WRONG_KIND);
}

TEST_F(ActionsTest, RangeIsThreeDimensionalAndWithinOneInstance) {
  Pose& pose = store_.get(door).pose;
  pose = make_pose(106, 100, 8);
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_OK);
  ++pose.position.z;
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_OUT_OF_RANGE);
  pose = make_pose(100, 100);
  pose.instance = InstanceId{1};
  EXPECT_EQ(run_as(alice, door, "toggle_door {}"), proto::RESULT_OUT_OF_RANGE);
  EXPECT_TRUE(get_public_state(*store_.get(door).data).is_open());
}

TEST_F(ActionsTest, CreateObjectReturnsANewId) {
  ASSERT_EQ(run_as(alice, shop, "create_object { kind: KIND_ITEM public_state { price: 7 } }"),
            proto::RESULT_OK);
  const ObjectId item = created_id_;
  ASSERT_EQ(run_as(alice, {}, "create_object { kind: KIND_PLAYER_VEHICLE pose {} }"),
            proto::RESULT_OK);
  EXPECT_NE(created_id_, item);
  EXPECT_EQ(get_holder(item), shop);
  EXPECT_EQ(get_public_state(*store_.get(item).data).price(), 7);
  EXPECT_EQ(get_public_state(*store_.get(created_id_).data).seat_count(), default_seat_count);
}

TEST_F(ActionsTest, PrivilegedArgumentsAreValidated) {
  const std::vector<std::tuple<ObjectId, const char*, proto::ResultCode>> cases{
      {{}, "create_object { kind: KIND_PLAYER_CHARACTER pose {} }", proto::RESULT_WRONG_KIND},
      {{}, "create_object { kind: KIND_DOOR }", proto::RESULT_MALFORMED},
      {{}, "create_object { kind: KIND_SHOP pose {} balance: -1 }", proto::RESULT_MALFORMED},
      {{}, "create_object { kind: KIND_ITEM public_state { parent: 1 } }", proto::RESULT_MALFORMED},
      {{}, "teleport { position { x: -1 } }", proto::RESULT_OUT_OF_RANGE},
      {{}, "set_script_cost { cost_us: 1000001 }", proto::RESULT_LIMIT_EXCEEDED},
      {bob, "delete_object {}", proto::RESULT_WRONG_KIND},
      {door, "attach_object { parent: 4 }", proto::RESULT_WRONG_KIND},
      {car, "attach_object { parent: 4 }", proto::RESULT_MALFORMED},
      {car, "set_route {}", proto::RESULT_WRONG_KIND},
      {pedestrian, "set_route { speed_mm_per_s: 8001 }", proto::RESULT_LIMIT_EXCEEDED},
      {pedestrian, "set_route { waypoints { y: -1 } }", proto::RESULT_OUT_OF_RANGE},
  };
  for (const auto& [target, text, expected_code] : cases) {
    EXPECT_EQ(run_as(alice, target, text), expected_code) << text;
  }
}

}  // namespace
}  // namespace nimbara::game
