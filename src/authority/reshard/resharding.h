// Divides a stored city among another number of shards. handled_fields.cpp has the rules.
#pragma once

#include <span>

#include "authority/apply/authority.h"

namespace nimbara {

// `shards` is a consistent cut, indexed by shard like the result. The new districts have no replica
// addresses. Throws std::runtime_error if the city can't be converted without a loss.
[[nodiscard]] std::vector<proto::ShardState> reshard_city(std::span<const Authority* const> shards,
                                                          std::size_t shard_count);

}  // namespace nimbara
