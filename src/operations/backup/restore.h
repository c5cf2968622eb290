// Creates a new cluster directory from a backup, or from the replicas of a stopped cluster.
#pragma once

#include <optional>

#include "operations/backup/city_files.h"
#include "operations/backup/later_access.h"
#include "operations/history/service/erasure_list.h"
#include "operations/launcher/deployment.h"

namespace nimbara::backup {

// What a restore is going to lose.
struct RestoreLosses {
  std::optional<std::int64_t> cut_time_us;  // From a backup: every shard's changes after it.
  std::vector<std::int64_t> end_times_us;   // From replicas: each shard's changes after its own.
  std::vector<std::string> gaps;            // As in RepairedCut.
  std::vector<std::string> repairs;         // RepairedCut::losses.
};

struct RestoreOptions {
  std::filesystem::path source;         // A full file, or the directory of a continuous backup.
  std::filesystem::path directory;      // Absent or empty.
  std::optional<std::int64_t> time_us;  // Without it, the end of the backup.
  // Returns the new cluster's addresses.
  std::function<Deployment(std::size_t shard_count)> make_deployment;
  bool lifts_later_restrictions = false;
  std::optional<std::size_t> shard_count;  // Without it, the districts stay as they are.
  InterruptionCheck check_interruption;
  // Called before the new cluster directory is complete.
  std::function<void(const RestoreLosses&)> report_losses = [](const RestoreLosses&) {};
  // Called once the source is known to be restorable.
  std::function<history::ErasureList()> read_erasures = [] { return history::ErasureList(); };
  // Gets the backup's world and configuration files, before make_deployment is called.
  std::function<void(CityFiles)> receive_files = [](const CityFiles&) {};
  // May call write_cluster_files.
  std::function<void(const ClusterDirectory&)> write_files = [](const ClusterDirectory&) {};
};

struct RestoreResult {
  std::vector<LogIndex> indexes;    // The cut, by shard.
  std::int64_t time_us = 0;         // The cut has the records of every shard up to it.
  std::int64_t latest_time_us = 0;  // The time of its latest record.
  std::size_t history_gap_count = 0;
  std::size_t erased_character_count = 0;
  AccessRestrictions later_restrictions;  // Between RestoreOptions::time_us and the backup's end.
  MemberChanges later_member_changes;     // Likewise.
  std::vector<console::Member> members;   // None has a token.
  std::vector<std::string> districts;     // With RestoreOptions::shard_count: their descriptions.
};

// The cluster has new log ids and credentials, and its sessions are closed. Throws
// std::runtime_error, and then leaves `directory` without files.
RestoreResult restore_cluster(const RestoreOptions& options);
// The same, for a cluster directory as options.source, whose shards it repairs with repair_cut. The
// history starts anew, because the former one may have entries of lost records.
RestoreResult restore_from_replicas(const RestoreOptions& options);

// Creates only a history, which a console of the backup's city continues from that city's log.
// `history_directory` must be absent or empty, and stays so after an error.
void restore_history(const std::filesystem::path& source,
                     const std::filesystem::path& history_directory,
                     const history::ErasureList& erasures,
                     const InterruptionCheck& check_interruption);

}  // namespace nimbara::backup
