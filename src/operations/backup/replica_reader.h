// Reads the shards' states from the data directories of stopped replicas.
#pragma once

#include "authority/repair/transfer_log.h"
#include "authority/state/authority_state.h"
#include "operations/backup/backup_file.h"

namespace nimbara::backup {

// The records of a data directory that equal those of its shard's selected log.
struct LogPrefix {
  storage::Path directory;
  LogIndex last_index{};
};

// Both lists are indexed by shard.
struct StoppedShards {
  std::vector<AuthoritySnapshot> states;
  std::vector<std::vector<LogPrefix>> logs;  // The selected one is first.
};

// Returns the state at the end of the log that has served the latest record, among the
// subdirectories of `data_root`. Throws std::runtime_error if a replica runs or is damaged, or a
// shard has none.
[[nodiscard]] StoppedShards read_stopped_shards(storage::FileSystem& file_system,
                                                const storage::Path& data_root,
                                                const InterruptionCheck& check_interruption);

// Also uses the history's checkpoints and the archives in the cluster directory `root`, if it has
// any.
[[nodiscard]] std::vector<TransferLog> read_transfer_logs(
    storage::FileSystem& file_system, const StoppedShards& shards, const storage::Path& root,
    const InterruptionCheck& check_interruption);

}  // namespace nimbara::backup
