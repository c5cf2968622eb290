// Compares the log of one shard with what the other shards' states require of it.
#pragma once

#include <string>
#include <vector>

#include "authority/state/authority_state.h"
#include "protocol/shard.pb.h"

namespace nimbara {

// Returns the index of the last record. For a fenced shard, it is the last one before the fence,
// because the later ones reuse the indexes of lost records.
[[nodiscard]] LogIndex get_last_served_index(const ShardMetadata& metadata);

// Returns an ObserveShard record. `index` is a result of get_last_served_index in `shard`.
[[nodiscard]] proto::Record make_observation(ShardId shard, LogIndex index);

[[nodiscard]] proto::ShardDependencies describe_dependencies(const ShardMetadata& dependent,
                                                             ShardId subject);

// Describes each of the `dependencies` of the shard `dependent` that the log of `subject` lacks.
// The shards form a consistent cut if the result is empty for every pair.
[[nodiscard]] std::vector<std::string> list_cut_gaps(const ShardMetadata& subject,
                                                     ShardId dependent,
                                                     const proto::ShardDependencies& dependencies);

}  // namespace nimbara
