// Faults that duplicate or lose items in other persistent worlds.
#include "core/limits.h"
#include "game/transaction/constants.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

using Player = SimulatedCity::Player;
using proto::RESULT_OK;

std::vector<ObjectId> list_inventory(const Player& player) {
  std::vector<ObjectId> ids;
  for (const HeldItem& item : player.get_process().get_client().get_private_state().inventory) {
    ids.push_back(item.id);
  }
  return ids;
}

// The character is 3 m west of a border, and the trunk with the item is 3 m east of it.
struct TrunkScene {
  explicit TrunkScene(std::uint64_t seed)
      : city(seed, builder.get_world(), {character, teleporter}) {
    city.place_object(character, -3, 1);
    city.place_object(trunk, 3, 1);
    EXPECT_NE(city.find_owner(character), city.find_owner(trunk));
  }

  // Sends the take and waits for `delay`. Even seeds stop once the take is saved, because its
  // result follows within a millisecond.
  std::uint64_t start_take(std::uint64_t seed, Duration delay) {
    const std::uint64_t sequence = city.send_action(player, make_item_action(trunk, "take", item));
    std::ignore = city.cluster.run_until(
        [&] { return seed % 2 == 0 && city.get_object(item).holder == character; }, delay);
    return sequence;
  }

  WorldBuilder builder = make_uniform_world();
  ObjectId character = builder.add_character(make_pose(10, 10), 0);
  ObjectId teleporter = builder.add_character(make_pose(10, 10), 0);
  ObjectId trunk = builder.add_root(proto::KIND_PLAYER_VEHICLE, make_pose(500, 500));
  ObjectId second_container = builder.add_root(proto::KIND_CONTAINER, make_pose(500, 500));
  ObjectId item = builder.add_item(trunk, 1);
  ScriptedCity city;
  const Player& player = city.players.front();
};

// Two seeds of three also lose unsynced writes.
void restart_every_server(ScriptedCity& city, std::uint64_t seed) {
  std::vector<SimulatedHost*> hosts = city.nodes;
  hosts.insert(hosts.end(), city.gateways.begin(), city.gateways.end());
  for (const auto& replica : city.replicas) hosts.push_back(replica.host);
  for (SimulatedHost* host : hosts) host->kill();
  if (seed % 3 != 0) {
    for (const auto& replica : city.replicas) replica.disk->lose_power(seed);
  }
  for (SimulatedHost* host : hosts) host->restart();
}

TEST(ItemFailuresTest, ItemFromATrunkHasOneCopyAfterEveryProcessIsKilled) {
  std::set<std::pair<bool, bool>> outcomes;  // Whether it was saved, and whether it was reported.
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    TrunkScene scene(seed);
    ScriptedCity& city = scene.city;
    const std::uint64_t sequence = scene.start_take(seed, delay);
    const bool was_reported = scene.player.get_process().has_all_results();
    restart_every_server(city, seed);
    for (const Player& player : city.players) {
      city.run_command(player, &SimulatedPlayer::abort_session);
    }

    const ObjectId recovered_holder = city.get_object(scene.item).holder;
    if (was_reported) {
      EXPECT_EQ(recovered_holder, scene.character);
    }
    outcomes.emplace(recovered_holder == scene.character, was_reported);
    for (const Player& player : city.players) city.run_command(player, &SimulatedPlayer::log_in);
    EXPECT_EQ(city.wait_for_result(scene.player, sequence), RESULT_OK);
    city.expect_no_violations();
    EXPECT_EQ(city.count_item_moves(scene.item), 1);
    EXPECT_THAT(list_inventory(scene.player), testing::ElementsAre(scene.item));
  });
  EXPECT_THAT(outcomes, testing::ElementsAre(std::pair{false, false}, std::pair{true, false},
                                             std::pair{true, true}));
}

TEST(ItemFailuresTest, TakesFromAStashThroughoutADrainAreNeverUndone) {
  constexpr std::size_t item_count = 60;
  constexpr std::size_t taker_count = 4;
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId stash = builder.add_root(proto::KIND_CONTAINER, make_pose(500, 500));
    std::vector<ObjectId> items(item_count);
    std::vector<ObjectId> characters(taker_count + 1);
    for (ObjectId& item : items) item = builder.add_item(stash, 1);
    for (ObjectId& character : characters) character = builder.add_character(make_pose(10, 10), 0);
    ScriptedCity city(seed, builder.get_world(), characters);
    city.place_object(stash, 3, 1);
    for (std::size_t index = 0; index < taker_count; ++index) {
      city.place_object(characters[index], index % 2 == 0 ? -3 : 4, 1);
    }
    SimulatedHost& drained_node = *city.find_owner(stash);
    Scheduler& scheduler = city.cluster.get_scheduler();
    scheduler.schedule(scheduler.get_time() + delay, [&] { drained_node.request_shutdown(); });

    // Every player races for every item, with the action sequences 1 to item_count.
    for (const ObjectId item : items) {
      for (std::size_t index = 0; index < taker_count; ++index) {
        city.send_action(city.players[index], make_item_action(stash, "take", item));
      }
      city.cluster.run_for(20ms);
    }
    EXPECT_FALSE(drained_node.is_running()) << "the takes ended before the drain";
    EXPECT_EQ(drained_node.get_failure(), "");
    city.expect_no_violations();
    for (std::size_t item_index = 0; item_index < item_count; ++item_index) {
      std::vector<ObjectId> winners;
      for (const Player& player : std::vector(city.players.begin(), city.players.end() - 1)) {
        if (player.get_process().find_result(item_index + 1) != RESULT_OK) continue;
        winners.push_back(player.character);
        EXPECT_THAT(list_inventory(player), testing::Contains(items[item_index]));
      }
      EXPECT_THAT(winners, testing::ElementsAre(city.get_object(items[item_index]).holder));
    }
  });
}

TEST(ItemFailuresTest, TakeResentAfterADisconnectAppliesOnceAndIsReported) {
  std::set<std::size_t> move_counts_before_resend;
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    TrunkScene scene(seed);
    ScriptedCity& city = scene.city;
    const std::uint64_t sequence = scene.start_take(seed, delay);
    city.run_command(scene.player, &SimulatedPlayer::abort_session);
    if (!scene.player.get_process().has_all_results()) {
      move_counts_before_resend.insert(city.count_item_moves(scene.item));
    }
    city.run_command(scene.player, &SimulatedPlayer::log_in);

    EXPECT_EQ(city.wait_for_result(scene.player, sequence), RESULT_OK);
    city.expect_no_violations();
    EXPECT_EQ(city.count_item_moves(scene.item), 1);
    EXPECT_THAT(list_inventory(scene.player), testing::ElementsAre(scene.item));
  });
  EXPECT_THAT(move_counts_before_resend, testing::ElementsAre(0, 1));
}

TEST(ItemFailuresTest, ItemCrossesABorderOnceWhileOneSideIsPaused) {
  std::set<std::size_t> move_counts_at_pause;
  sweep_delays(2, [&](std::uint64_t seed, Duration delay) {
    TrunkScene scene(seed);
    ScriptedCity& city = scene.city;
    city.place_object(scene.second_container, -4, 1);
    ASSERT_NE(city.find_owner(scene.trunk), city.find_owner(scene.second_container));
    SimulatedHost& paused_node =
        *city.find_owner(seed % 2 == 0 ? scene.trunk : scene.second_container);
    const std::uint64_t take_sequence =
        city.send_action(scene.player, make_item_action(scene.trunk, "take", scene.item));
    const std::uint64_t store_sequence = city.send_action(
        scene.player, make_item_action(scene.second_container, "store", scene.item));
    city.cluster.run_for(delay);
    move_counts_at_pause.insert(city.count_item_moves(scene.item));
    paused_node.pause();
    city.cluster.run_for(10s);

    EXPECT_EQ(scene.player.get_process().find_result(take_sequence), RESULT_OK);
    EXPECT_EQ(scene.player.get_process().find_result(store_sequence), RESULT_OK);
    paused_node.resume();
    city.expect_no_violations();
    EXPECT_EQ(city.count_item_moves(scene.item), 2);
    EXPECT_EQ(city.get_object(scene.item).holder, scene.second_container);
  });
  EXPECT_THAT(move_counts_at_pause, testing::ElementsAre(0, 1, 2));
}

proto::CreateWorld give_items_longest_names(proto::CreateWorld world) {
  proto::PublicState state;
  state.set_name(std::string(game::max_name_byte_count, 'n'));
  for (proto::Object& object : *world.mutable_objects()) {
    if (object.holder() != 0) object.mutable_data()->set_public_state(state.SerializeAsString());
  }
  return world;
}

// The inventory and the inspection are each ten times max_client_message_byte_count.
TEST(ItemFailuresTest, FullContainerRefusesAnItemAndKeepsItsContents) {
  sweep_delays(1, [&](std::uint64_t seed, Duration delay) {
    WorldBuilder builder = make_uniform_world();
    const ObjectId character = builder.add_character(make_pose(10, 10), 0);
    const ObjectId container = builder.add_root(proto::KIND_CONTAINER, make_pose(12, 10));
    std::vector<ObjectId> items(max_held_object_count);
    for (ObjectId& item : items) item = builder.add_item(character, 1);
    for (std::size_t count = 1; count < max_held_object_count; ++count) {
      builder.add_item(container, 1);
    }
    ScriptedCity city(seed, give_items_longest_names(builder.get_world()), {character});
    const Player& player = city.players.front();
    city.run_command(player, [&](SimulatedPlayer& process) { process.inspect(container); });
    const std::uint64_t sequence =
        city.send_action(player, make_item_action(container, "store", items[0]));
    city.send_action(player, make_item_action(container, "store", items[1]));
    city.send_action(player, make_action(container, "create_object { kind: KIND_ITEM }"));
    city.cluster.run_for(delay);
    city.find_owner(container)->kill();

    EXPECT_EQ(city.wait_for_result(player, sequence), RESULT_OK);
    EXPECT_EQ(city.wait_for_result(player, sequence + 1), proto::RESULT_LIMIT_EXCEEDED);
    EXPECT_EQ(city.wait_for_result(player, sequence + 2), proto::RESULT_LIMIT_EXCEEDED);
    city.wait_until("the inspection of the full container", [&] {
      return player.get_process().get_client().get_inspection().contents.size() ==
             max_held_object_count;
    });
    city.expect_no_violations();
    EXPECT_EQ(city.get_object(items[0]).holder, container);
    EXPECT_EQ(list_inventory(player), std::vector(items.begin() + 1, items.end()));
  });
}

// The checker compares each inventory that the client receives with the saved one of its tick.
TEST(ItemFailuresTest, OverloadedClientGetsOnlySavedInventoriesAndCatchesUp) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    WorldBuilder builder = make_uniform_world();
    const ObjectId receiver = builder.add_character(make_pose(100, 100), 0);
    const ObjectId giver = builder.add_character(make_pose(102, 100), 0);
    std::vector<ObjectId> items(40);
    std::ranges::generate(items, [&] { return builder.add_item(giver, 1); });
    for (int index = 0; index < 30; ++index) builder.add_wandering_npc(make_pose(100, 105), 2'000);
    ScriptedCity city(seed, builder.get_world(), {receiver, giver});
    const Player& player = city.players.front();
    player.host->cpu_share = 0.05;
    player.host->loss_fraction = 0.2;
    player.host->downlink_bytes_per_second = 1'000;

    for (const ObjectId item : items) {
      ASSERT_EQ(city.run_action(city.players.back(), make_item_action(receiver, "give", item)),
                RESULT_OK);
      if (to_number(item) % 2 == 0) city.send_action(player, make_item_action(giver, "give", item));
      city.cluster.run_for(200ms);
    }
    std::erase_if(items, [](ObjectId item) { return to_number(item) % 2 == 0; });
    EXPECT_NE(list_inventory(player), items);

    player.host->cpu_share = 1;
    player.host->loss_fraction = 0;
    player.host->downlink_bytes_per_second = 0;
    city.expect_no_violations();
    EXPECT_EQ(list_inventory(player), items);
  }
}

}  // namespace
}  // namespace nimbara
