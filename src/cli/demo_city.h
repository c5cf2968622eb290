// The world of `nimbara init --demo`.
#pragma once

#include <cstdint>

#include "protocol/record.pb.h"

namespace nimbara::cli {

// Returns the demo scenario's world with a street grid of buildings and a level. Its zones stay
// open, and no object or spawn point is inside a building.
[[nodiscard]] proto::CreateWorld generate_demo_city(std::uint64_t seed);

}  // namespace nimbara::cli
