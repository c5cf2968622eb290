#include "operations/backup/replica_reader.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "authority/repair/transfer_repair.h"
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

// Returns an index up to which the log with `starts` has the records of `selected`.
LogIndex find_common_index(const ShardMetadata& selected, const LeaderStarts& starts) {
  // Unsaved records differ from `selected` only where later leaders have put their entries. Those
  // before a leader's first record are Raft's own, about one for each election.
  constexpr std::uint64_t max_raft_entry_count = 64;
  LogIndex last_index = selected.index;
  for (const auto& start : starts | std::views::reverse) {
    if (start.first == LogIndex{}) break;
    const auto common = selected.leader_starts.find(start.first);
    if (common != selected.leader_starts.end() && *common == start) {
      if (std::next(common) == selected.leader_starts.end()) return last_index;
      const std::uint64_t next_index = to_number(std::next(common)->first);
      return std::min(
          last_index,
          std::max(start.first, LogIndex{next_index - std::min(next_index, max_raft_entry_count)}));
    }
    last_index = std::min(last_index, LogIndex{to_number(start.first) - 1});
  }
  return {};
}

// A replica retains entries from before its checkpoints for the history, whose own checkpoint is
// the only state on which they can be replayed. Returns no value unless that is a state of
// `selected`.
std::optional<Authority> read_history_state(storage::FileSystem& file_system,
                                            const storage::Path& file, std::uint64_t log_id,
                                            const ShardMetadata& selected) try {
  if (!std::filesystem::exists(file)) return std::nullopt;
  const history::SavedCheckpoint checkpoint = history::read_checkpoint(file_system, file);
  if (checkpoint.log_id != log_id || checkpoint.index >= selected.index) return std::nullopt;
  Authority state(parse_shard_state(checkpoint.state, checkpoint.index));
  const proto::LogLineage& known = state.get_metadata().lineage;
  if (history::is_cursor_replaced({log_id, checkpoint.index, known.last_record().wall_time_us()},
                                  known, selected.lineage))
    return std::nullopt;
  return state;
} catch (const std::runtime_error& error) {
  spdlog::warn("the repair does not use {}: {}", file.string(), error.what());
  return std::nullopt;
}

// Returns whether `metadata` has sent or imported an entry that the other shard's final state
// lacks.
bool has_unmatched_entry(const ShardMetadata& metadata, std::span<const AuthoritySnapshot> states) {
  return metadata.definition && std::ranges::any_of(states, [&](const AuthoritySnapshot& state) {
           const auto& own =
               metadata.transfers.get_sequences(ShardId{state.metadata.definition->shard()});
           const auto& other =
               state.metadata.transfers.get_sequences(ShardId{metadata.definition->shard()});
           return own.last_forwarded() > other.last_imported() ||
                  own.last_imported() > other.last_forwarded() ||
                  own.last_sealed_group() > other.last_imported_group() ||
                  own.last_imported_group() > other.last_sealed_group() ||
                  std::ranges::any_of(own.later_imported_groups(), [&](std::uint64_t sequence) {
                    return sequence > other.last_sealed_group();
                  });
         });
}

// The transfers of the records after base_index, up to last_index.
struct LogRange {
  TransferLog log;
  LogIndex base_index{};
  LogIndex last_index{};
};

// Returns whether `log` has each entry that `shard` has imported, and its source has not sent.
bool has_lost_sendings(const TransferLog& log, ShardId shard,
                       std::span<const AuthoritySnapshot> states) {
  const auto has_range = [](const auto& entries, std::uint64_t last_sent,
                            std::uint64_t last_imported) {
    return last_imported <= last_sent ||
           std::cmp_equal(
               std::distance(entries.upper_bound(last_sent), entries.upper_bound(last_imported)),
               last_imported - last_sent);
  };
  return std::ranges::all_of(states, [&](const AuthoritySnapshot& state) {
    const ShardId source{state.metadata.definition->shard()};
    const auto& outbox = state.metadata.transfers.get_sequences(shard);
    const auto& inbox = states[to_number(shard)].metadata.transfers.get_sequences(source);
    const TransferLog::Route empty_route;
    const TransferLog::Route& route =
        log.received.contains(source) ? log.received.at(source) : empty_route;
    return has_range(route.messages, outbox.last_forwarded(), inbox.last_imported()) &&
           has_range(route.groups, outbox.last_sealed_group(), inbox.last_imported_group()) &&
           std::ranges::all_of(inbox.later_imported_groups(), [&](std::uint64_t sequence) {
             return sequence <= outbox.last_sealed_group() || route.groups.contains(sequence);
           });
  });
}

// The repair delivers a sent entry again unless a later import shows that it was consumed. So the
// ranges before a hole count only if no such import can be in the hole.
TransferLog merge_ranges(std::span<const LogRange> ranges, ShardId shard,
                         std::span<const AuthoritySnapshot> states) {
  TransferLog log;
  for (const LogRange& range : ranges) log.add_log(range.log);
  if (has_lost_sendings(log, shard, states)) return log;
  log = {};
  std::multimap<LogIndex, const LogRange*, std::greater<>> latest_ranges;
  for (const LogRange& range : ranges) latest_ranges.emplace(range.last_index, &range);
  LogIndex base_index = states[to_number(shard)].metadata.index;
  for (const auto& [last_index, range] : latest_ranges) {
    if (last_index < base_index) break;
    log.add_log(range->log);
    base_index = std::min(base_index, range->base_index);
  }
  return log;
}

// The selected replica may have started from a snapshot, or have trimmed more than the others.
class TransferReader {
 public:
  TransferReader(storage::FileSystem& file_system, const StoppedShards& shards,
                 const storage::Path& root, const InterruptionCheck& check_interruption)
      : file_system_(file_system),
        shards_(shards),
        root_(root),
        check_interruption_(check_interruption) {}

  std::vector<TransferLog> read_logs() && {
    for (std::uint32_t shard = 0; shard < ranges_.size(); ++shard) read_replicas(shard);
    for (std::uint32_t shard = 0; shard < ranges_.size(); ++shard) {
      for (const LogPrefix& prefix : shards_.logs[shard]) read_archive(shard, prefix);
    }
    return merge_logs();
  }

 private:
  [[nodiscard]] std::vector<TransferLog> merge_logs() const {
    std::vector<TransferLog> logs(ranges_.size());
    for (std::uint32_t shard = 0; shard < logs.size(); ++shard)
      logs[shard] = merge_ranges(ranges_[shard], ShardId{shard}, shards_.states);
    return logs;
  }

  void read_replicas(std::uint32_t shard) {
    const std::vector<LogPrefix>& prefixes = shards_.logs[shard];
    const storage::Path file =
        history::get_checkpoint_file(history::get_history_directory(root_), ShardId{shard});
    const std::uint64_t log_id = storage::DataDirectory(file_system_, {prefixes.front().directory})
                                     .read_identity()
                                     .cluster_id;
    for (const LogPrefix& prefix : prefixes) {
      if (check_interruption_) check_interruption_();
      add_records(shard, prefix, {}, {});
      if (auto state =
              read_history_state(file_system_, file, log_id, shards_.states[shard].metadata))
        add_records(shard, prefix, {}, *std::move(state));
    }
  }

  // An archive may have the city's whole life, so it is read only if a transfer is missing.
  void read_archive(std::uint32_t shard, const LogPrefix& prefix) {
    const storage::Path directory = root_ / "archive" / prefix.directory.filename();
    if (!std::filesystem::is_directory(directory)) return;
    GoodsLedger ledger;
    std::vector<std::string> missing_routes;
    if (TransferRepair(shards_.states, merge_logs()).add_unmatched_entries(ledger, missing_routes))
      return;
    if (check_interruption_) check_interruption_();
    try {
      add_records(shard, prefix, directory, {});
    } catch (const std::runtime_error& error) {
      spdlog::warn("the repair does not use {}: {}", directory.string(), error.what());
    }
  }

  void add_records(std::uint32_t shard, const LogPrefix& prefix,
                   const storage::Path& archive_directory, Authority initial_state) {
    const auto lock = storage::DataDirectory(file_system_, {prefix.directory}).acquire_lock();
    std::vector<LogRange> ranges{{.base_index = initial_state.get_metadata().index}};
    const auto add_record = [&](const ShardMetadata& metadata, const auto&... arguments) {
      if (metadata.index <= prefix.last_index &&
          (archive_directory.empty() || has_unmatched_entry(metadata, shards_.states))) {
        ranges.back().log.add_record(metadata, arguments...);
      }
    };
    const auto end_range = [&](LogIndex last_index, LogIndex next_base_index) {
      ranges.back().last_index = std::min(last_index, prefix.last_index);
      ranges.push_back({.base_index = next_base_index});
    };
    const ReplayedLog log = replay_stored_log(file_system_, {prefix.directory, archive_directory},
                                              add_record, std::move(initial_state), end_range);
    ranges.back().last_index = std::min(log.authority.get_metadata().index, prefix.last_index);
    std::ranges::move(ranges, std::back_inserter(ranges_[shard]));
  }

  storage::FileSystem& file_system_;
  const StoppedShards& shards_;
  const storage::Path& root_;
  const InterruptionCheck& check_interruption_;
  std::vector<std::vector<LogRange>> ranges_ =
      std::vector<std::vector<LogRange>>(shards_.states.size());  // By shard.
};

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
                                            const StoppedShards& shards, const storage::Path& root,
                                            const InterruptionCheck& check_interruption) {
  return TransferReader(file_system, shards, root, check_interruption).read_logs();
}

}  // namespace nimbara::backup
