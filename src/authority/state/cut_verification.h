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

// Returns the term and the index of that record.
[[nodiscard]] proto::ObserveShard get_served_position(const ShardMetadata& metadata);
// Returns whether the log of `subject` has the saved record at the position of `observation`.
[[nodiscard]] bool has_observed_record(const ShardMetadata& subject,
                                       const proto::ObserveShard& observation);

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
