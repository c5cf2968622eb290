// Tells a shard after its forced recovery what this shard's state requires of its log.
#pragma once

#include "log/peers/shard_links.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

// It answers only after the FenceShard is applied. From that record on, the dependencies on the
// fenced shard can't grow until it resumes, so even the answer of a deposed leader is complete.
class FenceResponder {
 public:
  FenceResponder(const Authority& authority, ShardLinks& links, RecordProposer& proposer)
      : authority_(authority), links_(links), proposer_(proposer) {}

  // Returns true if it has proposed the FenceShard. The caller must then discard whatever it has
  // received from `source` and not proposed yet.
  bool handle_request(ConnectionId connection, ShardId source, proto::FenceShard request);
  // Call it for every applied FenceShard.
  void handle_applied();

 private:
  struct WaitingRequest {
    ConnectionId connection{};
    proto::FenceShard request;
  };

  [[nodiscard]] std::optional<std::uint64_t> find_unsaved_id(
      ShardId source, const proto::FenceShard& request) const;
  void send_dependencies(ConnectionId connection, ShardId source);

  const Authority& authority_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::set<std::pair<ShardId, std::uint64_t>> proposed_recoveries_;
  std::map<ShardId, WaitingRequest> waiting_requests_;  // By source.
};

}  // namespace nimbara::shard
