#include "operations/backup/replica_reader.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "authority/state/cut_verification.h"
#include "log_store/dump.h"
#include "log_store/replica_storage.h"
#include "operations/history/service/indexer.h"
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

using LeaderStarts = decltype(ShardMetadata::leader_starts);

// Returns an index up to which the log with `starts` has the records of `selected`. The end of an
// earlier leadership may be unsaved, so it does not count.
LogIndex find_common_index(const ShardMetadata& selected, const LeaderStarts& starts) {
  LogIndex last_index = selected.index;
  for (const auto& start : starts | std::views::reverse) {
    if (start.first == LogIndex{}) break;
    const auto common = selected.leader_starts.find(start.first);
    if (common != selected.leader_starts.end() && *common == start)
      return std::next(common) == selected.leader_starts.end() ? last_index : start.first;
    last_index = std::min(last_index, LogIndex{to_number(start.first) - 1});
  }
  return {};
}

// A replica retains entries from before its checkpoints for the history, whose own checkpoint is
// the only state on which they can be replayed. Returns no value unless that is a state of the log
// with `lineage`, and precedes first_index.
std::optional<Authority> read_history_state(storage::FileSystem& file_system,
                                            const storage::Path& file, std::uint64_t log_id,
                                            const proto::LogLineage& lineage,
                                            LogIndex first_index) try {
  if (!std::filesystem::exists(file)) return std::nullopt;
  const history::SavedCheckpoint checkpoint = history::read_checkpoint(file_system, file);
  if (checkpoint.log_id != log_id || get_successor(checkpoint.index) >= first_index)
    return std::nullopt;
  Authority state(parse_shard_state(checkpoint.state, checkpoint.index));
  const proto::LogLineage& known = state.get_metadata().lineage;
  if (history::is_cursor_replaced({log_id, checkpoint.index, known.last_record().wall_time_us()},
                                  known, lineage))
    return std::nullopt;
  return state;
} catch (const std::runtime_error& error) {
  spdlog::warn("the repair does not use {}: {}", file.string(), error.what());
  return std::nullopt;
}

// The selected replica may have started from a snapshot, or have trimmed more than the others.
TransferLog read_transfer_log(storage::FileSystem& file_system, std::span<const LogPrefix> prefixes,
                              const storage::Path& history_file,
                              const InterruptionCheck& check_interruption) {
  TransferLog log;
  LogIndex first_index{UINT64_MAX};
  const auto add_records = [&](const LogPrefix& prefix, Authority initial_state) {
    if (check_interruption) check_interruption();
    const auto lock = storage::DataDirectory(file_system, {prefix.directory}).acquire_lock();
    const auto add_record = [&](const ShardMetadata& metadata, const auto&... arguments) {
      if (metadata.index > prefix.last_index) return;
      first_index = std::min(first_index, metadata.index);
      log.add_record(metadata, arguments...);
    };
    return replay_stored_log(file_system, {prefix.directory}, add_record, std::move(initial_state))
        .authority.get_metadata()
        .lineage;
  };
  const proto::LogLineage lineage = add_records(prefixes.front(), {});
  for (const LogPrefix& prefix : prefixes.subspan(1)) {
    if (first_index > LogIndex{1}) add_records(prefix, {});
  }
  const std::uint64_t log_id =
      storage::DataDirectory(file_system, {prefixes.front().directory}).read_identity().cluster_id;
  for (const LogPrefix& prefix : prefixes) {
    if (auto state = read_history_state(file_system, history_file, log_id, lineage, first_index))
      add_records(prefix, *std::move(state));
  }
  return log;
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
  std::map<std::uint32_t, std::map<storage::Path, LeaderStarts>> leader_starts;  // By shard.
  std::size_t shard_count = 1;
  for (const storage::Path& path : paths) {
    if (check_interruption) check_interruption();
    std::optional<StoppedReplica> replica = read_replica(file_system, path);
    if (!replica) continue;
    const proto::WorldDefinition& definition = *replica->state.metadata.definition;
    shard_count = std::max(shard_count, get_shard_count(definition));
    leader_starts[definition.shard()][path] = replica->state.metadata.leader_starts;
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
    StoppedReplica& newest = newest_replicas.at(shard);
    std::vector<LogPrefix>& logs = shards.logs.emplace_back();
    logs.push_back({newest.path, newest.state.metadata.index});
    for (const auto& [path, starts] : leader_starts.at(shard)) {
      if (path != newest.path)
        logs.push_back({path, find_common_index(newest.state.metadata, starts)});
    }
    shards.states.push_back(std::move(newest.state));
  }
  return shards;
}

std::vector<TransferLog> read_transfer_logs(storage::FileSystem& file_system,
                                            std::span<const std::vector<LogPrefix>> logs,
                                            const storage::Path& history_directory,
                                            const InterruptionCheck& check_interruption) {
  std::vector<TransferLog> transfers;
  for (const std::vector<LogPrefix>& prefixes : logs) {
    const auto shard = static_cast<ShardId>(transfers.size());
    transfers.push_back(read_transfer_log(file_system, prefixes,
                                          history::get_checkpoint_file(history_directory, shard),
                                          check_interruption));
  }
  return transfers;
}

}  // namespace nimbara::backup
