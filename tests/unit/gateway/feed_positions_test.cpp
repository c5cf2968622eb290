// A session starts its view in a city of three districts, whose shards are all linked.
#include "gateway/view/feed_positions.h"

#include <gtest/gtest.h>

#include <array>

#include "gateway/mirror/mirrored_world.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::gateway {
namespace {

constexpr std::array view_shards{ShardId{0}, ShardId{1}};

class FeedPositionsTest : public testing::Test {
 protected:
  FeedPositionsTest() {
    proto::WorldDefinition definition;
    definition.set_version(1);
    for (std::uint32_t shard = 0; shard < 3; ++shard) {
      proto::District& district = *definition.add_districts();
      district.set_shard(shard);
      district.add_replica_addresses("log:1");
    }
    EXPECT_TRUE(links_.install_definition(definition));
    for (std::uint32_t shard = 0; shard < 3; ++shard)
      links_.open_feed(ShardId{shard}).subscription.resubscribe();
    environment_.now += 1ms;
    publish_state();
  }

  void publish_state() {
    link_proxy_.install_state(std::make_shared<LinkState>(links_.make_state(environment_.now)));
    world_proxy_.install_version(world_.make_version(/*ends_period=*/false));
  }

  // The update answers every request.
  void apply_update(ShardId shard, proto::FeedUpdate update) {
    update.set_request(UINT32_MAX);
    EXPECT_TRUE(world_.apply_update(links_.open_feed(shard), update));
    publish_state();
  }

  void confirm_shard(ShardId shard) {
    UpstreamBatch batch;
    link_proxy_.take_messages(batch);
    for (const auto& [id, messages] : batch.shards)
      links_.open_feed(id).monitor.request_confirmation(messages.confirmation_time);
    ShardFeed& feed = links_.open_feed(shard);
    feed.monitor.check_probe(environment_.now);
    feed.subscription.flush_subscriptions();
    apply_update(shard, {});
    feed.monitor.check_probe(environment_.now);
    publish_state();
  }

  shard::RecordingEnvironment environment_;
  ShardLinks links_{environment_, {"log:1"}};
  MirroredWorld world_{links_};
  LinkProxy link_proxy_{environment_};
  WorldProxy world_proxy_{link_proxy_};
};

TEST_F(FeedPositionsTest, ViewWaitsOnlyForItsOwnShards) {
  FeedPositions positions(link_proxy_, world_proxy_, {}, environment_.now);
  for (const ShardId shard : view_shards) {
    EXPECT_FALSE(positions.can_start_view(view_shards));
    confirm_shard(shard);
  }
  EXPECT_TRUE(positions.can_start_view(view_shards));
}

// Another session may add the cell before the flush, and then gets no snapshot of it.
TEST_F(FeedPositionsTest, ViewHasARootThatWasSealedWhileItsCellHadNoReference) {
  const Topic cell{proto::LAYER_FINE, {}};
  world_.get_mirror().add_topic(cell, {});
  for (const ShardId shard : view_shards) confirm_shard(shard);
  apply_update(ShardId{0},
               parse_text<proto::FeedUpdate>("upserts { id: 1 epoch: 1 pose {} layers: 1 }"));

  world_.get_mirror().remove_topic(cell);
  apply_update(ShardId{0},
               parse_text<proto::FeedUpdate>(
                   "departures { object: 1 epoch: 2 destination_shard: 1 sequence: 1 }"));
  world_.get_mirror().add_topic(cell, {});

  EXPECT_NE(world_.get_store().find(ObjectId{1}), nullptr);
}

TEST_F(FeedPositionsTest, ViewWaitsForProbesThatFollowItsSnapshots) {
  FeedPositions positions(link_proxy_, world_proxy_, {}, environment_.now);
  for (const ShardId shard : view_shards) confirm_shard(shard);
  environment_.now += 1ms;
  EXPECT_FALSE(positions.can_start_view(view_shards));
  for (const ShardId shard : view_shards) confirm_shard(shard);
  EXPECT_TRUE(positions.can_start_view(view_shards));
}

TEST_F(FeedPositionsTest, ViewWaitsForProbesThatFollowAReset) {
  FeedPositions positions(link_proxy_, world_proxy_, {}, environment_.now);
  EXPECT_FALSE(positions.can_start_view(view_shards));
  for (const ShardId shard : view_shards) confirm_shard(shard);
  environment_.now += 1ms;
  apply_update(ShardId{0}, parse_text<proto::FeedUpdate>("is_reset: true"));
  EXPECT_FALSE(positions.can_start_view(view_shards));
  for (const ShardId shard : view_shards) confirm_shard(shard);
  EXPECT_TRUE(positions.can_start_view(view_shards));
}

}  // namespace
}  // namespace nimbara::gateway
