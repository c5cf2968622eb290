#include <gmock/gmock.h>

#include "authority/apply/authority.h"
#include "tests/system/bench/test_scenario.h"
#include "tools/bots/workload.h"
#include "tools/harness/demo_bots.h"
#include "tools/world/demo_scenario.h"

namespace nimbara::bench {
namespace {

proto::Verdict apply_world(const proto::CreateWorld& world) {
  proto::Record record;
  *record.mutable_create_world() = world;
  return Authority().apply(LogIndex{1}, record).verdict;
}

TEST(WorldGeneratorTest, GeneratesFestivalCountsAndHolders) {
  const Workload workload(load_scenario(SCENARIO_DIRECTORY "/festival.toml"));
  const GeneratedWorld& world = workload.get_world();
  EXPECT_EQ(apply_world(world.world), proto::VERDICT_ACCEPTED);
  for (const auto& [kind, count] : workload.get_scenario().objects) {
    EXPECT_EQ(std::ssize(workload.get_objects(kind)), count) << proto::Kind_Name(kind);
  }
  std::map<std::uint32_t, int> item_counts;
  for (const ObjectId item : workload.get_objects(proto::KIND_ITEM)) {
    ++item_counts[world.get_object(ObjectId{world.get_object(item).holder()}).data().kind()];
  }
  EXPECT_EQ(item_counts[proto::KIND_SHOP], 2'500);
  EXPECT_EQ(item_counts[proto::KIND_PLAYER_CHARACTER], 2'000);
  EXPECT_EQ(item_counts[proto::KIND_CONTAINER], 500);
  EXPECT_EQ(world.groups.size(), 50U);
  const GeneratedPlayer& docker = world.players.at(400);
  EXPECT_EQ(world.get_object(docker.character).data().unique_key(), "account:dockers-0");
  EXPECT_EQ(world.get_object(docker.character).layers(), 0U);
  EXPECT_TRUE(workload.get_zones().contains("harbor", docker.spawn_position_m));
}

TEST(WorldGeneratorTest, DependsOnSeedOnly) {
  Scenario scenario = make_scenario("");
  const std::string first = generate_world(scenario).world.SerializeAsString();
  EXPECT_EQ(generate_world(scenario).world.SerializeAsString(), first);
  ++scenario.seed;
  EXPECT_NE(generate_world(scenario).world.SerializeAsString(), first);
}

TEST(WorldGeneratorTest, GivesPlacementExactlyItsItemCount) {
  const Workload workload(make_scenario(
      R"(placements = [{ name = "stall", kind = "shop", zone = "park", count = 1, item_count = 7 }])"));
  const ObjectId stall = workload.get_world().named_placements.at("stall").at(0);
  EXPECT_TRUE(workload.get_zones().contains("park", workload.get_initial_position(stall)));
  EXPECT_EQ(std::ranges::count(workload.get_world().world.objects(), to_number(stall),
                               &proto::Object::holder),
            7);
}

TEST(WorldGeneratorTest, AddsOfflineCharactersAndTheContentOfAWorldDirectory) {
  const Scenario scenario = make_scenario(
      "offline = { character_count = 3, items_per_character = 5 }\n"
      "world_directory = '" SCENARIO_DIRECTORY "/../src/world/starter'");
  proto::Record record;
  *record.mutable_create_world() = generate_world(scenario).world;
  Authority authority;

  ASSERT_EQ(authority.apply(LogIndex{1}, record).verdict, proto::VERDICT_ACCEPTED);

  const ObjectStore& store = authority.get_store();
  EXPECT_EQ(store.get_object_count(), record.create_world().objects_size() + 18U);
  EXPECT_EQ(store.get_held_ids(authority.find_key_owner("account:offline2")).size(), 5U);
  EXPECT_NE(authority.get_metadata().definition->content().find("buy_coffee"), std::string::npos);
}

TEST(WorldGeneratorTest, GeneratesValidDemoCity) {
  const GeneratedWorld world = generate_world(make_demo_scenario());
  EXPECT_EQ(apply_world(world.world), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(world.players.size(), max_demo_bot_count);
}

TEST(ZoneTest, GeneratesDisjointCircles) {
  const Zone zone{.name = "spots", .generated_count = 20, .radius_range_m = {20, 50}};
  const std::vector<Circle> circles = make_circles(zone, make_scenario(""));
  ASSERT_EQ(circles.size(), 20U);
  for (std::size_t first = 0; first < circles.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      EXPECT_GE(get_length(circles[first].center - circles[second].center),
                circles[first].radius_m + circles[second].radius_m);
    }
  }
}

TEST(RandomStreamTest, DrawsZipfRanksWithExpectedFrequencies) {
  constexpr int draw_count = 100'000;
  constexpr std::size_t rank_count = 6;
  for (const double exponent : {0.0, 0.8, 1.0, 2.5}) {
    RandomStream random(1, "zipf");
    std::vector<double> frequencies(rank_count);
    for (int count = 0; count < draw_count; ++count) {
      frequencies.at(random.draw_zipf_rank(rank_count, exponent)) += 1.0 / draw_count;
    }
    double total_weight = 0;
    for (std::size_t rank = 1; rank <= rank_count; ++rank)
      total_weight += std::pow(rank, -exponent);
    for (std::size_t rank = 1; rank <= rank_count; ++rank) {
      EXPECT_NEAR(frequencies[rank - 1], std::pow(rank, -exponent) / total_weight, 0.006)
          << "exponent " << exponent << ", rank " << rank;
    }
  }
}

}  // namespace
}  // namespace nimbara::bench
