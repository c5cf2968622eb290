#include <gmock/gmock.h>

#include "tests/simulator/random_run.h"
#include "tests/simulator/random_workload.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/environment_variables.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A player walks 32 m away from a container. The gateways show it within 100 m, and the audit
// requires it within `required_radius_m`. Returns the violations.
std::vector<std::string> audit_walk(double initial_distance_m, std::uint32_t required_radius_m) {
  WorldBuilder builder(1'000);
  const ObjectId character = builder.add_character(make_pose(500, 500), 0);
  builder.add_root(proto::KIND_CONTAINER, make_pose(500 - initial_distance_m, 500));
  SimulatedCity city(1, builder.get_world(), {.are_views_audited = true});
  city.view_audit.contract.set_mid_radius_m(required_radius_m);
  const SimulatedCity::Player& player = city.add_player(character);
  EXPECT_TRUE(city.cluster.run_until([&] { return player.get_process().is_active(); }, 10s));
  player.host->post([&] { player.get_process().send_move({8'000, 0, 0}); });
  city.cluster.run_for(4s);
  return city.drain_and_check();
}

TEST(SimulatedViewTest, AcceptsTheRemovalOfAnObjectOutOfRange) {
  EXPECT_THAT(audit_walk(95, 100), testing::IsEmpty());
}

TEST(SimulatedViewTest, DetectsTheRemovalOfAnObjectInRange) {
  EXPECT_THAT(audit_walk(95, 200),
              testing::Contains(HasSubstr("removes object 2 while it is in range")));
}

TEST(SimulatedViewTest, DetectsAMissingObject) {
  EXPECT_THAT(audit_walk(150, 200),
              ElementsAre(HasSubstr("lacks object 2 without is_view_incomplete"),
                          HasSubstr("lacks tick 0 of object 2")));
}

// The log saves the three changes before it has the subscription to the viewer's new cells.
TEST(SimulatedViewTest, OnlyAnObjectInAnUnansweredCellStaysInView) {
  WorldBuilder builder(1'000);
  const ObjectId character = builder.add_character(make_pose(192, 192), 0);
  const ObjectId staying = builder.add_root(proto::KIND_CONTAINER, make_pose(192, 248));
  const ObjectId departing = builder.add_root(proto::KIND_CONTAINER, make_pose(194, 248));
  const ObjectId deleted = builder.add_root(proto::KIND_CONTAINER, make_pose(196, 248));
  ScriptedCity city(1, builder.get_world(), {character},
                    {.node_count = 1, .gateway_count = 1, .are_views_audited = true});
  const SimulatedCity::Player& player = city.players.front();
  city.gateways.front()->network_delay = {200ms, 200ms};

  city.send_action(player, make_teleport_action({}, make_pose(192, 328)));
  city.cluster.run_for(120ms);
  city.send_action(player, make_teleport_action(staying, make_pose(192, 408)));
  city.send_action(player, make_teleport_action(departing, make_pose(900, 900)));
  city.send_action(player, make_action(deleted, "delete_object {}"));
  city.cluster.run_for(1s);

  const Client& client = player.get_process().get_client();
  EXPECT_NE(client.find_object(staying), nullptr);
  EXPECT_EQ(client.find_object(departing), nullptr);
  EXPECT_EQ(client.find_object(deleted), nullptr);
  city.expect_no_violations();
}

// The workload teleports and couples across borders, and its sessions move between threads.
// The logins start `login_delay` after the city.
void check_incomplete_frames(Duration login_delay) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const std::size_t shard_count = get_seed_shard_count(seed);
    const CrowdedWorld world(seed, shard_count);
    std::map<ObjectId, Instant> start_times;  // By character, while its view is incomplete.
    SimulatedCity city(seed, world.get_record(),
                       {.node_count = shard_count + 1, .gateway_worker_count = 3});
    // Until shortly after the leaders have linked, every view is rightly marked as incomplete.
    const Instant linked_time = city.cluster.get_scheduler().get_time() + 1s;
    city.cluster.run_for(login_delay);
    const RandomWorkload workload(city, world);
    std::size_t first_frame_count = 0;
    for (const SimulatedCity::Player& player : city.players) {
      player.get_process().observe_frame = [&](const ViewFrame& frame, const Client& client) {
        const Instant now = city.cluster.get_scheduler().get_time();
        const Instant start_time =
            start_times.try_emplace(client.get_character(), now).first->second;
        if (!frame.is_view_incomplete) start_times.erase(client.get_character());
        first_frame_count += frame.is_reset ? 1 : 0;
        EXPECT_LE((now - start_time) / 1ms, frame.is_reset ? INT64_MAX : 500) << "seed " << seed;
        EXPECT_FALSE(frame.is_reset && frame.is_view_incomplete && now >= linked_time)
            << "seed " << seed;
      };
    }
    city.cluster.run_for(5s);
    EXPECT_GE(first_frame_count, city.players.size() / 2);
  }
}

TEST(SimulatedViewTest, WithoutAFaultOnlyLaterFramesAreIncompleteAndOnlyBriefly) {
  check_incomplete_frames(/*login_delay=*/1s);
}

TEST(SimulatedViewTest, FirstFramesOfAColdStartAreIncompleteOnlyInItsFirstSecond) {
  check_incomplete_frames(/*login_delay=*/0s);
}

// Each gateway has another round trip of 60 to 200 ms to each shard, and to the players.
void set_long_round_trips(SimulatedCity& city) {
  constexpr int player_site = 1;
  constexpr int first_shard_site = 10;
  int gateway_site = 100;
  city.private_state_audit.emplace(/*max_round_trip=*/200ms);
  for (const SimulatedCity::Player& player : city.players) player.host->site = player_site;
  for (const SimulatedCity::Replica& replica : city.replicas)
    replica.host->site = first_shard_site + static_cast<int>(to_number(replica.shard));
  for (SimulatedHost* gateway : city.gateways) {
    gateway->site = gateway_site++;
    const auto draw_round_trip = [&](int site) {
      city.cluster.get_network().set_round_trip(
          gateway->site, site, city.cluster.get_scheduler().draw_duration(60ms, 200ms));
    };
    draw_round_trip(player_site);
    for (const ShardId shard : city.list_shards())
      draw_round_trip(first_shard_site + static_cast<int>(to_number(shard)));
  }
}

TEST(SimulatedViewTest, RandomFaultsAtLongRoundTripsViolateNoViewPromise) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_SEED_COUNT", 30);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RandomRunResult result =
        simulate_random_run(seed, /*has_users=*/false, set_long_round_trips);
    EXPECT_THAT(result.violations, testing::IsEmpty()) << "seed " << seed << '\n'
                                                       << result.fault_description;
  }
}

}  // namespace
}  // namespace nimbara
