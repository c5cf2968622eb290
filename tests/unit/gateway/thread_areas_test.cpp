#include <gtest/gtest.h>

#include "gateway/balancing/thread_planner.h"
#include "protocol/codec/area_keys.h"

namespace nimbara::gateway {
namespace {

TEST(ThreadAreasTest, FurtherThreadMovesAboutAThirdOfTheSessions) {
  std::vector<std::uint64_t> keys;
  while (keys.size() < 1'200) keys.push_back(get_first_area_key(keys.size()));
  ThreadAreas areas;
  areas.divide_keys(keys, 2);
  for (std::size_t thread_count = 3; thread_count <= 8; ++thread_count) {
    const ThreadAreas former_areas = areas;
    areas.divide_keys(keys, thread_count);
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

}  // namespace
}  // namespace nimbara::gateway
