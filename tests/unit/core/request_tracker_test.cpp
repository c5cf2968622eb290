#include "core/request_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RequestPolicy policy{.credit_count = 2, .initial_timeout = 1s, .max_timeout = 4s};
constexpr Instant start_time{1h};

std::vector<int> take_due_keys(RequestTracker<int>& tracker, Instant now = start_time) {
  std::vector<int> keys;
  for (const auto& request : tracker.take_due_requests(now)) keys.push_back(request.key);
  return keys;
}

TEST(RequestTrackerTest, SendsRequestOnceBeforeItsTimeout) {
  RequestTracker<int> tracker(policy, 1);
  EXPECT_EQ(tracker.get_deadline(), Instant::max());
  tracker.add_request(7);
  EXPECT_EQ(tracker.get_deadline(), Instant::min());
  EXPECT_THAT(take_due_keys(tracker), ElementsAre(7));
  tracker.add_request(7);
  EXPECT_THAT(take_due_keys(tracker, start_time + 999ms), IsEmpty());
  EXPECT_TRUE(tracker.remove_request(7));
  EXPECT_FALSE(tracker.remove_request(7));
  EXPECT_EQ(tracker.get_deadline(), Instant::max());
}

TEST(RequestTrackerTest, FullWindowDelaysOnlyItsOwnDestination) {
  RequestTracker<int> tracker(policy, 1);
  for (const int key : {9, 8, 7, 6}) tracker.add_request(key, ShardId{1});
  tracker.add_request(5, ShardId{2});
  EXPECT_THAT(take_due_keys(tracker), ElementsAre(9, 8, 5));
  tracker.remove_request(7);
  EXPECT_THAT(take_due_keys(tracker), IsEmpty());
  tracker.remove_request(8);
  EXPECT_THAT(take_due_keys(tracker), ElementsAre(6));
}

TEST(RequestTrackerTest, AcceptedRequestHoldsNoCreditAndIsResentToNewLeader) {
  RequestTracker<int> tracker(policy, 1);
  for (const int key : {1, 2, 3}) tracker.add_request(key);
  EXPECT_THAT(take_due_keys(tracker), ElementsAre(1, 2));
  tracker.accept_request(1, start_time);
  EXPECT_THAT(take_due_keys(tracker), ElementsAre(3));
  tracker.restart_destination();
  EXPECT_THAT(take_due_keys(tracker), ElementsAre(1, 2));
}

TEST(RequestTrackerTest, TimeoutDoublesWithJitterAndResendResetsIt) {
  RequestTracker<int> tracker(policy, 1);
  tracker.add_request(1);
  Instant now = start_time;
  for (const Duration expected_timeout : {1s, 2s, 4s, 4s}) {
    ASSERT_THAT(take_due_keys(tracker, now), ElementsAre(1));
    EXPECT_GE(tracker.get_deadline() - now, expected_timeout);
    EXPECT_LT(tracker.get_deadline() - now, expected_timeout * 3 / 2);
    now = tracker.get_deadline();
  }
  tracker.resend_request(1);
  EXPECT_THAT(take_due_keys(tracker, now - 1s), ElementsAre(1));
  EXPECT_LT(tracker.get_deadline(), now + 500ms);
}

TEST(RequestTrackerTest, JitterSpreadsSimultaneousRequests) {
  RequestTracker<int> tracker({.credit_count = 100}, 1);
  for (int key = 0; key < 100; ++key) tracker.add_request(key);
  ASSERT_EQ(take_due_keys(tracker).size(), 100U);
  const std::size_t early_count = take_due_keys(tracker, start_time + 1'250ms).size();
  EXPECT_GT(early_count, 25U);
  EXPECT_LT(early_count, 75U);
}

// The model knows only which requests the receiver may have, and when each was sent.
TEST(RequestTrackerTest, RandomEventsKeepWindowsAndCauseNoEarlyRepetition) {
  struct ModelRequest {
    ShardId destination{};
    std::optional<Instant> send_time;  // Absent if the request may be sent at once.
    bool has_credit = false;
  };
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    RequestTracker<int> tracker(policy, seed);
    std::map<int, ModelRequest> model;
    Instant now = start_time;
    for (int step = 0; step < 1'000; ++step) {
      const int key = static_cast<int>(random() % 12);
      const ShardId destination{static_cast<std::uint32_t>(random() % 3)};
      const auto entry = model.find(key);
      const std::uint64_t event = random() % 16;
      if (event < 6) {
        tracker.add_request(key, destination);
        if (entry == model.end() || entry->second.destination != destination)
          model[key] = {destination};
      } else if (event < 9) {
        ASSERT_EQ(tracker.remove_request(key), model.erase(key) == 1);
      } else if (event < 11) {
        tracker.accept_request(key, now);
        if (entry != model.end()) entry->second.has_credit = false;
      } else if (event == 11) {
        tracker.resend_request(key);
        if (entry != model.end()) entry->second = {entry->second.destination};
      } else if (event == 12) {
        tracker.restart_destination(destination);
        for (auto& [model_key, request] : model) {
          if (request.destination == destination) request = {destination};
        }
      } else {
        now += 1ms * (random() % 1'500);
      }

      const bool is_due = tracker.get_deadline() <= now;
      for (const auto& due_request : tracker.take_due_requests(now)) {
        ASSERT_TRUE(is_due);
        ModelRequest& request = model.at(due_request.key);
        ASSERT_EQ(due_request.destination, request.destination);
        ASSERT_GE(now - request.send_time.value_or(now - 1s), policy.initial_timeout);
        request = {request.destination, now, true};
      }
      ASSERT_GT(tracker.get_deadline(), now);
      ASSERT_EQ(tracker.get_request_count(), model.size());
      std::map<ShardId, std::size_t> used_credit_counts;
      std::set<ShardId> waiting_destinations;
      for (const auto& [model_key, request] : model) {
        ASSERT_EQ(tracker.find_state(model_key) == RequestState::in_flight, request.has_credit);
        if (!request.send_time) waiting_destinations.insert(request.destination);
        if (!request.has_credit) continue;
        ASSERT_LE(++used_credit_counts[request.destination], policy.credit_count);
        ASSERT_LT(now - request.send_time.value_or(now), policy.max_timeout * 3 / 2);
      }
      for (const ShardId shard : waiting_destinations)
        ASSERT_EQ(used_credit_counts[shard], policy.credit_count);
    }
  }
}

}  // namespace
}  // namespace nimbara
