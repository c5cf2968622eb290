// Derives the tombstones of a city from the locations of its roots.
#pragma once

#include <vector>

#include "protocol/record.pb.h"

namespace nimbara {

// Replaces all tombstones, as if each root had moved directly from its home shard. `states` has no
// packed groups, and is indexed by shard.
void rebuild_tombstones(std::vector<proto::ShardState>& states);

}  // namespace nimbara
