// Creation of a new shard.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "core/ids.h"
#include "core/time.h"
#include "protocol/record.pb.h"
#include "storage/file_system.h"

namespace nimbara {

struct InitialReplica {
  storage::FileSystem* file_system = nullptr;
  storage::Path data_directory;
  std::string address;  // "HOST:PORT", at which the other processes dial this replica.
};

// Formats one data directory per voter, each with a random replica id, the same random cluster id,
// the membership, and `world` as the first record. Throws std::runtime_error before it writes
// anything if `world` is invalid, an address repeats, or a directory already holds a replica.
// Each of `log_readers` gets a LogCursor, so that the log keeps its start until they have read it.
void bootstrap_shard(std::span<const InitialReplica> replicas, const proto::CreateWorld& world,
                     WallTime wall_time, const std::function<std::uint64_t()>& draw_random_number,
                     const std::vector<std::string>& log_readers = {});

// The same, for a shard whose log continues after `state`, the serialized state at `index`. Returns
// the cluster id.
std::uint64_t bootstrap_restored_shard(std::span<const InitialReplica> replicas, LogIndex index,
                                       const std::string& state,
                                       const std::function<std::uint64_t()>& draw_random_number);

}  // namespace nimbara
