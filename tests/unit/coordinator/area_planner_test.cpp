#include "coordinator/area_planner.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/codec/area_keys.h"

namespace nimbara::coordinator {
namespace {

using testing::Each;

std::vector<std::uint64_t> plan_new_areas(const TileSessionCounts& counts,
                                          std::size_t gateway_count) {
  std::vector<std::uint64_t> starts(gateway_count);
  plan_areas(counts, starts);
  return starts;
}

TEST(AreaPlannerTest, ConsecutiveTilesShareAnEdge) {
  std::map<std::uint32_t, Vector3> tiles;
  for (std::int32_t x = 0; x < 32; ++x) {
    for (std::int32_t y = 0; y < 32; ++y) {
      tiles[get_area_tile({x << area_tile_shift, y << area_tile_shift})] = {x, y};
    }
  }
  ASSERT_EQ(tiles.size(), 1'024U);
  for (auto tile = tiles.begin(); std::next(tile) != tiles.end(); ++tile) {
    EXPECT_EQ(get_distance(tile->second, tiles.at(tile->first + 1)), 1);
  }
}

TEST(AreaPlannerTest, RandomCitiesWithACrowdGetEqualAreas) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TileSessionCounts counts;
    std::vector<std::uint64_t> keys;
    const std::uint64_t crowd_size = random() % 5'000;
    for (std::uint64_t id = 1; id <= 5'000; ++id) {
      const auto tile = static_cast<std::uint32_t>(id <= crowd_size ? 700 : random() % 2'000);
      ++counts[tile];
      keys.push_back(get_area_key(tile, ObjectId{id}));
    }
    const std::vector<std::uint64_t> starts = plan_new_areas(counts, 3 + random() % 18);
    std::vector<double> sizes(starts.size());
    for (const std::uint64_t key : keys)
      ++sizes[std::ranges::upper_bound(starts, key) - starts.begin() - 1];
    EXPECT_THAT(sizes, Each(testing::DoubleNear(5'000.0 / starts.size(), 10)));
  }
}

TEST(AreaPlannerTest, OnlyAClearImbalanceChangesTheAreas) {
  const std::vector initial_starts{get_first_area_key(0), get_first_area_key(2),
                                   get_first_area_key(3)};
  std::vector<std::uint64_t> starts = initial_starts;
  plan_areas({{1, 360}, {2, 300}, {3, 240}}, starts);
  EXPECT_EQ(starts, initial_starts);
  plan_areas({}, starts);
  EXPECT_EQ(starts, initial_starts);
  plan_areas({{1, 400}, {2, 300}, {3, 200}}, starts);
  EXPECT_EQ(starts[1], get_first_area_key(1) + keys_per_tile * 3 / 4);
}

TEST(AreaPlannerTest, TwoGatewaysFewSessionsOrOneCrowdNeedNoAreas) {
  TileSessionCounts counts;
  for (std::uint32_t tile = 0; tile < 60; ++tile) counts[tile] = 1;
  EXPECT_THAT(plan_new_areas(counts, 2), Each(0));
  EXPECT_THAT(plan_new_areas(counts, 3), Each(testing::Gt(0U)));
  EXPECT_THAT(plan_new_areas(counts, 4), Each(0));
  EXPECT_THAT(plan_new_areas({{1, 2'500}, {2, 2'500}}, 8), Each(0));
}

}  // namespace
}  // namespace nimbara::coordinator
