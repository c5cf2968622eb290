// Online backups of a city. docs/operations/backup.md describes them.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "core/time.h"
#include "net/credentials.h"
#include "operations/backup/space_limit.h"

namespace nimbara::backup {

struct ContinuousOptions {
  Duration increment_interval = 10s;
  Duration full_interval = 24h;
  Duration retention = 24h * 7;
  SpaceLimits space;
};

struct BackupOptions {
  std::vector<std::string> replica_addresses;  // The replicas of shard 0.
  net::Credentials credentials;                // An administrator's.
  std::filesystem::path history_database;      // Included whenever that file exists.
  std::filesystem::path erasure_file;  // Unless empty, its entries are copied beside `output`.
  bool is_for_restore = false;  // Also copies the log's erasure list, and warns if it has no staff.
  bool omits_history = false;   // Saves only the sequences of its new entries.
  std::filesystem::path output;  // A new file, or a directory if `continuous`.
  std::optional<ContinuousOptions> continuous;
  std::filesystem::path cluster_directory;  // Unless empty, its world files are included.
  bool uses_bucket = false;  // With `continuous`: uploads to the bucket of cluster_directory.
  Duration timeout = 60s;    // The timeout of each wait for the cluster, unless `continuous`.
};

// Returns the time up to which it has saved the records of every shard. A continuous backup returns
// at SIGTERM or SIGINT. Throws std::runtime_error if it has written no file by then, and leaves no
// partial one.
std::int64_t run_backup(const BackupOptions& options);

}  // namespace nimbara::backup
