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

struct DistrictLoad {
  std::uint32_t player_count = 0;
  std::uint32_t visible_object_count = 0;  // Of each player.
};

// Returns the number of gateways that own over 1% of each district's players, which are spread
// over 50 tiles.
std::vector<std::size_t> count_district_owners(const std::vector<DistrictLoad>& districts,
                                               std::size_t gateway_count) {
  constexpr std::uint32_t tile_count = 50;
  const auto get_cell = [](std::size_t shard, std::uint32_t tile) {
    return get_area_cell(static_cast<ShardId>(shard), {},
                         {static_cast<std::int32_t>(tile << area_tile_shift), 0});
  };
  CellCosts costs;
  for (std::size_t shard = 0; shard < districts.size(); ++shard) {
    const double session_count = 1.0 * districts[shard].player_count / tile_count;
    for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
      costs.emplace_back(
          get_cell(shard, tile),
          estimate_cell_cost(session_count, session_count * districts[shard].visible_object_count));
    }
  }
  std::vector<std::string> gateways(gateway_count);
  for (std::size_t index = 0; index < gateway_count; ++index)
    gateways[index] = "ws://" + std::to_string(10 + index) + ":1";
  const LoadMap loads(costs);
  RangeTable table(loads, gateways);
  table.repair_ranges(loads, gateways);

  std::vector<std::size_t> owner_counts;
  for (std::size_t shard = 0; shard < districts.size(); ++shard) {
    std::map<std::string, std::uint32_t> session_counts;
    for (std::uint32_t id = 1; id <= districts[shard].player_count; ++id) {
      const std::uint64_t key = get_area_key(get_cell(shard, id % tile_count), ObjectId{id});
      ++session_counts[std::ranges::upper_bound(table.get_ranges(), key, {},
                                                &RangeTable::Range::start)[-1]
                           .owner];
    }
    owner_counts.push_back(std::ranges::count_if(session_counts, [&](const auto& entry) {
      return 100 * entry.second > districts[shard].player_count;
    }));
  }
  return owner_counts;
}

TEST(RangeTableTest, EqualDistrictsGetTheirOwnGateways) {
  EXPECT_THAT(count_district_owners(std::vector<DistrictLoad>(10, {1'000, 100}), 20),
              testing::Each(2));
}

TEST(RangeTableTest, CrowdedDistrictGetsMoreGateways) {
  std::vector<DistrictLoad> districts(10, {750, 100});
  districts[3].player_count = 3'250;
  EXPECT_GE(count_district_owners(districts, 20)[3], 6U);
}

TEST(RangeTableTest, DistrictWithLargeViewsGetsMoreGateways) {
  const std::vector<std::size_t> counts = count_district_owners({{2'000, 100}, {2'000, 2'700}}, 9);
  EXPECT_GE(counts[1], 2 * counts[0]);
}

}  // namespace
}  // namespace nimbara::placement
