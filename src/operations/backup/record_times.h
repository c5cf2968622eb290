// Where a wall time lies in a chain's files. A leader's clock may step in either direction, so the
// times of a shard's records need not ascend. They start at the end time of the full file, and a
// shard has each time that they pass upward, and that of its last record.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "operations/backup/backup_file.h"

namespace nimbara::backup {

// The functions take a full file and the files that continue it, and throw as BackupReader.

// Returns the time up to which `files` have the records of every shard.
[[nodiscard]] std::int64_t read_complete_time_us(std::span<const BackupReader> files);

// Includes both of its ends.
struct TimeInterval {
  std::int64_t start_us = 0;
  std::int64_t end_us = 0;
};

// Returns the times for which find_cut has a result, ascending and disjoint.
[[nodiscard]] std::vector<TimeInterval> read_time_intervals(std::span<const BackupReader> files);

struct Cut {
  std::vector<LogIndex> last_indexes;  // By shard.
  // The longest time between a shard's records around the cut, or 0 if none is unusually long.
  std::int64_t irregular_step_us = 0;
};

// Returns each shard's last index before its times pass `time_us`, or no value if a shard lacks
// that time. If they pass it repeatedly, the smallest step counts, since a clock step is a large
// one.
[[nodiscard]] std::optional<Cut> find_cut(std::span<const BackupReader> files,
                                          std::int64_t time_us);

}  // namespace nimbara::backup
