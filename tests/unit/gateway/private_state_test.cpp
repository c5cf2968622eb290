#include "protocol/codec/conversions.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

class PrivateStateTest : public GatewayFixture {
 protected:
  PrivateStateTest() { add_gateway(); }

  const Inspection& inspect_holder(const Player& player, ObjectId holder) {
    player.post_command([=](Client& client) { client.inspect(holder); });
    cluster_.run_for(200ms);
    return player.get_client().get_inspection();
  }
  void move_item(ObjectId item, ObjectId holder) {
    get_log().edit_object(item,
                          [=](Object& object, proto::ObjectData&) { object.holder = holder; });
    cluster_.run_for(100ms);
  }
};

TEST_F(PrivateStateTest, SendsInventoryAndBalanceOnlyToController) {
  const Client& giver = log_in("giver").get_client();
  const Client& receiver = log_in("receiver").get_client();
  const ObjectId item = get_log().add_item(giver.get_character(), "hat");
  get_log().edit_object(giver.get_character(),
                        [](Object&, proto::ObjectData& data) { data.set_balance(42); });
  cluster_.run_for(100ms);
  EXPECT_EQ(giver.get_private_state().balance, 42);
  ASSERT_EQ(giver.get_private_state().inventory.size(), 1U);
  EXPECT_EQ(giver.get_private_state().inventory[0].public_state.name(), "hat");
  EXPECT_EQ(receiver.get_private_state().balance, 0);
  EXPECT_TRUE(receiver.get_private_state().inventory.empty());
  EXPECT_EQ(receiver.find_object(item), nullptr);

  move_item(item, receiver.get_character());
  EXPECT_TRUE(giver.get_private_state().inventory.empty());
  EXPECT_EQ(receiver.get_private_state().inventory.size(), 1U);
}

TEST_F(PrivateStateTest, FragmentsInventoryAboveMessageSizeLimit) {
  const ObjectId character = get_log().add_account("ada", make_pose(0, 0));
  for (int index = 0; index < 2'000; ++index) get_log().add_item(character, std::string(100, 'x'));
  const Player& player = start_player({.token = make_token("ada")});
  wait_for_login(player);
  EXPECT_EQ(player.get_client().get_private_state().inventory.size(), 2'000U);
}

TEST_F(PrivateStateTest, LargeInventoryDelaysNoResultByFiveSecondsOnASlowLink) {
  const ObjectId character = get_log().add_account("ada", make_pose(0, 0));
  for (int index = 0; index < 3'000; ++index)
    get_log().add_item(character, std::string(1'000, 'x'));
  const Player& player = start_player({.token = make_token("ada")});
  wait_for_login(player);
  player.host->downlink_bytes_per_second = 125'000;
  SimulatedHost& gateway = get_active_gateway(player);
  gateway.kill();
  gateway.restart();
  cluster_.run_for(500ms);
  player.post_command([](Client& client) { client.send_action({}); });
  EXPECT_TRUE(cluster_.run_until([&] { return !player.result_sequences.empty(); }, 4s));
}

TEST_F(PrivateStateTest, FollowsShopUntilItIsOutOfRange) {
  const ObjectId shop = get_log().add_object(proto::KIND_SHOP, make_pose(9, 0));
  const ObjectId sold_item = get_log().add_item(shop, "hat");
  const ObjectId remaining_item = get_log().add_item(shop, "coat");
  const Player& player = log_in("ada");
  const Inspection& inspection = inspect_holder(player, shop);
  ASSERT_EQ(inspection.contents.size(), 2U);
  EXPECT_EQ(inspection.contents[0].public_state.price(), 7);

  move_item(sold_item, player.get_client().get_character());
  ASSERT_EQ(inspection.contents.size(), 1U);
  EXPECT_EQ(inspection.contents[0].id, remaining_item);

  player.post_command([](Client& client) { client.send_move({-5'000, 0, 0}, 0); });
  cluster_.run_for(1s);
  EXPECT_FALSE(inspection.is_accessible);
  EXPECT_TRUE(inspection.contents.empty());
}

TEST_F(PrivateStateTest, SendsAnItemsControllerStateOnlyToItsHolder) {
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(1, 0));
  const ObjectId phone = get_log().add_item(stash, "phone");
  proto::ControllerState state;
  state.add_fields()->set_name("pin");
  get_log().edit_object(phone, [&](Object&, proto::ObjectData& data) {
    data.set_controller_state(state.SerializeAsString());
  });
  const Player& player = log_in("ada");
  const Inspection& inspection = inspect_holder(player, stash);
  ASSERT_EQ(inspection.contents.size(), 1U);
  EXPECT_EQ(inspection.contents[0].controller_state.fields_size(), 0);

  move_item(phone, player.get_client().get_character());
  EXPECT_EQ(player.get_client().get_private_state().inventory.at(0).controller_state.fields_size(),
            1);
}

TEST_F(PrivateStateTest, LockEndsAndRefusesAnInspection) {
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(1, 0));
  get_log().add_item(stash, "hat");
  const Player& player = log_in("ada");
  const Inspection& inspection = inspect_holder(player, stash);
  ASSERT_TRUE(inspection.is_accessible);
  get_log().edit_object(stash, [](Object&, proto::ObjectData& data) {
    proto::PublicState state;
    state.set_is_locked(true);
    data.set_public_state(state.SerializeAsString());
  });
  cluster_.run_for(100ms);
  EXPECT_FALSE(inspection.is_accessible);
  EXPECT_THAT(inspect_holder(player, stash).contents, testing::IsEmpty());
}

// Each stays in its tile, so only its steps tell its position.
TEST_F(PrivateStateTest, InspectionOfAnNpcVehicleDependsOnItsPresentPosition) {
  const Player& player = log_in("ada", make_pose(30, 30));
  const ObjectId arriving = get_log().add_object(proto::KIND_NPC_VEHICLE, make_pose(5, 31, 5));
  const ObjectId leaving = get_log().add_object(proto::KIND_NPC_VEHICLE, make_pose(31, 30, 0, 4));
  cluster_.run_for(4s);
  EXPECT_TRUE(inspect_holder(player, arriving).is_accessible);
  EXPECT_FALSE(inspect_holder(player, leaving).is_accessible);
}

TEST_F(PrivateStateTest, RefusesInspectionThroughAWall) {
  proto::Building& wall = *get_log().definition.add_buildings();
  *wall.mutable_footprint() = to_proto(Rectangle{to_quanta(12), 0, to_quanta(13), to_quanta(30)});
  wall.set_height(to_quanta(3));
  const ObjectId hidden_stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(15, 10));
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(10, 15));
  get_log().add_item(hidden_stash, "hat");
  const Player& player = log_in("ada", make_pose(10, 10));
  EXPECT_TRUE(inspect_holder(player, stash).is_accessible);
  const Inspection& inspection = inspect_holder(player, hidden_stash);
  EXPECT_NE(inspection.index, LogIndex{}) << "no answer";
  EXPECT_FALSE(inspection.is_accessible);
  EXPECT_THAT(inspection.contents, testing::IsEmpty());
}

TEST_F(PrivateStateTest, ClosedDoorRefusesAndEndsAnInspection) {
  const ObjectId door = get_log().add_object(proto::KIND_DOOR, make_pose(2, 0));
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(4, 0));
  const Player& player = log_in("ada");
  const auto set_door_state = [&](bool is_open) {
    get_log().edit_object(door, [=](Object&, proto::ObjectData& data) {
      proto::PublicState state;
      state.set_is_open(is_open);
      data.set_public_state(state.SerializeAsString());
    });
    cluster_.run_for(100ms);
  };
  EXPECT_FALSE(inspect_holder(player, stash).is_accessible);
  set_door_state(true);
  EXPECT_TRUE(inspect_holder(player, stash).is_accessible);
  set_door_state(false);
  EXPECT_FALSE(player.get_client().get_inspection().is_accessible);
  get_log().delete_object(door);
  cluster_.run_for(100ms);
  EXPECT_TRUE(inspect_holder(player, stash).is_accessible);
}

TEST_F(PrivateStateTest, RefusesInspectionOfCharacterDistantShopAndUnknownObject) {
  const ObjectId character = log_in("other").get_client().get_character();
  const ObjectId shop = get_log().add_object(proto::KIND_SHOP, make_pose(11, 0));
  get_log().add_item(character, "hat");
  get_log().add_item(shop, "coat");
  const Player& player = log_in("ada");
  for (const ObjectId holder : {character, shop, ObjectId{999}}) {
    const Inspection& inspection = inspect_holder(player, holder);
    EXPECT_NE(inspection.index, LogIndex{}) << "no answer";
    EXPECT_FALSE(inspection.is_accessible);
    EXPECT_TRUE(inspection.contents.empty());
  }
}

}  // namespace
}  // namespace nimbara
