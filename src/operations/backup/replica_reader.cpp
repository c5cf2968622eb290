#include "operations/backup/replica_reader.h"

#include <fmt/core.h>

#include "log_store/dump.h"
#include "protocol/codec/districts.h"
#include "storage/data_directory.h"

namespace nimbara::backup {
namespace {

struct StoppedReplica {
  storage::Path path;
  std::uint64_t cluster_id = 0;
  std::pair<Term, LogIndex> position;
  AuthoritySnapshot state;
};

// Returns nothing for a directory without a world.
std::optional<StoppedReplica> read_replica(storage::FileSystem& file_system,
                                           const storage::Path& path) {
  const storage::DataDirectory directory(file_system, {path});
  if (!std::filesystem::is_directory(path) || !directory.has_replica_files()) return std::nullopt;
  try {
    const auto lock = directory.acquire_lock();
    const ReplayedLog log = replay_stored_log(file_system, {path});
    if (!log.authority.get_metadata().definition) return std::nullopt;
    return StoppedReplica{path,
                          directory.read_identity().cluster_id,
                          {log.last_term, log.authority.get_metadata().index},
                          log.authority.take_snapshot()};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot read {}: {}; stop the replica, or move a damaged directory away",
                    path.string(), error.what()));
  }
}

}  // namespace

std::vector<AuthoritySnapshot> read_stopped_shards(storage::FileSystem& file_system,
                                                   const storage::Path& data_root,
                                                   const InterruptionCheck& check_interruption) {
  std::set<storage::Path> paths;
  if (std::filesystem::is_directory(data_root)) {
    for (const auto& entry : std::filesystem::directory_iterator(data_root))
      paths.insert(entry.path());
  }
  std::map<std::uint32_t, StoppedReplica> newest_replicas;
  std::size_t shard_count = 1;
  for (const storage::Path& path : paths) {
    if (check_interruption) check_interruption();
    std::optional<StoppedReplica> replica = read_replica(file_system, path);
    if (!replica) continue;
    const proto::WorldDefinition& definition = *replica->state.metadata.definition;
    shard_count = std::max(shard_count, get_shard_count(definition));
    StoppedReplica& newest = newest_replicas[definition.shard()];
    if (newest.cluster_id != 0 && newest.cluster_id != replica->cluster_id) {
      throw std::runtime_error(fmt::format("{} and {} have shard {} of different clusters",
                                           newest.path.string(), path.string(),
                                           definition.shard()));
    }
    if (replica->position > newest.position) newest = *std::move(replica);
  }
  std::vector<AuthoritySnapshot> states;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    if (!newest_replicas.contains(shard)) {
      throw std::runtime_error(
          fmt::format("{} has no data directory of shard {}", data_root.string(), shard));
    }
    states.push_back(std::move(newest_replicas.at(shard).state));
  }
  return states;
}

}  // namespace nimbara::backup
