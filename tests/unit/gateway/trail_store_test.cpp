#include "gateway/mirror/trail_store.h"

#include <gmock/gmock.h>

namespace nimbara::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ObjectId character{1};
constexpr Instant now{20s};

// The gateway's clock equals a world clock that has never stopped. The character is in shard 0.
class TrailStoreTest : public testing::Test {
 protected:
  struct Move {
    Duration world_time;
    int x = 0;
    std::uint64_t index = 100;
  };

  // The event has index 100. Its leader knew shard 0 up to `known_index`.
  void request_trail(Duration save_time, Duration world_time, std::uint32_t shard,
                     std::uint64_t known_index = 0) {
    entry_ = {.time = save_time, .earliest_time = save_time};
    entry_.event.set_shard(shard);
    entry_.event.set_index(100);
    entry_.event.set_world_time_us(to_microseconds(world_time));
    entry_.event.add_known_indexes(known_index);
    range_ = {to_microseconds(world_time), Instant{save_time}};
    store_ = {};
    store_.request_trail(character, {}, range_, now);
    request_ = take_request(now);
  }

  [[nodiscard]] std::optional<TrailStore::OutgoingRequest> take_request(Instant time) {
    const std::vector<TrailStore::OutgoingRequest> requests = store_.take_due_requests(time);
    return requests.empty() ? std::nullopt : std::optional(requests.front());
  }

  [[nodiscard]] proto::TrailReply make_reply(Duration world_time,
                                             const std::vector<Move>& moves) const {
    proto::TrailReply reply;
    *reply.mutable_request() = request_.value().message.trail_request();
    reply.set_shard(to_number(request_.value().shard));
    reply.set_world_time_us(to_microseconds(world_time));
    for (const Move& move : moves) {
      TrailStore::Sample& sample = *reply.add_samples();
      sample.set_world_time_us(to_microseconds(move.world_time));
      sample.mutable_position()->set_x(move.x);
      sample.set_index(move.index);
    }
    return reply;
  }

  void answer_request(Duration world_time, const std::vector<Move>& moves,
                      std::optional<std::uint32_t> source_shard = {}) {
    proto::TrailReply reply = make_reply(world_time, moves);
    if (source_shard) reply.set_source_shard(*source_shard);
    store_.handle_reply(reply, now);
    request_ = take_request(now);
  }

  [[nodiscard]] std::vector<int> find_coordinates(
      TrailStore::Evidence evidence = TrailStore::Evidence::positions_and_times) const {
    EXPECT_TRUE(store_.has_trail(character, range_));
    std::vector<int> coordinates;
    for (const TrailStore::Sample* sample :
         store_.find_candidates(character, entry_, evidence).samples)
      coordinates.push_back(sample->position().x());
    return coordinates;
  }

  TrailStore store_;
  EventWindow::Entry entry_;
  TrailRange range_;
  std::optional<TrailStore::OutgoingRequest> request_;
};

TEST_F(TrailStoreTest, JudgesAFormerStayByItsOwnClockWhenTheImportingShardIsBehind) {
  request_trail(17s, 12s, /*shard=*/2);
  answer_request(15s, {{14s, 3}}, /*source_shard=*/1);
  answer_request(20s, {{16s, 2}, {10s, 1}});
  EXPECT_THAT(find_coordinates(), ElementsAre(2, 1)) << "the character left x = 1 before the event";
}

TEST_F(TrailStoreTest, HasNoPositionWhenALaterImportHasALowerWorldTimeThanTheEvent) {
  request_trail(17s, 17s, /*shard=*/1);
  answer_request(15s, {{14s, 3}});
  EXPECT_THAT(find_coordinates(), IsEmpty());
}

TEST_F(TrailStoreTest, OrdersAnEventOfTheSameShardByIndexesAlone) {
  request_trail(11s, 11s, /*shard=*/0);
  answer_request(15s, {{11s, 3, 101}, {11s, 2, 99}, {10s, 1, 98}});
  EXPECT_THAT(find_coordinates(), ElementsAre(2));
}

TEST_F(TrailStoreTest, ClockStepLeavesTheSamplesSinceTheKnownIndex) {
  request_trail(17s, 17s, /*shard=*/1, /*known_index=*/50);
  proto::TrailReply reply = make_reply(20s, {{16s, 3, 51}, {12s, 2, 50}, {10s, 1, 40}});
  reply.set_clock_step_index(52);
  store_.handle_reply(reply, now);
  EXPECT_THAT(find_coordinates(), IsEmpty());
  EXPECT_THAT(find_coordinates(TrailStore::Evidence::positions), ElementsAre(3, 2));
}

TEST_F(TrailStoreTest, StayThatHasEndedCoversNoLaterEpoch) {
  request_trail(17s, 17s, /*shard=*/0);
  proto::TrailReply reply = make_reply(20s, {{16s, 1}});
  reply.set_has_departed(true);
  store_.handle_reply(reply, now);
  EXPECT_TRUE(store_.has_trail(character, range_));
  range_.epoch = get_successor(range_.epoch);
  EXPECT_FALSE(store_.has_trail(character, range_));
  store_.request_trail(character, ShardId{1}, range_, now);
  EXPECT_EQ(take_request(now).value().shard, ShardId{1});
}

TEST_F(TrailStoreTest, RepeatsARequestAtOnceOnlyForANewLeaderOfItsShard) {
  request_trail(17s, 17s, /*shard=*/0);
  store_.request_trail(character, {}, range_, now + 900ms);
  store_.handle_leader_change(ShardId{1});
  EXPECT_FALSE(take_request(now + 900ms));
  store_.handle_leader_change(ShardId{0});
  EXPECT_TRUE(take_request(now + 900ms));
}

TEST_F(TrailStoreTest, KeepsAnEarlierStartOnlyWhileItIsInUse) {
  for (const auto& [delay, expected_start] : {std::pair(100ms, 17s), std::pair(2'000ms, 20s)}) {
    request_trail(17s, 17s, /*shard=*/0);
    answer_request(20s, {{10s, 1}});
    store_.request_trail(character, {}, {to_microseconds(20s), now + delay}, now + delay);
    request_ = take_request(now + delay);
    EXPECT_EQ(request_.value().message.trail_request().start_world_time_us(),
              to_microseconds(expected_start));
  }
}

// A shard measures ages at its latest record, so an event from 12 s can appear to be from 17 s.
TEST_F(TrailStoreTest, UnderestimatedAgeNeverSelectsALaterPosition) {
  const std::vector<std::pair<std::uint64_t, std::vector<int>>> cases{{0, {2, 1}}, {1, {1}}};
  for (const auto& [known_index, expected_coordinates] : cases) {
    request_trail(17s, 12s, /*shard=*/1, known_index);
    answer_request(20s, {{16s, 2}, {10s, 1}});
    EXPECT_EQ(find_coordinates(), expected_coordinates) << "known_index " << known_index;
  }
}

// The checkpoint is from 10 s, the world clock stops until 15 s, and the character moves at 17 s.
TEST_F(TrailStoreTest, UndetectedStopAfterACheckpointNeverGivesOnlyAWrongPosition) {
  const std::vector<std::tuple<Duration, Duration, std::vector<int>>> cases{
      {9s, 9s, {}}, {12s, 7s, {}}, {16s, 11s, {1}}, {18s, 11s, {2, 1}}, {18s, 13s, {2}}};
  for (const auto& [save_time, world_time, expected_coordinates] : cases) {
    request_trail(save_time, world_time, /*shard=*/1);
    answer_request(15s, {{12s, 2}, {10s, 1}});
    EXPECT_EQ(find_coordinates(), expected_coordinates) << save_time / 1s;
  }
}

}  // namespace
}  // namespace nimbara::gateway
