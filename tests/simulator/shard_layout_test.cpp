// The layout of a city with many shards.
#include "operations/launcher/world_division.h"
#include "protocol/codec/directory_area.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

TEST(ShardLayoutTest, OutageOfShardZeroWithoutADistrictDelaysNoPlayer) {
  constexpr std::size_t shard_count = min_shard_count_without_directory_district;
  WorldBuilder builder(4'000);
  // The first is at the corner of the bounds that is nearest to the area of shard 0.
  const std::vector<ObjectId> characters{builder.add_character(make_pose(1, 1), 1'000),
                                         builder.add_character(make_pose(3, 1), 1'000),
                                         builder.add_character(make_pose(3'900, 3'900), 1'000)};
  proto::CreateWorld world = builder.get_world();
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  ASSERT_TRUE(is_directory_without_district(world.definition()));
  ScriptedCity city(/*seed=*/1, world, characters,
                    CityOptions{.node_count = shard_count, .are_gateways_advertised = true});
  const auto pay_next_player = [&] {
    for (std::size_t index = 0; index < characters.size(); ++index) {
      const ObjectId payee = characters[(index + 1) % characters.size()];
      EXPECT_EQ(
          city.run_action(city.players[index], make_action(payee, "remote_pay { amount: 1 }")),
          proto::RESULT_OK);
    }
  };
  pay_next_player();
  city.cluster.run_for(1s);
  const Authority& directory = city.get_leader_state(directory_shard);
  EXPECT_THAT(directory.get_live_objects().get_online_players(), testing::IsEmpty());

  for (const SimulatedCity::Replica& replica : city.replicas) {
    if (replica.shard == directory_shard) replica.host->pause();
  }
  for (int round = 0; round < 20; ++round) {
    const Instant start_time = city.cluster.get_scheduler().get_time();
    pay_next_player();
    EXPECT_LT(city.cluster.get_scheduler().get_time() - start_time, 500ms) << "round " << round;
    city.cluster.run_for(250ms);
  }
  for (const SimulatedCity::Replica& replica : city.replicas) {
    if (replica.shard == directory_shard) replica.host->resume();
  }
  city.expect_no_violations();
}

TEST(ShardLayoutTest, ShardsElectTheirFirstLeadersAtDifferentPositions) {
  proto::CreateWorld world = make_uniform_world().get_world();
  define_districts(*world.mutable_definition(), /*shard_count=*/3);
  assign_first_shards(world);
  ScriptedCity city(/*seed=*/1, world, {}, CityOptions{.are_nodes_pinned = true});
  for (const std::uint32_t shard : {0, 1, 2})
    EXPECT_EQ(city.find_leader(ShardId{shard}), &city.replicas[3 * shard + shard]);
}

}  // namespace
}  // namespace nimbara
