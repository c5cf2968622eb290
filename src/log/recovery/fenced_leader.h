// The leader of a shard from a forced recovery until it has verified the cut. It replaces
// LeaderService, so the shard serves, sends and imports nothing. docs/internals/districts.md has
// the protocol.
#pragma once

#include "log/recovery/fence_responder.h"

namespace nimbara::shard {

// Returns whether the leader of `term` may not serve the state `metadata`.
[[nodiscard]] bool is_leader_fenced(const ShardMetadata& metadata, Term term);

class FencedLeader {
 public:
  FencedLeader(Environment& environment, const Authority& authority, RecordLog& log,
               PeerTable& peers, LeaderClock& clock, Term term);

  // `bytes` is a ToReplica.shard_message.
  void handle_request(ConnectionId connection, const std::string& bytes);
  // For a connection that get_links owns.
  void handle_link_message(ConnectionId connection, std::string_view bytes);
  void handle_applied();
  [[nodiscard]] Instant poll();

  [[nodiscard]] ShardLinks& get_links() { return links_; }
  [[nodiscard]] proto::Status::RecoveryFence describe_fence() const;

 private:
  void send_due_requests();

  Environment& environment_;
  const Authority& authority_;
  Term term_;
  RecordProposer proposer_;
  ShardLinks links_;
  FenceResponder responder_{authority_, links_, proposer_};
  std::set<ShardId> awaited_shards_;
  std::set<std::string> gaps_;
  bool is_resuming_ = false;  // FinishReconciliation is proposed.
  RequestTracker<ShardId> requests_ = links_.make_request_tracker<ShardId>();
};

}  // namespace nimbara::shard
