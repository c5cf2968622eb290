// The subcommands `console`, `history`, `backup`, `verify-backup` and `restore`.
#pragma once

#include "cli/bucket_access.h"
#include "cli/commands.h"
#include "cli/console_server.h"
#include "operations/backup/backup.h"

namespace nimbara::cli {

// ---- history_commands.cpp

struct ConsoleArguments {
  AdministratorAccess cluster;
  std::filesystem::path configuration_file;  // Empty: the directory's cluster.toml, if it has one.
  ConsoleServerArguments server;
  std::filesystem::path history_backup;  // Unless empty, the source of a missing history.
};

struct HistoryArguments {
  std::string object;
  std::filesystem::path directory = default_cluster_directory;
  std::int64_t since_us = 0;
  std::size_t limit = 1'000;
  bool is_json = false;
};

// --replicas, or else the cluster directory's replicas of shard 0. It asks no replica.
[[nodiscard]] std::vector<std::string> get_first_shard_addresses(
    const AdministratorAccess& cluster);

void run_console(const ConsoleArguments& arguments);
void run_history(const HistoryArguments& arguments);

// ---- backup_commands.cpp

struct BackupArguments {
  AdministratorAccess cluster;
  std::filesystem::path output;  // Empty: the city's own continuous backup.
  bool is_continuous = false;
  backup::ContinuousOptions continuous;
  bool omits_history = false;
  double timeout_s = 60;
};

struct VerifyBackupArguments {
  std::filesystem::path source;
  BucketArguments bucket;
};

struct RestoreArguments : DeploymentArguments {
  std::filesystem::path source;
  std::filesystem::path directory;
  std::optional<std::int64_t> time_us;
  bool lifts_later_bans = false;
  std::filesystem::path erasure_file;
  bool omits_erasures = false;
  bool is_from_replicas = false;  // `source` is a cluster directory.
  std::optional<std::size_t> shard_count;
  BucketArguments bucket;
  bool uses_configuration = false;
};

// Creates `history_directory` from the backup `source`, which may be in the bucket of
// `cluster_directory`.
void restore_history(const std::filesystem::path& source,
                     const std::filesystem::path& cluster_directory,
                     const std::filesystem::path& history_directory,
                     const std::function<bool()>& is_interrupted);
void run_backup(const BackupArguments& arguments);
void run_verify_backup(const VerifyBackupArguments& arguments);
void run_restore(const RestoreArguments& arguments);

}  // namespace nimbara::cli
