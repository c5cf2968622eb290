#include "gateway/view/frame_plan.h"

namespace nimbara::gateway {

FramePlan make_frame_plan(const ViewPolicy& policy, const Round& round, std::uint64_t phase) {
  FramePlan plan{.has_near_set = true,
                 .is_notice = round.type == Round::Type::notice,
                 .has_tile_updates = round.is_full};
  if (round.is_full) plan.mid_rows = plan.far_rows = RowSelection::all;
  for (const Slot slot : round.due_slots) {
    const std::uint64_t age = to_number(round.slot) - to_number(slot);
    const RowSelection rows =
        age == 0 || age < round.new_slot_count ? RowSelection::all : RowSelection::late;
    const std::uint64_t number = to_number(slot) + phase;
    plan.has_tile_updates |= number % policy.mid_period % policy.discovery_period == 0;
    if (number % policy.mid_period == 0) plan.mid_rows = std::max(plan.mid_rows, rows);
    if (number % policy.far_period == 0) plan.far_rows = std::max(plan.far_rows, rows);
  }
  return plan;
}

}  // namespace nimbara::gateway
