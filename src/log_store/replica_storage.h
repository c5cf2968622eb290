// Maps the stored state of the Raft core to a data directory.
#pragma once

#include "authority/apply/authority.h"
#include "raft/types.h"
#include "storage/data_directory.h"

namespace nimbara {

// Returns a nonzero replica or cluster id.
template <typename RandomSource>
[[nodiscard]] std::uint64_t draw_identifier(RandomSource&& draw_random_number) {
  return std::max<std::uint64_t>(draw_random_number(), 1);
}

// Formats a directory that has no replica files. The checkpoint at index 0 holds `membership`.
// Returns the writer of its log.
std::unique_ptr<storage::LogWriter> format_replica(const storage::DataDirectory& directory,
                                                   const storage::Identity& identity,
                                                   const raft::Membership& membership,
                                                   const raft::Write& first_write);

// Adds the term, the log reset of a snapshot and the entries of `write` to the next sync. The
// snapshot's checkpoint must be durable already.
void add_write(const raft::Write& write, storage::LogWriter& writer);

void store_checkpoint(const storage::DataDirectory& directory,
                      const raft::SnapshotMetadata& metadata, std::string_view state);

// Throws storage::DamageError unless `bytes` is a serialized proto::ShardState at `index`.
[[nodiscard]] proto::ShardState parse_shard_state(std::string_view bytes, LogIndex index);

// Returns an empty record, which Authority::apply rejects, if `bytes` is malformed.
[[nodiscard]] proto::Record parse_record(std::string_view bytes);
// The same, for a `record` in an arena.
void parse_record(std::string_view bytes, proto::Record& record);

struct RecoveredReplica {
  storage::Identity identity;
  raft::StoredState raft_state;
  Authority authority;  // At raft_state.base.
  std::unique_ptr<storage::LogWriter> writer;
};

// Throws storage::DamageError or storage::IoError.
[[nodiscard]] RecoveredReplica recover_replica(const storage::DataDirectory& directory);

}  // namespace nimbara
