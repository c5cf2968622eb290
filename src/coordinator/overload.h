// Moves work off a node whose steps take too long, or whose machine is slow.
#pragma once

#include "coordinator/layout.h"

namespace nimbara::coordinator {

// Moves the node's other leaves away from its costliest one. Then gives away everything around a
// group that causes most of that leaf's cost, or half of the leaf if there is no such group.
void rebalance_node(Layout& layout, SessionId session, std::int64_t min_width);
// Moves the leaves with players from slow nodes to normal ones that have the capacity. Returns the
// former session of each.
[[nodiscard]] std::vector<SessionId> evacuate_slow_nodes(Layout& layout);

}  // namespace nimbara::coordinator
