#include "game/space/terrain_version.h"

#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

class TerrainVersionTest : public RulesFixture {
 protected:
  TerrainVersionTest() {
    definition_ = make_definition_with_level(/*shard=*/0, /*version=*/7, "bridge");
    EXPECT_EQ(run_as(alice, make_teleport_action({}, make_pose(102, 100))), proto::RESULT_OK);
  }

  static proto::WorldDefinition make_definition_with_level(std::uint32_t shard,
                                                           std::uint64_t version,
                                                           const std::string& collision_hash) {
    proto::WorldDefinition definition = make_definition();
    definition.set_shard(shard);
    definition.set_version(version);
    definition.add_districts();
    definition.add_levels()->mutable_collision()->set_hash(collision_hash);
    return definition;
  }

  [[nodiscard]] std::uint64_t get_required_version(std::uint32_t shard, std::uint64_t version,
                                                   const std::string& collision_hash) const {
    return get_required_terrain_version(make_definition_with_level(shard, version, collision_hash),
                                        store_.get(alice));
  }
};

TEST_F(TerrainVersionTest, OnlyADistrictWithAnEarlierAndDifferentLevelWaits) {
  EXPECT_EQ(get_required_version(/*shard=*/1, /*version=*/6, "street"), 7U);
  EXPECT_EQ(get_required_version(/*shard=*/1, /*version=*/6, "bridge"), 6U);
  EXPECT_EQ(get_required_version(/*shard=*/1, /*version=*/8, "street"), 8U);
}

TEST_F(TerrainVersionTest, FirstShardAwaitsNoEditThatItHasLost) {
  EXPECT_EQ(get_required_version(/*shard=*/0, /*version=*/6, "street"), 6U);
}

TEST_F(TerrainVersionTest, MemberThatLeavesAWaitingGroupWaitsToo) {
  definition_ = make_definition_with_level(/*shard=*/1, /*version=*/6, "street");
  ASSERT_EQ(run_as(alice, bob, "grapple {}"), proto::RESULT_OK);
  ASSERT_EQ(run_as(bob, {}, "release {}"), proto::RESULT_OK);
  EXPECT_EQ(get_saved_terrain_version(definition_, store_.get(bob)), 7U);
}

TEST_F(TerrainVersionTest, TeleportInTheLaggingDistrictKeepsTheVersion) {
  definition_ = make_definition_with_level(/*shard=*/1, /*version=*/6, "street");
  ASSERT_EQ(run_as(alice, make_teleport_action({}, make_pose(103, 100))), proto::RESULT_OK);
  EXPECT_EQ(get_saved_terrain_version(definition_, store_.get(alice)), 7U);
}

TEST_F(TerrainVersionTest, VersionIsSavedOnceForEachEditAndNeverWithoutALevel) {
  EXPECT_FALSE(has_outdated_terrain_version(definition_, store_.get(alice)));
  definition_.set_version(8);
  EXPECT_TRUE(has_outdated_terrain_version(definition_, store_.get(alice)));
  definition_.clear_levels();
  EXPECT_TRUE(has_outdated_terrain_version(definition_, store_.get(alice)));
  EXPECT_FALSE(has_outdated_terrain_version(definition_, store_.get(bob)));
}

}  // namespace
}  // namespace nimbara::game
