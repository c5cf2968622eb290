// Gives a restored city another number of districts.
#pragma once

#include "log/control/growth_limits.h"
#include "operations/history/follower/city_state.h"

namespace nimbara::backup {

// Throws std::runtime_error if reshard_city does, or if a new shard would exceed
// limits.max_state_byte_count and the size of every former shard.
[[nodiscard]] history::CityState replace_districts(const history::CityState& city,
                                                   std::size_t shard_count,
                                                   const GrowthLimits& limits = {});

// Returns the object count and the area of each shard, for the operator.
[[nodiscard]] std::vector<std::string> describe_districts(const history::CityState& city);

}  // namespace nimbara::backup
