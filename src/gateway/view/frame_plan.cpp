#include "gateway/view/frame_plan.h"

namespace nimbara::gateway {

FramePlan make_frame_plan(const ViewPolicy& policy, const Round& round, std::uint64_t phase) {
  FramePlan plan{.has_near_set = true,
                 .is_notice = round.type == Round::Type::notice,
                 .ends_period = round.ends_period(),
                 .has_tile_updates = round.is_full};
  if (round.is_full) plan.mid_rows = plan.far_rows = RowSelection::all;
  // A late step repeats its slot's turn with all rows: its objects may have stepped again since.
  for (const Slot slot : round.due_slots) {
    const std::uint64_t number = to_number(slot) + phase;
    plan.has_tile_updates |= number % policy.mid_period % policy.discovery_period == 0;
    if (number % policy.mid_period == 0) plan.mid_rows = RowSelection::all;
    if (number % policy.far_period == 0) plan.far_rows = RowSelection::all;
  }
  return plan;
}

}  // namespace nimbara::gateway
