// Computes the console's table at the end of a backup file, without the rest of the state.
#pragma once

#include "authority/state/console_table.h"
#include "operations/backup/backup_set.h"

namespace nimbara::backup {

// It continues past earlier files that are damaged or missing, without their changes. Throws
// storage::DamageError if `file` is damaged, or if no full file of its cluster is intact.
[[nodiscard]] ConsoleTable replay_console_table(const std::vector<BackupChain>& chains,
                                                const BackupReader& file);

}  // namespace nimbara::backup
