// Reads a replica's history for `nimbara dump`.
#pragma once

#include <functional>
#include <ostream>

#include "authority/apply/authority.h"
#include "protocol/record.pb.h"
#include "storage/file_system.h"

namespace nimbara {

struct DumpSource {
  storage::Path data_directory;
  storage::Path archive_directory;  // Empty if the replica has no archive.
};

enum class DumpFormat : std::uint8_t {
  binary,      // Each proto::DumpEntry after its byte count as a varint.
  json_lines,  // One object per line, with the rows of movement slices expanded.
};

// Sets the verdict and the grants of `entry` from the latest result of `authority`.
void add_apply_result(const Authority& authority, const ApplyResult& result,
                      proto::DumpEntry& entry);

// Replays the stored entries through an Authority and visits them in index order, the uncommitted
// tail included. Each checkpoint follows the entry at its index. After a gap the next element is a
// checkpoint. It neither modifies nor locks a file. Throws std::runtime_error for damaged data.
void read_dump(storage::FileSystem& file_system, const DumpSource& source,
               const std::function<void(const proto::DumpEntry&)>& visit_entry);

struct ReplayedLog {
  Authority authority;
  Term last_term{};
};

// Gets the state after each accepted record.
using RecordObserver =
    std::function<void(const ShardMetadata&, const proto::Record&, const ApplyResult&)>;

// Gets the index of the replayed state, and that of the checkpoint which follows missing entries.
using GapObserver = std::function<void(LogIndex, LogIndex)>;

// Returns the state after the last element of read_dump, and throws like it. The replay starts
// after `initial_state`, which must be a state of this log, and may precede its checkpoints.
[[nodiscard]] ReplayedLog replay_stored_log(storage::FileSystem& file_system,
                                            const DumpSource& source,
                                            const RecordObserver& observe_record = {},
                                            Authority initial_state = {},
                                            const GapObserver& observe_gap = {});

// Writes the elements of read_dump. Also throws std::runtime_error if `output` fails.
void write_dump(storage::FileSystem& file_system, const DumpSource& source, DumpFormat format,
                std::ostream& output);

}  // namespace nimbara
