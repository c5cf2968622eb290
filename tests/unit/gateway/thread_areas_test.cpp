#include <gtest/gtest.h>

#include "gateway/balancing/thread_planner.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::gateway {
namespace {

TEST(ThreadAreasTest, FurtherThreadMovesAboutAThirdOfTheSessions) {
  std::vector<std::uint64_t> keys;
  while (keys.size() < 1'200) keys.push_back(get_first_area_key(keys.size()));
  ThreadAreas areas;
  areas.divide_keys(keys, 2, Instant{});
  for (std::size_t thread_count = 3; thread_count <= 8; ++thread_count) {
    const ThreadAreas former_areas = areas;
    areas.divide_keys(keys, thread_count, Instant{});
    std::vector<double> session_counts(thread_count);
    std::size_t move_count = 0;
    for (const std::uint64_t key : keys) {
      ++session_counts.at(areas.find_thread(key));
      move_count += areas.find_thread(key) != former_areas.find_thread(key) ? 1 : 0;
    }
    EXPECT_LE(move_count, 400U) << thread_count << " threads";
    for (const double count : session_counts) EXPECT_NEAR(count, 1'200.0 / thread_count, 1);
  }
}

TEST(ThreadAreasTest, SessionsThatLeaveMoveNoOthersForAMinute) {
  std::vector<std::uint64_t> keys;
  while (keys.size() < 1'200) keys.push_back(get_first_area_key(keys.size()));
  const Instant start_time{1h};
  ThreadAreas areas;
  areas.divide_keys(keys, 4, start_time);
  const std::uint64_t key = keys[450];
  const std::size_t thread_index = areas.find_thread(key);

  keys.erase(keys.begin(), keys.begin() + 300);
  areas.divide_keys(keys, 4, start_time + 59s);
  EXPECT_EQ(areas.find_thread(key), thread_index);
  areas.divide_keys(keys, 4, start_time + 61s);
  EXPECT_NE(areas.find_thread(key), thread_index);
}

TEST(ThreadAreasTest, SessionsThatJoinOneAreaChangeTheAreasAtOnce) {
  std::vector<std::uint64_t> keys;
  while (keys.size() < 1'200) keys.push_back(get_first_area_key(keys.size()));
  ThreadAreas areas;
  areas.divide_keys(keys, 4, Instant{1h});
  const std::size_t thread_index = areas.find_thread(keys[900]);

  while (keys.size() < 1'400) keys.push_back(get_first_area_key(keys.size()));
  areas.divide_keys(keys, 4, Instant{1h});
  EXPECT_NE(areas.find_thread(keys[900]), thread_index);
}

}  // namespace
}  // namespace nimbara::gateway
