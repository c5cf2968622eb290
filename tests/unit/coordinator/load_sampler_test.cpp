#include "coordinator/load_sampler.h"

#include "protocol/codec/partition_map.h"
#include "tests/unit/coordinator/coordinator_fixture.h"

namespace nimbara::coordinator {
namespace {

using LoadSamplerTest = CoordinatorTest;

TEST_F(LoadSamplerTest, SampleHasEveryPlayerAndEstimatesTheWeights) {
  add_objects(ObjectType::npc, 50'000, {});
  add_objects(ObjectType::player, 100, {});
  start_world(/*node_count=*/4);
  LoadSampler exact;
  exact.restart(get_map(), whole_area);
  exact.advance(authority, SIZE_MAX, /*is_exact=*/true);
  LoadSampler sampled;
  sampled.restart(get_map(), whole_area);
  sampled.advance(authority, /*object_count=*/60);
  EXPECT_FALSE(sampled.is_complete());
  sampled.advance(authority, /*object_count=*/9'000);
  ASSERT_TRUE(sampled.is_complete());

  std::int64_t total_weight = 0;
  for (std::size_t index = 0; const AreaLoad& expected : exact.get_areas()) {
    const AreaLoad& actual = sampled.get_areas()[index++];
    EXPECT_EQ(actual.player_count, expected.player_count);
    EXPECT_LT(std::abs(actual.weight - expected.weight), expected.weight / 10);
    total_weight += expected.weight;
  }
  EXPECT_EQ(total_weight, 50'000 * moving_weight + 100 * player_weight);
}

}  // namespace
}  // namespace nimbara::coordinator
