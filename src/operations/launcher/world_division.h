// Divides an initial world among the shards of a city.
#pragma once

#include <vector>

#include "core/ids.h"
#include "protocol/record.pb.h"

namespace nimbara {

// Gives `definition` one district per shard, or none for one shard. Districts that it has already
// keep their areas, whose edges on or outside the bounds are extended to the end of the coordinate
// range; otherwise assign_district_areas gets equal areas, from a k-d tree. Throws
// std::runtime_error if the given areas are not `shard_count` rectangles that tile the city.
void define_districts(proto::WorldDefinition& definition, std::size_t shard_count);

// Rewrites the shard in each id, holder and link of `world`, whose districts are defined, to the
// object's first shard. Counters and the order of the objects stay, and so do ids inside game
// state.
//
// A coupled group and its contents start in the district of its anchor. They start in shard 0,
// which has the key directory, if the anchor has no position or if one of them has a unique key.
void assign_first_shards(proto::CreateWorld& world);

// Applies both functions, and returns the first record of each shard. replica_addresses[N] are the
// replicas of shard N.
[[nodiscard]] std::vector<proto::CreateWorld> divide_world(
    proto::CreateWorld world, const std::vector<std::vector<std::string>>& replica_addresses);

}  // namespace nimbara
