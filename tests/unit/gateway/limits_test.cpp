// Inventories that exceed a frame, and views that exceed a gateway's topics.
#include "protocol/codec/conversions.h"
#include "sdk/c/update_collector.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {
namespace {

class GatewayLimitsTest : public GatewayFixture {
 protected:
  static constexpr std::size_t large_item_count = 220;

  // Returns the ids of 1.8 MB of items.
  std::vector<ObjectId> add_large_items(ObjectId holder) {
    std::vector<ObjectId> ids(large_item_count);
    for (ObjectId& id : ids) id = get_log().add_item(holder, std::string(8'000, 'x'));
    return ids;
  }

  void define_world(double side_m, double view_radius_m) {
    proto::WorldDefinition& definition = get_log().definition;
    *definition.mutable_bounds() = to_proto(Rectangle{0, 0, to_quanta(side_m), to_quanta(side_m)});
    definition.mutable_view()->set_mid_radius_m(view_radius_m);
  }
};

TEST_F(GatewayLimitsTest, LargeInventoryFollowsTheLoginAndItsChangesComeFirst) {
  add_gateway();
  const ObjectId character = get_log().add_account("ada", make_pose(0, 0));
  const std::vector<ObjectId> items = add_large_items(character);
  const Player& player = start_player({.token = make_token("ada")});
  wait_for_login(player);
  const PrivateState& state = player.get_client().get_private_state();
  EXPECT_LT(state.inventory.size(), large_item_count / 2);

  get_log().delete_object(items.back());
  const ObjectId gift = get_log().add_item(character, "gift");
  cluster_.run_for(1500ms);
  EXPECT_FALSE(state.is_inventory_complete);
  EXPECT_EQ(state.inventory.back().id, gift);

  ASSERT_TRUE(cluster_.run_until([&] { return state.is_inventory_complete; }, 20s));
  EXPECT_EQ(state.inventory.size(), large_item_count);
  EXPECT_EQ(std::ranges::count(state.inventory, items.back(), &HeldItem::id), 0);
}

TEST_F(GatewayLimitsTest, LargeInspectionArrivesInParts) {
  add_gateway();
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(1, 0));
  add_large_items(stash);
  const Player& player = log_in("ada");
  player.post_command([=](Client& client) { client.inspect(stash); });
  cluster_.run_for(200ms);
  const Inspection& inspection = player.get_client().get_inspection();
  EXPECT_FALSE(inspection.is_complete);
  ASSERT_TRUE(cluster_.run_until([&] { return inspection.is_complete; }, 20s));
  EXPECT_EQ(inspection.contents.size(), large_item_count);
}

TEST_F(GatewayLimitsTest, EventsOfTheCInterfaceFlagIncompleteContents) {
  add_gateway();
  const ObjectId stash = get_log().add_object(proto::KIND_CONTAINER, make_pose(1, 0));
  add_large_items(stash);
  add_large_items(get_log().add_account("ada", make_pose(0, 0)));
  const Player& player = start_player({.token = make_token("ada")});
  wait_for_login(player);
  player.post_command([=](Client& client) { client.inspect(stash); });
  const Client& client = player.get_client();
  const Inspection& inspection = client.get_inspection();
  sdk::UpdateCollector collector;
  collector.set_client(client);

  for (const bool is_complete : {false, true}) {
    const auto has_expected_flags = [&] {
      return inspection.is_accessible && inspection.is_complete == is_complete &&
             client.get_private_state().is_inventory_complete == is_complete;
    };
    ASSERT_TRUE(cluster_.run_until(has_expected_flags, 60s));
    collector.begin_update();
    collector.handle_private_state(client.get_private_state());
    collector.handle_inspection(inspection);
    const nimbara_update& update = collector.finish_update();
    ASSERT_EQ(update.event_count, 2U);
    const std::string suffix = is_complete ? "\":true}" : "\":false}";
    EXPECT_TRUE(
        std::string_view(update.events[0].text).ends_with("\"is_inventory_complete" + suffix));
    EXPECT_TRUE(std::string_view(update.events[1].text).ends_with("\"is_complete" + suffix));
  }
}

TEST_F(GatewayLimitsTest, ViewThatIsWiderThanTheWorldOmitsTheCellsOutside) {
  define_world(/*side_m=*/2'000, /*view_radius_m=*/5'000);
  add_gateway();
  const ObjectId corner = get_log().add_object(proto::KIND_CONTAINER, make_pose(2'000, 2'000));
  EXPECT_NE(log_in("ada", make_pose(50, 50)).get_client().find_object(corner), nullptr);
  EXPECT_LT(get_log().count_cell_topics(), 700U);
}

TEST_F(GatewayLimitsTest, RefusesOnlyTheViewThatExceedsTheTopicLimit) {
  constexpr std::size_t topic_limit = 400;  // One view has about 260.
  define_world(/*side_m=*/20'000, /*view_radius_m=*/1'000);
  add_gateway({.max_topic_count = topic_limit});
  const Player& first = log_in("first", make_pose(5'000, 5'000));
  get_log().add_account("distant", make_pose(15'000, 15'000));
  const Player& distant = start_player({.token = make_token("distant")});
  const Player& neighbour = log_in("neighbour", make_pose(5'000, 5'000));
  EXPECT_FALSE(cluster_.run_until([&] { return get_log().count_cell_topics() > topic_limit; }, 1s));
  EXPECT_EQ(distant.count_events(ConnectionEvent::Type::logged_in), 0U);

  for (const Player* player : {&first, &neighbour}) {
    EXPECT_EQ(player->get_end_reason(), SessionEndReason::none);
    player->post_command([](Client& client) { client.request_shutdown(); });
  }
  wait_for_login(distant);
}

}  // namespace
}  // namespace nimbara
