#include "operations/backup/replica_reader.h"

#include <fmt/core.h>

#include "authority/state/cut_verification.h"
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

// The records of a fence have a high term, but have served nothing.
bool has_served_later(const StoppedReplica& replica, const StoppedReplica& other) {
  const proto::ObserveShard position = get_served_position(replica.state.metadata);
  const proto::ObserveShard other_position = get_served_position(other.state.metadata);
  if (position.term() != other_position.term() && position.term() != 0 &&
      other_position.term() != 0)
    return position.term() > other_position.term();
  if (replica.state.metadata.transfers.is_fenced != other.state.metadata.transfers.is_fenced &&
      position.index() != other_position.index())
    return position.index() > other_position.index();
  return replica.position > other.position;
}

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

StoppedShards read_stopped_shards(storage::FileSystem& file_system, const storage::Path& data_root,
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
    if (newest.cluster_id == 0 || has_served_later(*replica, newest)) std::swap(newest, *replica);
    // The other shards have recorded the recovery that `newest` makes unnecessary.
    const TransferState& passed_transfers = replica->state.metadata.transfers;
    std::vector<std::uint64_t>& recovery_ids = newest.state.metadata.transfers.recovery_ids;
    if (passed_transfers.is_fenced && passed_transfers.recovery_ids.size() > recovery_ids.size())
      recovery_ids = passed_transfers.recovery_ids;
  }
  StoppedShards shards;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    if (!newest_replicas.contains(shard)) {
      throw std::runtime_error(
          fmt::format("{} has no data directory of shard {}", data_root.string(), shard));
    }
    shards.states.push_back(std::move(newest_replicas.at(shard).state));
    shards.directories.push_back(newest_replicas.at(shard).path);
  }
  return shards;
}

std::vector<TransferLog> read_transfer_logs(storage::FileSystem& file_system,
                                            std::span<const storage::Path> directories,
                                            const InterruptionCheck& check_interruption) {
  std::vector<TransferLog> logs;
  for (const storage::Path& path : directories) {
    if (check_interruption) check_interruption();
    const auto lock = storage::DataDirectory(file_system, {path}).acquire_lock();
    std::ignore = replay_stored_log(
        file_system, {path}, std::bind_front(&TransferLog::add_record, &logs.emplace_back()));
  }
  return logs;
}

}  // namespace nimbara::backup
