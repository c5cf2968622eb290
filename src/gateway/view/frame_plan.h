// Which parts of a view are due in a round.
#pragma once

#include "gateway/view/round.h"
#include "gateway/view/view_policy.h"

namespace nimbara::gateway {

// The members of a tile whose changes a tile update has.
enum class RowSelection : std::uint8_t {
  // Those that enter, have new details, or have links. So no update shows a group at two ticks.
  essential,
  all,
};

struct FramePlan {
  bool has_near_set = false;
  bool is_notice = false;
  bool ends_period = true;    // Otherwise the next frame repeats its near rows.
  bool is_throttled = false;  // The client is short of bandwidth, and gets no inspection change.
  // Everything that the client may have had in view on another gateway enters.
  bool is_first_frame = false;
  // All tiles of a view are updated in one frame, so an object is never in two tiles or in none.
  bool has_tile_updates = false;
  // The mirror may lack objects in range, or congestion has postponed their entry.
  bool may_lack_objects = false;
  RowSelection mid_rows = RowSelection::essential;
  RowSelection far_rows = RowSelection::essential;
};

// `phase` is added to the slot, and staggers the clients.
[[nodiscard]] FramePlan make_frame_plan(const ViewPolicy& policy, const Round& round,
                                        std::uint64_t phase);

}  // namespace nimbara::gateway
