// Removes the obsolete files of a continuous backup.
#pragma once

#include "core/time.h"
#include "operations/backup/backup_set.h"

namespace nimbara::backup {

// Removes the files that no restore needs within `retention` before `end_time_us`, or before the
// present if that is earlier. Those restores also need the copy of the history that
// find_history_chain selects, and the increments since. Also keeps the newest chain that has a copy
// of the history, the newest whose full file has the console's database, and the last copy of each
// console database that another has replaced. `has_console_copy` tells that the newest file has
// that database, which saves reading it.
void prune_backups(storage::FileSystem& file_system, const storage::Path& directory,
                   std::int64_t end_time_us, Duration retention, bool has_console_copy = false);

}  // namespace nimbara::backup
