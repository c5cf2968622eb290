// Answers KeyRequest: from the state on shard 0, and through shard 0 elsewhere.
#pragma once

#include <map>
#include <set>

#include "log/peers/shard_links.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

// Requesters repeat a request until it is answered. No request changes the directory.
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
  void handle_applied(const proto::Record& record);

 private:
  using RequestKey = std::pair<std::string, std::uint64_t>;  // KeyRequest.key and claim.

  [[nodiscard]] bool is_contested(std::uint64_t claim);
  [[nodiscard]] bool is_observed(const proto::KeyAnswer& answer) const;
  void relay_answer(const proto::KeyAnswer& answer);
  void send_answer(const Requester& requester, const RequestKey& request, ObjectId owner);

  const Authority& authority_;
  PeerTable& peers_;
  ShardLinks& links_;
  RecordProposer& proposer_;
  std::map<RequestKey, std::set<Requester>> requesters_;
  std::map<RequestKey, proto::KeyAnswer> unobserved_answers_;
  LogIndex proposed_index_{};                // The index of the latest ObserveShard.
  HashSet<std::uint64_t> contested_claims_;  // An index of TransferState::contested_key_claims.
  std::uint64_t last_contested_claim_ = 0;
};

}  // namespace nimbara::shard
