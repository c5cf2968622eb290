#include "gateway/view/frame_plan.h"

#include <gtest/gtest.h>

namespace nimbara::gateway {
namespace {

TEST(FramePlanTest, LateStepRepeatsOnlyTheTurnsOfItsSlot) {
  ViewPolicy policy;
  policy.mid_period = policy.discovery_period = 4;
  policy.far_period = 8;
  for (std::uint64_t slot = 8; slot < 16; ++slot) {
    const Round round{
        .slot = Slot{slot}, .due_slots = {Slot{slot}, Slot{slot - 1}}, .new_slot_count = 1};
    const FramePlan plan = make_frame_plan(policy, round, /*phase=*/0);
    EXPECT_EQ(plan.mid_rows == RowSelection::all, slot % 4 <= 1) << slot;
    EXPECT_EQ(plan.far_rows == RowSelection::all, slot % 8 <= 1) << slot;
    EXPECT_TRUE(plan.has_near_set) << slot;
  }
}

}  // namespace
}  // namespace nimbara::gateway
