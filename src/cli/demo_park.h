// The demo city's level, on the two blocks north and north-east of the plaza: a hill, a bridge over
// the road between them, and a car park.
#pragma once

#include "cli/demo_plaza.h"

namespace nimbara::cli {

inline constexpr AreaInMeters park_area{809, 1209, 991, 1291};

// Adds the level with its chunks, parked cars, and NPCs that walk on its navmesh. Requires the
// content of furnish_plaza.
void add_park(proto::CreateWorld& world);

}  // namespace nimbara::cli
