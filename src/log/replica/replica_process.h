// A log replica: Raft, its files and the Authority, with a ShardService for the other roles.
#pragma once

#include <functional>
#include <memory>

#include "authority/apply/authority.h"
#include "core/process.h"
#include "log/replica/shard_service.h"
#include "raft/types.h"
#include "storage/data_directory.h"

namespace nimbara {

struct ReplicaOptions {
  storage::StorageOptions storage;  // The data and archive directories, and the log's sizes.
  // "HOST:PORT" at which the other processes dial this replica, as given to bootstrap_shard.
  std::string address;
  // Replicas through which an empty or damaged directory joins the shard. May include `address`.
  std::vector<std::string> join_addresses;
  // A checkpoint starts after this many bytes of applied records.
  std::uint64_t checkpoint_interval_byte_count = std::uint64_t{64} << 20U;
  // Declares this disk current, for a shard that has lost a voter for good and then restarted. If
  // the disk is an old copy, saved records are lost.
  bool is_recovery_forced = false;
  raft::Options raft;  // Timeouts and limits. The replica sets its id, addresses and seed.
  ShardServiceOptions service;
  // Called after each applied entry. `result` is null for an entry of Raft itself.
  std::function<void(const raft::Entry& entry, const ApplyResult* result)> observe_applied_entry;
};

class ReplicaProcess final : public Process {
 public:
  // Locks and recovers the data directory. Throws std::runtime_error if it is in use, unreadable or
  // of another format version, or if it is empty or damaged and no join address is given.
  // Background jobs use `file_system` and may outlive this object; their completions may not.
  ReplicaProcess(Environment& environment, storage::FileSystem& file_system,
                 ReplicaOptions options);
  ~ReplicaProcess() override;

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override;

  [[nodiscard]] const Authority& get_authority() const;
  [[nodiscard]] HealthReport report_health() const;
  [[nodiscard]] raft::Status get_raft_status() const;
  [[nodiscard]] std::vector<raft::MemberStatus> describe_members() const;
  [[nodiscard]] const storage::Identity& get_identity() const;
  // Appends a serialized proto::Record past the ShardService; ignored unless this replica leads.
  void propose(std::string record);
  [[nodiscard]] proto::RemoveReplicaReply remove_replica(const std::string& address);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nimbara
