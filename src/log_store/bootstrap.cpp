#include "log_store/bootstrap.h"

#include <fmt/core.h>

#include "authority/apply/authority.h"
#include "log_store/replica_storage.h"

namespace nimbara {
namespace {

constexpr Term first_term{1};

raft::Write make_first_write(const proto::CreateWorld& world, WallTime wall_time,
                             const std::vector<std::string>& log_readers) {
  constexpr LogIndex first_index{1};
  proto::Record record;
  record.set_wall_time_us(to_microseconds(wall_time.time_since_epoch()));
  *record.mutable_create_world() = world;
  const ApplyResult result = Authority().apply(first_index, record);
  if (result.verdict != proto::VERDICT_ACCEPTED) {
    throw std::runtime_error(fmt::format("the world is invalid: {}", result.rejection_detail));
  }
  raft::Write write{.term = first_term};
  const auto append_record = [&] {
    write.entries.push_back({LogIndex{write.entries.size() + 1}, first_term,
                             raft::EntryType::command,
                             std::make_shared<const std::string>(record.SerializeAsString())});
  };
  append_record();
  for (const std::string& reader : log_readers) {
    record.mutable_move_cursor()->set_reader(reader);
    record.mutable_move_cursor()->set_index(to_number(first_index));
    append_record();
  }
  return write;
}

// Returns the cluster id.
std::uint64_t format_shard(std::span<const InitialReplica> replicas, raft::Write first_write,
                           const std::function<std::uint64_t()>& draw_random_number) {
  raft::Membership membership;
  for (const InitialReplica& replica : replicas) {
    membership.push_back(
        {raft::ReplicaId{draw_identifier(draw_random_number)}, replica.address, true});
  }
  if (!raft::decode_membership(raft::encode_membership(membership))) {
    throw std::runtime_error(
        fmt::format("a shard needs 1 to {} replicas with distinct addresses; {} were given",
                    raft::max_member_count, replicas.size()));
  }
  if (first_write.snapshot) first_write.snapshot->metadata.membership = membership;

  std::vector<storage::DataDirectory> directories;
  std::vector<std::unique_ptr<storage::DirectoryLock>> locks;
  for (const InitialReplica& replica : replicas) {
    const auto& directory = directories.emplace_back(
        *replica.file_system, storage::StorageOptions{replica.data_directory});
    locks.push_back(directory.acquire_lock());
    if (directory.has_replica_files()) {
      throw std::runtime_error(
          fmt::format("{} already holds a replica", replica.data_directory.string()));
    }
  }
  const std::uint64_t cluster_id = draw_identifier(draw_random_number);
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (const auto& snapshot = first_write.snapshot) {
      store_checkpoint(directories[index], snapshot->metadata, *snapshot->state);
    }
    format_replica(directories[index], {cluster_id, to_number(membership[index].id)}, membership,
                   first_write);
  }
  return cluster_id;
}

}  // namespace

void bootstrap_shard(std::span<const InitialReplica> replicas, const proto::CreateWorld& world,
                     WallTime wall_time, const std::function<std::uint64_t()>& draw_random_number,
                     const std::vector<std::string>& log_readers) {
  format_shard(replicas, make_first_write(world, wall_time, log_readers), draw_random_number);
}

std::uint64_t bootstrap_restored_shard(std::span<const InitialReplica> replicas, LogIndex index,
                                       const std::string& state,
                                       const std::function<std::uint64_t()>& draw_random_number) {
  raft::Write write{.term = first_term};
  write.snapshot = raft::Snapshot{{index, first_term}, std::make_shared<const std::string>(state)};
  return format_shard(replicas, std::move(write), draw_random_number);
}

}  // namespace nimbara
