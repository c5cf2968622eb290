#include "placement/range_table.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/codec/addresses.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::placement {
namespace {

TEST(AreaKeysTest, ConsecutiveTilesShareAnEdge) {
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

TEST(RangeTableTest, RandomCitiesWithACrowdGetEqualAreasAndStandbysOnOtherHosts) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    CellCosts costs;
    std::vector<std::uint64_t> keys;
    const std::uint64_t crowd_size = random() % 5'000;
    for (std::uint64_t id = 1; id <= 5'000; ++id) {
      costs.emplace_back(id <= crowd_size ? 700 : random() % 2'000, 1);
      keys.push_back(get_area_key(costs.back().first, ObjectId{id}));
    }
    std::vector<std::string> gateways(2 + random() % 19);
    const std::size_t host_count = 1 + random() % gateways.size();
    for (std::size_t index = 0; index < gateways.size(); ++index)
      gateways[index] = "ws://" + std::to_string(index % host_count) + ":" + std::to_string(index);
    std::ranges::sort(gateways);

    const LoadMap loads(costs);
    RangeTable table(loads, gateways);
    table.repair_ranges(loads, gateways);

    std::map<std::string, double> session_counts;
    for (const std::uint64_t key : keys) {
      const auto next =
          std::ranges::upper_bound(table.get_ranges(), key, {}, &RangeTable::Range::start);
      ++session_counts[next[-1].owner];
    }
    for (const std::string& gateway : gateways)
      EXPECT_NEAR(session_counts[gateway], 5'000.0 / gateways.size(), 10);
    for (const RangeTable::Range& range : table.get_ranges()) {
      EXPECT_THAT(gateways, testing::Contains(range.standby));
      EXPECT_NE(range.standby, range.owner);
      EXPECT_TRUE(host_count == 1 || get_host(range.standby) != get_host(range.owner));
    }
  }
}

}  // namespace
}  // namespace nimbara::placement
