// Reads the shards' states from the data directories of stopped replicas.
#pragma once

#include "authority/state/authority_state.h"
#include "operations/backup/backup_file.h"

namespace nimbara::backup {

// Returns, by shard, the state at the end of the newest log among the subdirectories of
// `data_root`. Throws std::runtime_error if a replica runs or is damaged, or a shard has none.
[[nodiscard]] std::vector<AuthoritySnapshot> read_stopped_shards(
    storage::FileSystem& file_system, const storage::Path& data_root,
    const InterruptionCheck& check_interruption);

}  // namespace nimbara::backup
