// The files of a backup: one full file, or the directory of a continuous backup.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "operations/backup/backup_file.h"

namespace nimbara::backup {

struct BackupChain {
  std::vector<BackupReader> files;  // A full file, then files that each continue the previous one.
  std::string error;  // Why the next file does not continue it, if one exists and is not full.
  // The errors of the damaged files that the chain does not need.
  std::vector<std::string> skipped_errors;
  std::vector<BackupReader> detached_files;  // Later increments that continue a missing file.
};

// The error of each file that is known to be damaged.
using DamagedFiles = std::map<storage::Path, std::string>;

// Returns one chain for each full file with an intact manifest, oldest first. Throws
// storage::DamageError if there is none.
[[nodiscard]] std::vector<BackupChain> list_chains(storage::FileSystem& file_system,
                                                   const storage::Path& source,
                                                   const InterruptionCheck& check_interruption = {},
                                                   const DamagedFiles& damaged_files = {});

// Calls `read_chains` with the result of list_chains. If that meets a damaged or pruned file, calls
// it again with the chains that remain without the file.
void read_intact_chains(storage::FileSystem& file_system, const storage::Path& source,
                        const InterruptionCheck& check_interruption,
                        const std::function<void(const std::vector<BackupChain>&)>& read_chains);

// Returns whether the chain `index` starts at the cut where the previous one ends.
[[nodiscard]] bool is_adjacent_chain(const std::vector<BackupChain>& chains, std::size_t index);

// Returns the files of the chain `index`, and the increments of the adjacent chains after it.
[[nodiscard]] std::vector<BackupReader> list_continued_files(const std::vector<BackupChain>& chains,
                                                             std::size_t index);

// Returns whether `file` has a copy of the history, and no damaged block before that.
[[nodiscard]] bool has_history(const BackupReader& file);

// Returns the nearest adjacent chain at or before `index` whose copy of the history reaches its
// start, or else the nearest one with any copy. Ignores the full files in `unusable_paths`.
[[nodiscard]] std::optional<std::size_t> find_history_chain(
    const std::vector<BackupChain>& chains, std::size_t index,
    const std::set<storage::Path>& unusable_paths = {});

struct RestorePoint {
  std::size_t chain_index = 0;
  std::vector<LogIndex> last_indexes;  // The cut, in the files of list_continued_files.
};

// Without `time_us`, returns the end of the backup. Throws std::runtime_error, with the restorable
// times, if those lack `time_us`, or if the latest files are unusable.
[[nodiscard]] RestorePoint select_restore_point(const std::vector<BackupChain>& chains,
                                                std::optional<std::int64_t> time_us);

// Returns the times that select_restore_point accepts, one interval or instant per line, and then
// the errors of the chains.
[[nodiscard]] std::string describe_restorable_times(const std::vector<BackupChain>& chains);

struct Verification {
  std::string description;  // As describe_restorable_times.
  bool has_errors = false;
};

// Reads every block of every file.
[[nodiscard]] Verification verify_backup(storage::FileSystem& file_system,
                                         const storage::Path& source);

}  // namespace nimbara::backup
