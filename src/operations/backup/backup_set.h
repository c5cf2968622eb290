// The files of a backup: one full file, or the directory of a continuous backup.
#pragma once

#include <optional>
#include <vector>

#include "core/time.h"
#include "operations/backup/backup_file.h"

namespace nimbara::backup {

struct BackupChain {
  std::vector<BackupReader> files;  // A full file, then files that each continue the previous one.
  std::string error;  // Why the next file does not continue it, if one exists and is not full.
  // The errors of the damaged files that the chain does not need.
  std::vector<std::string> skipped_errors;
  std::vector<BackupReader> detached_files;  // Later increments that continue a missing file.
};

// Returns one chain for each full file with an intact manifest, oldest first. Throws if there is
// none.
[[nodiscard]] std::vector<BackupChain> list_chains(
    storage::FileSystem& file_system, const storage::Path& source,
    const InterruptionCheck& check_interruption = {});

// Returns the files that a restore to `time_us` may read; without it, to the latest time. Throws
// std::runtime_error, with the retained intervals, if no chain has the records of every shard up to
// that time, or if the latest files are unusable. A full file is restored whole, so `time_us` may
// be before its end if it is that file's own time.
[[nodiscard]] std::vector<BackupReader> select_files(const std::vector<BackupChain>& chains,
                                                     std::optional<std::int64_t> time_us);

// Returns `files`, a result of select_files. If their full file has no current copy of the
// history, the result starts from the nearest adjacent chain that has one, unless a file in between
// is damaged.
[[nodiscard]] std::vector<BackupReader> extend_to_history(const std::vector<BackupChain>& chains,
                                                          const std::vector<BackupReader>& files);

// Returns the times that the chains can restore, one interval or instant per line, and then
// their errors.
[[nodiscard]] std::string describe_restorable_times(const std::vector<BackupChain>& chains);

// Reads every block, and returns the error of each damaged file. Truncates each chain before its
// first damaged file, and removes it if that is its full file.
[[nodiscard]] std::vector<std::string> verify_chains(std::vector<BackupChain>& chains);

struct PruningOptions {
  bool has_console_copy = false;  // The newest file has the console's database; saves reading it.
  // Keeps an earlier chain if a later full file has a damaged block. Set it unless a full file has
  // just been written.
  bool verifies_full_file = false;
};

// Removes the files of a continuous backup that no restore needs within `retention` before
// `end_time_us`, or before the present if that is earlier. Keeps the newest chain that has a copy
// of the history, and the newest whose full file has the console's database. Also keeps the last
// copy of each console database that another has replaced.
void prune_backups(storage::FileSystem& file_system, const storage::Path& directory,
                   std::int64_t end_time_us, Duration retention, PruningOptions options = {});

}  // namespace nimbara::backup
