// An item moves between a character and the container that it inspects, after one of the two has
// crossed a border. The feed of the former shard reports that crossing late.
#include "tests/unit/gateway/district_fixture.h"

namespace nimbara {
namespace {

// The parameter tells whether the character crosses and takes the item, or the container crosses
// and gets it.
class BorderInspectionTest : public DistrictFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Directions, BorderInspectionTest, testing::Bool());

TEST_P(BorderInspectionTest, CompleteListsTogetherHaveTheItem) {
  const bool is_taking = GetParam();
  const SimulatedHost& gateway = add_gateway();
  const ObjectId chest = get_log().add_object(proto::KIND_CONTAINER, make_pose(1, 0));
  const ObjectId character = get_log().add_account("a", make_pose(-1, 0));
  const ObjectId source = is_taking ? chest : character;
  const ObjectId destination = is_taking ? character : chest;
  const ObjectId item = get_log().add_item(source, "gem");
  place_object(source, 1);
  Player& player = start_player({.token = make_token("a")});
  wait_for_login(player);
  const Client& client = player.get_client();
  player.post_command([=](Client& inspector) { inspector.inspect(chest); });
  cluster_.run_for(1s);
  ASSERT_TRUE(client.get_inspection().is_accessible && client.get_inspection().is_complete);
  player.on_frame = [&] {
    if (!client.get_inspection().is_complete || !client.get_private_state().is_inventory_complete)
      return;
    EXPECT_EQ(client.get_inspection().contents.size() + client.get_private_state().inventory.size(),
              1U);
  };

  cluster_.get_network().block(log_host_, gateway);
  // The gateway reads the import and the exchange before it subscribes to the holder in shard 1.
  cluster_.get_network().block(gateway, *shard_hosts_[1]);
  place_object(destination, 1);
  get_shard(1).edit_object(item, [=](Object& object, auto&) { object.holder = destination; });
  cluster_.run_for(250ms);
  cluster_.get_network().heal();
  cluster_.run_for(1s);
  EXPECT_TRUE(client.get_inspection().is_complete);
  EXPECT_EQ(client.get_private_state().inventory.size(), is_taking ? 1U : 0U);
  EXPECT_EQ(client.get_inspection().contents.size(), is_taking ? 0U : 1U);
}

}  // namespace
}  // namespace nimbara
