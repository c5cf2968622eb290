// A gateway switch of a character that is lent to a stopped shard.
#include "operations/launcher/world_division.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

class LentCharacterTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  using Player = SimulatedCity::Player;

  static constexpr std::size_t shard_count = 4;
  static constexpr ShardId lender_shard{0};
  static constexpr ShardId borrower_shard{3};

  proto::CreateWorld make_world() {
    proto::CreateWorld world = builder_.get_world();
    define_districts(*world.mutable_definition(), shard_count);
    assign_first_shards(world);
    return world;
  }

  [[nodiscard]] const Object& get_saved_character() {
    return city_.get_leader_state(lender_shard).get_store().get(character_);
  }

  [[nodiscard]] std::vector<SimulatedHost*> list_borrower_hosts() const {
    std::vector<SimulatedHost*> hosts;
    for (const auto& replica : city_.replicas) {
      if (replica.shard == borrower_shard) hosts.push_back(replica.host);
    }
    return hosts;
  }

  // Lends the character, pauses the borrower's shard, and restarts the gateways.
  void start_outage(const Player& player, const std::function<void()>& prepare_loan = {}) {
    const Player& borrower = city_.add_player(borrower_);
    ASSERT_TRUE(city_.cluster.run_until(
        [&] { return player.get_process().is_active() && borrower.get_process().is_active(); },
        10s));
    city_.cluster.run_for(3s);
    if (prepare_loan) prepare_loan();
    borrower.host->post([&] {
      borrower.get_process().send_action(make_teleport_action(character_, make_pose(22, 22)));
    });
    ASSERT_TRUE(city_.cluster.run_until([&] { return get_saved_character().is_lent(); }, 5s));
    for (SimulatedHost* host : list_borrower_hosts()) host->pause();

    for (SimulatedHost* gateway : city_.gateways) {
      gateway->kill();
      gateway->restart();
    }
  }

  WorldBuilder builder_{1'024};
  const ObjectId character_ = builder_.add_character(make_pose(20, 20), 0);
  const ObjectId item_ = builder_.add_item(character_, 0);
  const ObjectId borrower_ = builder_.add_character(make_pose(1'000, 1'000), 0);
  SimulatedCity city_{
      GetParam(), make_world(), {.node_count = shard_count, .are_nodes_pinned = true}};
};

TEST_P(LentCharacterTest, KeepsMovementAndInventoryAcrossAGatewaySwitch) {
  const Player& player = city_.add_player(character_);
  ASSERT_NO_FATAL_FAILURE(start_outage(player));

  const Client& client = player.get_process().get_client();
  player.host->post([&] {
    player.get_process().send_move({1'000, 0, 0});
    player.get_process().send_action(make_teleport_action({}, make_pose(30, 30)));
  });
  city_.cluster.run_for(4s);
  const PrivateState& state = client.get_private_state();
  const auto has_only_item = testing::ElementsAre(testing::Field(&HeldItem::id, item_));
  ASSERT_TRUE(get_saved_character().is_lent());
  EXPECT_GT(state.pose.position.x, make_pose(22, 20).position.x);
  EXPECT_THAT(state.inventory, has_only_item);

  for (SimulatedHost* host : list_borrower_hosts()) host->resume();
  player.host->post([&] { player.get_process().send_move({}); });
  EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
  EXPECT_EQ(player.get_process().find_result(1), proto::RESULT_OK);
  EXPECT_THAT(state.inventory, has_only_item);
}

TEST_P(LentCharacterTest, ReceivesATimeoutAfterAGatewaySwitch) {
  const Player& player = city_.add_player(character_);
  ASSERT_NO_FATAL_FAILURE(start_outage(player));

  player.host->post(
      [&] { player.get_process().send_action(make_teleport_action({}, make_pose(30, 30))); });
  city_.cluster.run_for(24s);

  EXPECT_EQ(player.get_process().find_result(1), proto::RESULT_UNAVAILABLE);
  for (SimulatedHost* host : list_borrower_hosts()) host->resume();
  EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
}

TEST_P(LentCharacterTest, LoginStartsWithAnIncompleteInventory) {
  ASSERT_NO_FATAL_FAILURE(start_outage(city_.add_player(character_)));

  const Player& successor = city_.add_player(character_);

  ASSERT_TRUE(city_.cluster.run_until([&] { return successor.get_process().is_active(); }, 8s));
  successor.host->post([&] {
    successor.get_process().send_move({1'000, 0, 0});
    successor.get_process().send_action(make_teleport_action({}, make_pose(30, 30)));
  });
  city_.cluster.run_for(4s);
  const PrivateState& state = successor.get_process().get_client().get_private_state();
  EXPECT_GT(state.pose.position.x, make_pose(22, 20).position.x);
  EXPECT_FALSE(state.is_inventory_complete);

  for (SimulatedHost* host : list_borrower_hosts()) host->resume();
  successor.host->post([&] { successor.get_process().send_move({}); });
  EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
  EXPECT_EQ(successor.get_process().find_result(1), proto::RESULT_OK);
  EXPECT_TRUE(state.is_inventory_complete);
  EXPECT_THAT(state.inventory, testing::ElementsAre(testing::Field(&HeldItem::id, item_)));
}

TEST_P(LentCharacterTest, LoginReceivesTheUnreadResultsOfTheFormerSession) {
  const Player& player = city_.add_player(character_);
  SimulatedNetwork& network = city_.cluster.get_network();
  ASSERT_NO_FATAL_FAILURE(start_outage(player, [&] {
    for (const SimulatedHost* gateway : city_.gateways) network.block(*gateway, *player.host);
    player.host->post(
        [&] { player.get_process().send_action(make_teleport_action({}, make_pose(21, 21))); });
    city_.cluster.run_for(200ms);
    player.host->post([&] { player.get_process().abort_session(); });
  }));
  network.heal();
  ASSERT_EQ(get_saved_character().data->input().last_action_sequence(), 1U);
  ASSERT_FALSE(player.get_process().has_all_results());

  player.host->post([&] { player.get_process().log_in(); });
  city_.cluster.run_for(8s);

  EXPECT_FALSE(player.get_process().get_client().get_private_state().is_inventory_complete);
  EXPECT_EQ(player.get_process().find_result(1), proto::RESULT_OK);
  for (SimulatedHost* host : list_borrower_hosts()) host->resume();
  EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
}

// A logout removes the character's links, which are in the loan, and the borrower reads it as
// online.
TEST_P(LentCharacterTest, LogoutWaitsForTheBorrowersShard) {
  const Player& player = city_.add_player(character_);
  ASSERT_NO_FATAL_FAILURE(start_outage(player));
  city_.cluster.run_for(4s);

  player.host->post([&] { player.get_process().log_out(); });

  const auto is_logged_out = [&] { return get_saved_character().layers == 0; };
  EXPECT_FALSE(city_.cluster.run_until(is_logged_out, 8s));
  for (SimulatedHost* host : list_borrower_hosts()) host->resume();
  EXPECT_TRUE(city_.cluster.run_until(is_logged_out, 20s));
  player.host->post([&] { player.get_process().log_in(); });
  EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LentCharacterTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace nimbara
