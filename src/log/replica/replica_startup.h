// Decides what a replica starts from: its stored state, or a new identity.
#pragma once

#include "log/replica/replica_process.h"
#include "log_store/replica_storage.h"

namespace nimbara {

// Throws std::runtime_error for a missing directory or address, or a size of zero.
void validate_replica_options(const ReplicaOptions& options);

// Recovers the locked `directory`. An empty one is formatted under a new identity, and so is a
// damaged one, after its files are set aside.
[[nodiscard]] RecoveredReplica open_replica(Environment& environment,
                                            const storage::DataDirectory& directory,
                                            const ReplicaOptions& options);

// Returns the replica's shard, or shard 0 if its files don't tell.
[[nodiscard]] ShardId find_shard(const RecoveredReplica& replica);

}  // namespace nimbara
