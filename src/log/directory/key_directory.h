// Answers KeyRequest: from the state on shard 0, and through shard 0 elsewhere.
#pragma once

#include <map>
#include <set>

#include "log/peers/shard_links.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

// A leader keeps a request until it can answer. No request changes the directory.
class KeyDirectory {
 public:
  struct Requester {
    ConnectionId connection{};
    std::optional<ShardId> shard;  // Present for the leader of another shard.
    auto operator<=>(const Requester&) const = default;
  };

  KeyDirectory(const Authority& authority, PeerTable& peers, ShardLinks& links,
               RecordProposer& proposer)
      : authority_(authority), peers_(peers), links_(links), proposer_(proposer) {}

  void handle_request(const Requester& requester, const proto::KeyRequest& request);
  // A node saves the outcome of a claim, so it gets it only after an ObserveShard is applied.
  void handle_answer(const proto::KeyAnswer& answer);
  // Call it for every applied record.
  void handle_applied(const proto::Record& record);
  // Resends the relayed requests if `shard` is shard 0, whose leader or connection is new.
  void restart_destination(ShardId shard);

 private:
  using RequestKey = std::pair<std::string, std::uint64_t>;  // KeyRequest.key and claim.

  struct WaitingRequest {
    std::set<Requester> requesters;
    std::int64_t expiry_world_time_us = 0;
  };

  [[nodiscard]] bool is_directory() const;
  void keep_request(const Requester& requester, const RequestKey& request);
  void send_request(const RequestKey& request);
  [[nodiscard]] bool is_decided(std::uint64_t claim);
  void answer_decided_claims();
  [[nodiscard]] bool is_contested(std::uint64_t claim);
  [[nodiscard]] bool is_observed(const proto::KeyAnswer& answer) const;
  void relay_answer(const proto::KeyAnswer& answer);
  void send_answer(const Requester& requester, const RequestKey& request, ObjectId owner);

  const Authority& authority_;
  PeerTable& peers_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  // At shard 0 they wait for their claim's decision, and elsewhere for the answer of shard 0.
  std::map<RequestKey, WaitingRequest> waiting_requests_;
  std::size_t open_claim_count_ = 0;  // After the latest record.
  std::int64_t expiry_check_world_time_us_ = 0;
  std::map<RequestKey, proto::KeyAnswer> unobserved_answers_;
  LogIndex proposed_index_{};                // The index of the latest ObserveShard.
  HashSet<std::uint64_t> contested_claims_;  // An index of TransferState::contested_key_claims.
  std::uint64_t last_contested_claim_ = 0;
};

}  // namespace nimbara::shard
