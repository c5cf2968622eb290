// Blocking requests of an administrator to the log leader.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/ids.h"
#include "net/credentials.h"
#include "protocol/peer.pb.h"

namespace nimbara {

// Keeps its connections between queries, on a thread of its own.
class StatusClient {
 public:
  StatusClient(const std::vector<std::string>& replica_addresses,
               const net::Credentials& credentials,
               std::optional<ShardId> expected_shard = std::nullopt,
               const std::map<std::string, std::string>& dial_overrides = {});
  ~StatusClient();

  // These return the leader's answer, or no value if no leader answers within `timeout`. Calls must
  // not overlap.
  [[nodiscard]] std::optional<proto::Status> fetch_status(const proto::StatusRequest& request,
                                                          Duration timeout);
  [[nodiscard]] std::optional<proto::RemoveReplicaReply> remove_replica(const std::string& address,
                                                                        Duration timeout);
  // After a leader change the record is proposed again. Without an answer it may still be applied.
  [[nodiscard]] std::optional<proto::ProposalReply> propose(proto::Record record, Duration timeout);
  // Waits for the sessions that have yet to attach to a new leader.
  [[nodiscard]] std::optional<proto::DrainNode> drain_node(const std::string& node_name,
                                                           Duration timeout);
  // Call it after an accepted drain_node, which only forwards the request. Returns whether the node
  // has acknowledged it within `timeout`. Make no other call in between.
  [[nodiscard]] bool wait_for_drain_start(Duration timeout);
  // For any request that has exactly one reply. A gateway's connection gets other messages too, so
  // it needs `reply_type`.
  [[nodiscard]] std::optional<proto::FromReplica> send_request(
      proto::ToReplica request, Duration timeout,
      std::optional<proto::FromReplica::TypeCase> reply_type = std::nullopt);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Makes one query with a new StatusClient.
[[nodiscard]] std::optional<proto::Status> fetch_status(
    const std::vector<std::string>& replica_addresses, const net::Credentials& credentials,
    const proto::StatusRequest& request, Duration timeout);

}  // namespace nimbara
