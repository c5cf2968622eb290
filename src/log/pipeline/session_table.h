// Attaches simulation nodes to sessions, and tells them the outcome of each applied record.
#pragma once

#include <map>

#include "authority/apply/authority.h"
#include "log/peers/peer_table.h"
#include "log/pipeline/grant_queue.h"
#include "log/pipeline/handler_quarantine.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

// Lives for one leadership. An attachment outlasts its session, so that the records of a stale
// writer reach the state machine.
class SessionTable {
 public:
  SessionTable(Environment& environment, const Authority& authority,
               const RecentGrants& recent_grants, PeerTable& peers, RecordProposer& proposer)
      : environment_(environment),
        authority_(authority),
        recent_grants_(recent_grants),
        peers_(peers),
        proposer_(proposer) {}

  void handle_attach(ConnectionId connection, const proto::Attach& attach);
  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  void handle_grant_receipt(SessionId session, std::uint64_t receipt_number, Duration round_trip);
  // Does nothing unless `root` has yet to be sent to its owner.
  void prioritize_grant(const Object& root);
  // Continues the grants that did not fit their connections' queues.
  [[nodiscard]] Instant poll(Instant now);

  // Returns 0 if the connection is not attached.
  [[nodiscard]] SessionId get_session(ConnectionId connection) const;
  [[nodiscard]] bool is_attached(SessionId session) const { return connections_.contains(session); }
  // Drops the message unless the session is open and attached.
  void send(SessionId session, const proto::FromReplica& message);
  // Returns 0 if the session has been told of all its saved records.
  [[nodiscard]] Sequence take_unreported_sequence(SessionId session);
  [[nodiscard]] bool has_unsent_grants(SessionId session) const {
    return grant_queues_.contains(session);
  }
  // Returns the sessions of which more bytes of an incomplete message have arrived since the last
  // call. Their heartbeats are queued behind that message.
  [[nodiscard]] std::vector<SessionId> collect_sending_sessions();
  // Returns the sessions whose grants wait for a slow link, with the estimated time for the rest.
  [[nodiscard]] std::map<SessionId, Duration> collect_slow_receivers(Instant now) const;
  // Returns the sessions that have attached since the last call.
  [[nodiscard]] std::vector<SessionId> take_new_attachments() {
    return std::exchange(new_attachments_, {});
  }

  // Returns the sessions that have attached or ceased to be attached since the last call.
  [[nodiscard]] std::vector<SessionId> take_attachment_changes() {
    return std::exchange(attachment_changes_, {});
  }
  // For other stages. Returns null unless the session is attached.
  [[nodiscard]] std::shared_ptr<SharedConnection> find_channel(SessionId session);

  // Every node gets the proposer's observations and the saved fences, now and when it attaches.
  void broadcast_observations();
  // Every node gets them, now if they have changed, and when it attaches.
  void set_restrictions(proto::GrowthRestrictions restrictions);
  [[nodiscard]] const proto::GrowthRestrictions& get_restrictions() const { return restrictions_; }
  [[nodiscard]] const proto::Quarantine& get_quarantine() const {
    return quarantine_.get_message();
  }

 private:
  void open_session(ConnectionId connection, const proto::Attach& attach, const Peer& peer);
  void complete_openings(std::uint64_t nonce, const ApplyResult& result);
  void attach_session(ConnectionId connection, const proto::Attach& attach);
  void detach_connection(ConnectionId connection);
  void send_session_closed(ConnectionId connection, SessionId session, const std::string& reason,
                           bool is_drained = false);
  [[nodiscard]] bool can_await_heartbeat(const proto::BatchHeader& header) const;
  void send_saved(SessionId session);
  // Returns nothing if there is neither an observation nor a fence.
  [[nodiscard]] std::optional<proto::FromReplica> describe_observations() const;
  void send_quarantine(ConnectionId connection);
  void broadcast_map();
  void broadcast_definition();
  void queue_grants(const ApplyResult& result);
  void send_grants(SessionId session);

  Environment& environment_;
  const Authority& authority_;
  const RecentGrants& recent_grants_;
  PeerTable& peers_;
  RecordProposer& proposer_;
  std::map<ConnectionId, SessionId> sessions_;
  std::map<SessionId, ConnectionId> connections_;  // The connections of open sessions only.
  std::map<ConnectionId, std::uint64_t> opening_nonces_;
  // The queues of attached sessions; never empty.
  std::map<SessionId, GrantQueue> grant_queues_;
  std::map<SessionId, GrantWindow> grant_windows_;     // The windows of attached sessions.
  HashMap<SessionId, Sequence> unreported_sequences_;  // The sequences of attached sessions.
  // The byte counts of attached connections.
  HashMap<ConnectionId, std::size_t> partial_byte_counts_;
  std::vector<SessionId> new_attachments_;
  std::vector<SessionId> attachment_changes_;
  proto::GrowthRestrictions restrictions_;
  std::string broadcast_observations_;  // The latest such message.
  HandlerQuarantine quarantine_;
};

}  // namespace nimbara::shard
