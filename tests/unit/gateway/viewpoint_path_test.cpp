#include "gateway/events/viewpoint_path.h"

#include <gtest/gtest.h>

#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {
namespace {

// The two districts meet at x = 0.
class ViewpointPathTest : public testing::Test {
 protected:
  ViewpointPathTest() {
    for (const bool is_east : {false, true}) {
      Rectangle area = whole_area;
      (is_east ? area.min_x : area.max_x) = 0;
      proto::District& district = *layout_.add_districts();
      district.set_shard(is_east ? 1 : 0);
      *district.mutable_area() = to_proto(area);
    }
  }

  // Returns whether a route search follows a late feed's skip of `step_count` steps.
  bool needs_search(double start_x_m, double end_x_m, std::uint64_t step_count,
                    std::uint32_t teleport_count = 0) {
    ViewpointPath path;
    Object object{.id = ObjectId{1}, .tick = Tick{100}};
    object.pose.position.x = to_quanta(start_x_m);
    const Instant start_time{1h};
    EXPECT_EQ(path.add_pose({object, {.time = start_time}}, &layout_, start_time, 50ms),
              std::nullopt);
    object.tick = Tick{100 + step_count};
    object.pose.position.x = to_quanta(end_x_m);
    const RootCopy copy{object, {.time = start_time}, 0, teleport_count};
    return path.add_pose(copy, &layout_, start_time + 500ms, 50ms) == Tick{100};
  }

 private:
  proto::WorldDefinition layout_;
};

TEST_F(ViewpointPathTest, SkippedStepsNeedNoSearchUnlessTheyCanReachAnotherDistrict) {
  EXPECT_FALSE(needs_search(1'000, 1'010, 10));
  EXPECT_FALSE(needs_search(100, 110, 10));  // The session reads both districts already.
  EXPECT_TRUE(needs_search(270, 270, 10));   // Five steps of 3 m reach district_margin.
  EXPECT_TRUE(needs_search(1'000, 1'000, 500));
}

TEST_F(ViewpointPathTest, OnlyOneSkippedTeleportHasKnownEnds) {
  EXPECT_FALSE(needs_search(1'000, 5'000, 10, /*teleport_count=*/1));
  EXPECT_TRUE(needs_search(1'000, 270, 10, /*teleport_count=*/1));
  EXPECT_TRUE(needs_search(1'000, 1'000, 10, /*teleport_count=*/2));
}

}  // namespace
}  // namespace nimbara::gateway
