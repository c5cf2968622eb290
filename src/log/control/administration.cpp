#include "log/control/administration.h"

#include <fmt/core.h>

#include "authority/state/row_request.h"

namespace nimbara::shard {
namespace {

bool is_import(const proto::Record& record) {
  return record.has_reserve_rows() || record.has_create_rows();
}

bool is_administrative(const proto::Record& record) {
  return record.has_change_definition() || record.has_move_cursor() ||
         record.has_revoke_credential() || record.has_claim_key() || record.has_store_chunk() ||
         record.has_change_console() || is_import(record);
}

std::string serialize_without_times(proto::Record record) {
  record.clear_wall_time_us();
  record.clear_world_time_us();
  record.clear_is_leader_start();
  record.clear_leader_term();
  record.clear_observations();
  return record.SerializeAsString();
}

}  // namespace

bool is_last_listed_member(const proto::WorldDefinition& definition,
                           const std::vector<std::string>& members, const std::string& address) {
  // Shard 0 saves its own addresses.
  if (definition.shard() == 0 || members.size() < 2) return false;
  const auto& listed =
      definition.districts(static_cast<int>(definition.shard())).replica_addresses();
  return std::ranges::all_of(members, [&](const std::string& member) {
    return (std::ranges::count(listed, member) > 0) == (member == address);
  });
}

void Administration::handle_proposal(ConnectionId connection, const proto::Proposal& proposal,
                                     bool is_state_full) {
  const Peer* peer = peers_.find_peer(connection);
  if (peer == nullptr) return;
  PendingProposal pending{connection, proposal.request()};
  if (const std::string error = find_proposal_error(proposal.record(), *peer); !error.empty()) {
    return send_reply(pending, proto::VERDICT_INVALID_OPERATION, error);
  }
  if (is_state_full && is_import(proposal.record())) {
    return send_reply(pending, proto::VERDICT_LIMIT_EXCEEDED,
                      "the shard has reached the limit of its state's size");
  }
  pending.record = serialize_without_times(proposal.record());
  pending_proposals_.push_back(std::move(pending));
  proposer_.propose(proposal.record());
}

void Administration::handle_row_request(ConnectionId connection, const std::string& bytes) {
  proto::RowRequest request;
  if (!request.ParseFromString(bytes))
    return peers_.refuse(connection, "row_request is not a valid RowRequest");
  proto::FromReplica message;
  message.set_row_reply(answer_row_request(authority_.get_state(), request).SerializeAsString());
  peers_.send(connection, message);
}

void Administration::handle_drain_request(ConnectionId connection, const proto::DrainNode& request,
                                          const coordinator::Coordinator& coordinator) {
  std::erase_if(drained_sessions_,
                [&](SessionId id) { return authority_.find_open_session(id) == nullptr; });
  std::erase_if(pending_drains_, [&](const PendingDrain& drain) {
    return drain.connection == connection || peers_.find_peer(drain.connection) == nullptr;
  });
  std::vector<SessionId> named_sessions;
  bool is_awaiting_attachment = false;
  bool has_successor = false;
  for (const auto& [id, session] : authority_.get_metadata().sessions) {
    const coordinator::SessionHealth* health = coordinator.find_health(id);
    if (!sessions_.is_attached(id)) {
      is_awaiting_attachment = is_awaiting_attachment ||
                               (!session.is_closed() && (health == nullptr || !health->failure));
    } else if (session.node_name() == request.node_name()) {
      named_sessions.push_back(id);
    } else if (health != nullptr && !health->failure && !health->is_draining()) {
      has_successor = has_successor || !drained_sessions_.contains(id);
    }
  }
  // A successor may yet attach. After a reply without the name, the client repeats the request.
  if (!has_successor && is_awaiting_attachment) named_sessions.clear();
  proto::FromReplica message;
  proto::DrainNode& reply = *message.mutable_drain_node();
  if (!named_sessions.empty()) reply.set_node_name(request.node_name());
  if (has_successor) {
    drained_sessions_.insert(named_sessions.begin(), named_sessions.end());
    for (const SessionId id : named_sessions) sessions_.send(id, message);
    if (!named_sessions.empty()) pending_drains_.push_back({connection, message, named_sessions});
  } else if (named_sessions.size() > 1) {
    reply.set_refusal(fmt::format(
        "the {} serving nodes of shard {} are all named '{}'; drain one with SIGTERM, and restart "
        "it with another --name",
        named_sessions.size(), authority_.get_metadata().definition->shard(), request.node_name()));
  } else if (!named_sessions.empty()) {
    reply.set_refusal(
        fmt::format("node '{}' is the last serving node of shard {}; start another node first",
                    request.node_name(), authority_.get_metadata().definition->shard()));
  }
  peers_.send(connection, message);
}

void Administration::handle_drain_acknowledgement(SessionId session) {
  for (PendingDrain& drain : pending_drains_) {
    std::erase(drain.sessions, session);
    if (drain.sessions.empty()) peers_.send(drain.connection, drain.reply);
  }
  std::erase_if(pending_drains_, [](const PendingDrain& drain) { return drain.sessions.empty(); });
}

void Administration::handle_token_secret_fingerprint(ConnectionId connection, Role role,
                                                     std::uint64_t fingerprint) {
  if (role == Role::administrator) {
    token_secret_fingerprint_ = fingerprint;
    fingerprint_connection_ = connection;
  }
  proto::FromReplica reply;
  reply.set_is_token_secret_outdated(fingerprint_connection_ &&
                                     peers_.find_peer(*fingerprint_connection_) != nullptr &&
                                     fingerprint != token_secret_fingerprint_);
  peers_.send(connection, reply);
}

void Administration::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (pending_proposals_.empty() || !is_administrative(record) ||
      pending_proposals_.front().record != serialize_without_times(record)) {
    return;
  }
  send_reply(pending_proposals_.front(), result.verdict, result.rejection_detail);
  pending_proposals_.pop_front();
}

std::string Administration::find_proposal_error(const proto::Record& record,
                                                const Peer& peer) const {
  if (!is_administrative(record)) return "an administrator may not propose this type of record";
  if (!record.has_revoke_credential()) return {};
  const std::string& name = record.revoke_credential().name();
  if (name == peer.identity.credential_name) return "a credential can't revoke itself";
  for (const ConnectionId connection : peers_.collect_connections()) {
    const PeerIdentity& identity = peers_.find_peer(connection)->identity;
    if (identity.role == Role::replica && identity.credential_name == name)
      return "the replicas' credential can't be revoked by name; replace the certificate authority";
  }
  return {};
}

void Administration::send_reply(const PendingProposal& proposal, proto::Verdict verdict,
                                const std::string& rejection_detail) {
  proto::FromReplica message;
  proto::ProposalReply& reply = *message.mutable_proposal_reply();
  reply.set_request(proposal.request);
  reply.set_verdict(verdict);
  reply.set_rejection_detail(rejection_detail);
  reply.set_index(to_number(authority_.get_metadata().index));
  peers_.send(proposal.connection, message);
}

}  // namespace nimbara::shard
