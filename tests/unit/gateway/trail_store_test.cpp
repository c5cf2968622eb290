#include "gateway/mirror/trail_store.h"

#include <gmock/gmock.h>

namespace nimbara::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ObjectId character{1};
constexpr Instant now{20s};

// The gateway's clock equals a world clock that has never stopped.
class TrailStoreTest : public testing::Test {
 protected:
  void request_trail(SaveTime time) { request_ = store_.request_trail(character, {}, time, now); }

  // Each of `samples` is a world time and an x coordinate.
  void answer_request(Duration world_time, const std::vector<std::pair<Duration, int>>& samples,
                      std::optional<std::uint32_t> source_shard = {}) {
    proto::TrailReply reply;
    *reply.mutable_request() = request_.value().message.trail_request();
    reply.set_world_time_us(to_microseconds(world_time));
    for (const auto& [time, x] : samples) {
      TrailStore::Sample& sample = *reply.add_samples();
      sample.set_world_time_us(to_microseconds(time));
      sample.mutable_position()->set_x(x);
    }
    if (source_shard) reply.set_source_shard(*source_shard);
    request_ = store_.handle_reply(reply, now);
  }

  [[nodiscard]] std::vector<int> find_coordinates(SaveTime time) const {
    EXPECT_TRUE(store_.has_trail(character, time));
    std::vector<int> coordinates;
    for (const TrailStore::Sample* sample : store_.find_candidates(character, time).samples)
      coordinates.push_back(sample->position().x());
    return coordinates;
  }

  TrailStore store_;
  std::optional<TrailStore::OutgoingRequest> request_;
};

TEST_F(TrailStoreTest, JudgesAFormerStayByItsOwnClockWhenTheImportingShardIsBehind) {
  const SaveTime time{Instant{17s}, to_microseconds(12s), ShardId{2}};
  request_trail(time);
  answer_request(15s, {{14s, 3}}, /*source_shard=*/1);
  answer_request(20s, {{16s, 2}, {10s, 1}});
  EXPECT_THAT(find_coordinates(time), ElementsAre(2, 1))
      << "the character left x = 1 before the event";
}

TEST_F(TrailStoreTest, HasNoPositionWhenALaterImportHasALowerWorldTimeThanTheEvent) {
  const SaveTime time{Instant{17s}, to_microseconds(17s), ShardId{1}};
  request_trail(time);
  answer_request(15s, {{14s, 3}});
  EXPECT_THAT(find_coordinates(time), IsEmpty());
}

TEST_F(TrailStoreTest, OrdersAnEventOfTheSameShardAcrossAStopOfItsClock) {
  const SaveTime time{Instant{11s}, to_microseconds(11s)};
  request_trail(time);
  answer_request(15s, {{14s, 2}, {10s, 1}});
  EXPECT_THAT(find_coordinates(time), ElementsAre(1));
}

TEST_F(TrailStoreTest, KeepsAnEarlierStartOnlyWhileItIsInUse) {
  for (const auto& [delay, expected_start] : {std::pair(100ms, 17s), std::pair(2'000ms, 20s)}) {
    store_ = {};
    request_trail({Instant{17s}, to_microseconds(17s)});
    answer_request(20s, {{10s, 1}});
    request_ =
        store_.request_trail(character, {}, {now + delay, to_microseconds(20s)}, now + delay);
    EXPECT_EQ(request_.value().message.trail_request().start_world_time_us(),
              to_microseconds(expected_start));
  }
}

// A shard measures ages at its latest record, so an event from 12 s can appear to be from 17 s.
TEST_F(TrailStoreTest, UnderestimatedAgeNeverSelectsALaterPosition) {
  const SaveTime time{Instant{17s}, to_microseconds(12s)};
  request_trail(time);
  answer_request(20s, {{16s, 2}, {10s, 1}});
  EXPECT_THAT(find_coordinates(time), ElementsAre(1));
  EXPECT_THAT(find_coordinates({time.time, time.world_time_us, ShardId{1}}), ElementsAre(2, 1));
}

// The checkpoint is from 10 s, the world clock stops until 15 s, and the character moves at 17 s.
TEST_F(TrailStoreTest, UndetectedStopAfterACheckpointNeverGivesOnlyAWrongPosition) {
  const std::vector<std::tuple<Duration, Duration, std::vector<int>>> cases{
      {9s, 9s, {}}, {12s, 7s, {}}, {16s, 11s, {1}}, {18s, 11s, {2, 1}}, {18s, 13s, {2}}};
  for (const auto& [save_time, world_time, expected_coordinates] : cases) {
    const SaveTime time{Instant{save_time}, to_microseconds(world_time), ShardId{1}};
    store_ = {};
    request_trail(time);
    answer_request(15s, {{12s, 2}, {10s, 1}});
    EXPECT_EQ(find_coordinates(time), expected_coordinates) << save_time / 1s;
  }
}

}  // namespace
}  // namespace nimbara::gateway
