// A session starts its view in a city of three districts, whose shards are all linked.
#include "gateway/upstream/feed_positions.h"

#include <gtest/gtest.h>

#include <array>

#include "tests/shard/shard_fixture.h"

namespace nimbara::gateway {
namespace {

constexpr std::array view_shards{ShardId{0}, ShardId{1}};
constexpr ShardId distant_shard{2};
constexpr ObjectId root_id{7};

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
    for (std::uint32_t shard = 0; shard < 3; ++shard) links_.open_feed(ShardId{shard});
    environment_.now += 1ms;
  }

  // The update answers every request.
  void apply_update(ShardId shard, proto::FeedUpdate update) {
    update.set_request(UINT32_MAX);
    EXPECT_TRUE(world_.apply_update(links_.open_feed(shard), update));
  }

  void confirm_shard(ShardId shard) {
    ShardFeed& feed = links_.open_feed(shard);
    feed.monitor.check_probe(environment_.now);
    feed.subscription.flush_subscriptions();
    apply_update(shard, {});
    feed.monitor.check_probe(environment_.now);
  }

  // Only distant_shard is not current afterwards.
  FeedPositions start_session() {
    FeedPositions positions(links_, world_.get_mirror(), {}, environment_.now);
    for (const ShardId shard : view_shards) confirm_shard(shard);
    return positions;
  }

  shard::RecordingEnvironment environment_;
  ShardLinks links_{environment_, {"log:1"}};
  MirroredWorld world_{links_};
};

TEST_F(FeedPositionsTest, ViewWaitsForDistantShardUntilItIsCurrent) {
  FeedPositions positions = start_session();
  EXPECT_FALSE(positions.can_start_view(view_shards, environment_.now));
  confirm_shard(distant_shard);
  EXPECT_TRUE(positions.can_start_view(view_shards, environment_.now));
}

TEST_F(FeedPositionsTest, ViewStartsWithoutDistantShardAfterTimeout) {
  EXPECT_TRUE(start_session().can_start_view(view_shards, environment_.now + 100ms));
}

// Otherwise a first frame that waits for its round omits the object.
TEST_F(FeedPositionsTest, DepartureIsLaterThanConfirmationInPreviousPoll) {
  world_.get_mirror().add_topic({.holder = root_id}, ShardId{0});
  proto::FeedUpdate update;
  update.add_upserts()->set_id(to_number(root_id));
  proto::Tombstone& departure = *update.add_departures();
  departure.set_object(to_number(root_id));
  departure.set_destination_shard(1);
  departure.set_epoch(1);
  const Instant poll_time = environment_.now;
  world_.get_mirror().poll(poll_time);
  environment_.now += 1ms;
  apply_update(ShardId{0}, update);
  EXPECT_GT(world_.get_mirror().get_locator().get_departure_time(root_id), poll_time);
}

}  // namespace
}  // namespace nimbara::gateway
