// Keeps the nodes that can't reach a neighbouring shard away from the borders of their district.
#pragma once

#include <set>

#include "coordinator/layout.h"

namespace nimbara::coordinator {

// Moves the parts of the `isolated_sessions`' leaves that are near another district to the least
// utilized of the other nodes, of which `layout` must have one. `district` is the shard's area.
void vacate_borders(Layout& layout, const Rectangle& district,
                    const std::set<SessionId>& isolated_sessions);

}  // namespace nimbara::coordinator
