#include "log_store/replica_storage.h"

#include <fmt/core.h>

#include "objects/state_codec.h"

namespace nimbara {
namespace {

// A replica that has yet to join has no membership, which is stored as no bytes.
raft::Membership decode_stored_membership(std::string_view bytes) {
  if (bytes.empty()) return {};
  auto membership = raft::decode_membership(bytes);
  if (!membership) throw storage::DamageError("the checkpoint has an invalid membership");
  return std::move(*membership);
}

raft::Entry decode_stored_entry(const storage::Frame& frame) {
  const raft::EntryType type{frame.entry_type};
  if (type > raft::EntryType::membership ||
      (type == raft::EntryType::membership && !raft::decode_membership(frame.payload))) {
    throw storage::DamageError(
        fmt::format("entry {} has an unknown type or an invalid membership; its type is {}",
                    to_number(frame.index), frame.entry_type));
  }
  return {frame.index, frame.term, type, std::make_shared<const std::string>(frame.payload)};
}

}  // namespace

std::unique_ptr<storage::LogWriter> format_replica(const storage::DataDirectory& directory,
                                                   const storage::Identity& identity,
                                                   const raft::Membership& membership,
                                                   const raft::Write& first_write) {
  store_checkpoint(directory, {.membership = membership}, "");
  auto writer = directory.create_log(identity.replica_id);
  add_write(first_write, *writer);
  writer->sync(LogIndex{});
  directory.write_identity(identity);
  return writer;
}

void add_write(const raft::Write& write, storage::LogWriter& writer) {
  if (write.term) {
    std::string hard_state;
    storage::append_integer(hard_state, *write.term);
    writer.add_hard_state(hard_state);
  }
  if (write.snapshot) {
    writer.add_reset({write.snapshot->metadata.index, write.snapshot->metadata.term});
  }
  for (const raft::Entry& entry : write.entries) {
    writer.add_entry({entry.index, entry.term}, to_number(entry.type), *entry.payload);
  }
}

void store_checkpoint(const storage::DataDirectory& directory,
                      const raft::SnapshotMetadata& metadata, std::string_view state) {
  const std::string membership =
      metadata.membership.empty() ? std::string() : raft::encode_membership(metadata.membership);
  directory.write_checkpoint({{metadata.index, metadata.term}, membership, state});
}

proto::ShardState parse_shard_state(std::string_view bytes, LogIndex index) {
  proto::ShardState state;
  if (!merge_encoded_state(bytes, state) || state.index() != to_number(index)) {
    throw storage::DamageError(
        fmt::format("the state at index {} is not a valid ShardState", to_number(index)));
  }
  return state;
}

proto::Record parse_record(std::string_view bytes) {
  proto::Record record;
  parse_record(bytes, record);
  return record;
}

void parse_record(std::string_view bytes, proto::Record& record) {
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) record.Clear();
}

RecoveredReplica recover_replica(const storage::DataDirectory& directory) {
  RecoveredReplica replica{directory.read_identity()};
  storage::RecoveredLog log = directory.recover_log(replica.identity.replica_id);
  const auto checkpoint = storage::decode_checkpoint(log.checkpoint_bytes, "checkpoint");
  replica.writer = std::move(log.writer);

  raft::StoredState& state = replica.raft_state;
  state.base = {checkpoint.position.index, checkpoint.position.term,
                decode_stored_membership(checkpoint.metadata)};
  if (state.base.index != LogIndex{}) {
    const proto::ShardState shard_state = parse_shard_state(checkpoint.state, state.base.index);
    std::string().swap(log.checkpoint_bytes);  // Otherwise the load would hold three copies.
    replica.authority = Authority(shard_state, GroupCheck::summary);
  }
  if (std::string_view hard_state = log.contents.hard_state; !hard_state.empty()) {
    state.term = storage::take_integer<Term>(hard_state);
  }
  storage::SegmentReader reader = directory.make_reader(replica.identity.replica_id);
  for (const storage::EntryLocation& location : log.contents.get_entries_after(state.base.index)) {
    state.entries.push_back(decode_stored_entry(reader.read_entry(location)));
  }
  return replica;
}

}  // namespace nimbara
