#include "operations/backup/district_replacement.h"

#include <gmock/gmock.h>

#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara::backup {
namespace {

TEST(DistrictReplacementTest, RefusesToCreateAFullShard) {
  TestCity shards;
  shards.move_group(1, 0, 1);
  history::CityState city;
  for (std::uint32_t shard = 0; shard < shards.shards.size(); ++shard)
    city.get_shard(ShardId{shard}).authority = Authority(shards.shards[shard].get_state());
  const GrowthLimits limits{.max_state_byte_count = 1};

  EXPECT_THAT([&] { return replace_districts(city, 1, limits); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("a higher count")));
  const history::CityState full_city = replace_districts(city, 1);
  EXPECT_THAT(describe_districts(replace_districts(full_city, 1, limits)),
              testing::ElementsAre(testing::StartsWith("7 objects")));
}

}  // namespace
}  // namespace nimbara::backup
