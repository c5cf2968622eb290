// The leader's side of an administrator's requests.
#pragma once

#include <deque>
#include <set>

#include "coordinator/coordinator.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

// Returns whether `address` is the only one of several `members` that the definition lists for its
// shard. Without that member, no other shard, node or gateway could find the shard.
[[nodiscard]] bool is_last_listed_member(const proto::WorldDefinition& definition,
                                         const std::vector<std::string>& members,
                                         const std::string& address);

// Lives for one leadership.
class Administration {
 public:
  Administration(const Authority& authority, PeerTable& peers, RecordProposer& proposer,
                 SessionTable& sessions)
      : authority_(authority), peers_(peers), proposer_(proposer), sessions_(sessions) {}

  void handle_proposal(ConnectionId connection, const proto::Proposal& proposal,
                       bool is_state_full);
  // `bytes` is a ToReplica.row_request.
  void handle_row_request(ConnectionId connection, const std::string& bytes);
  // Refuses unless a node of another name is live and is not draining.
  void handle_drain_request(ConnectionId connection, const proto::DrainNode& request,
                            const coordinator::Coordinator& coordinator);
  // Repeats the reply to a drain request once all its sessions have acknowledged it.
  void handle_drain_acknowledgement(SessionId session);
  // Remembers an administrator's, and tells a gateway whether its own differs from that.
  void handle_token_secret_fingerprint(ConnectionId connection, Role role,
                                       std::uint64_t fingerprint);
  void handle_applied(const proto::Record& record, const ApplyResult& result);

 private:
  struct PendingProposal {
    ConnectionId connection{};
    std::uint64_t request = 0;
    std::string record;  // Serialized without its times.
  };

  struct PendingDrain {
    ConnectionId connection{};
    proto::FromReplica reply;
    std::vector<SessionId> sessions;  // Those that have not acknowledged it.
  };

  [[nodiscard]] std::string find_proposal_error(const proto::Record& record,
                                                const Peer& peer) const;
  void send_reply(const PendingProposal& proposal, proto::Verdict verdict,
                  const std::string& rejection_detail);

  const Authority& authority_;
  PeerTable& peers_;
  RecordProposer& proposer_;
  SessionTable& sessions_;
  std::deque<PendingProposal> pending_proposals_;
  std::vector<PendingDrain> pending_drains_;
  // Those that were told to drain. Their heartbeats show it only a round trip later.
  std::set<SessionId> drained_sessions_;
  // The console's. It counts while that connection is open.
  std::uint64_t token_secret_fingerprint_ = 0;
  std::optional<ConnectionId> fingerprint_connection_;
};

}  // namespace nimbara::shard
