// Where a wall time lies in a chain's files. A leader's clock may step in either direction, so the
// times of a shard's records need not ascend.
#pragma once

#include <span>
#include <vector>

#include "operations/backup/backup_file.h"

namespace nimbara::backup {

// Returns the time up to which `files` have the records of every shard.
[[nodiscard]] std::int64_t read_complete_time_us(std::span<const BackupReader> files);

// Returns each shard's last index before its times pass `time_us`, but at least the end of the full
// file. If they pass it repeatedly, the smallest step counts, since a clock step is a large one.
// Throws std::runtime_error if the increments of a shard end before that time.
[[nodiscard]] std::vector<LogIndex> find_cut(std::span<const BackupReader> files,
                                             std::int64_t time_us);

}  // namespace nimbara::backup
