// Routes of generated NPCs.
#pragma once

#include "tools/scenario/zones.h"

namespace nimbara::bench {

// Returns a route that wanders in `area`, at a speed drawn from `speed_mps`.
[[nodiscard]] proto::Route make_wandering_route(const Area& area, Range speed_mps,
                                                RandomStream& random);

// `kind` is KIND_NPC_PEDESTRIAN or KIND_NPC_VEHICLE.
[[nodiscard]] Range get_default_speed_mps(proto::Kind kind);

}  // namespace nimbara::bench
