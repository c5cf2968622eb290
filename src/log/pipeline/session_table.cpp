#include "log/pipeline/session_table.h"

#include <fmt/core.h>

#include "coordinator/failure_detector.h"
#include "objects/data_prefetch.h"
#include "protocol/codec/heartbeat.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_node_name_byte_count = 256;
// Far fewer than the steps that a node may be ahead of the log.
constexpr std::int64_t max_unreported_slot_count = 2;

std::string describe_closure(const proto::Record& record, const ApplyResult& result) {
  if (result.has_closed_sessions) return "a forced recovery has outdated its objects";
  if (record.has_takeover()) return proto::Takeover::Reason_Name(record.takeover().reason());
  return fmt::format("{}: {}", proto::Verdict_Name(result.verdict), result.rejection_detail);
}

}  // namespace

void SessionTable::handle_attach(ConnectionId connection, const proto::Attach& attach) {
  const Peer* peer = peers_.find_peer(connection);
  if (peer == nullptr) return;
  const SessionId id{attach.session()};
  const proto::Session* session = authority_.find_open_session(id);
  if (id == SessionId{}) {
    open_session(connection, attach, *peer);
  } else if (session == nullptr) {
    send_session_closed(connection, id, "the session ended while its node was not attached");
  } else if (session->credential_name() != peer->identity.credential_name) {
    peers_.refuse(connection,
                  fmt::format("session {} belongs to another credential", session->id()));
  } else {
    attach_session(connection, attach);
  }
}

void SessionTable::handle_disconnect(ConnectionId connection) {
  detach_connection(connection);
  opening_nonces_.erase(connection);
}

void SessionTable::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (record.has_open_session()) complete_openings(record.open_session().nonce(), result);
  const SessionId writer{record.session_record().session()};
  if (result.verdict == proto::VERDICT_ACCEPTED && is_attached(writer)) {
    unreported_sequences_[writer] = Sequence{record.session_record().sequence()};
    if (!record.session_record().has_handoff() &&
        !can_await_heartbeat(record.session_record().batch().header())) {
      send_saved(writer);
    }
  }
  std::vector<SessionId> closed_sessions;
  if (result.closed_session != SessionId{} || result.has_closed_sessions) {
    for (const auto& [session, connection] : connections_) {
      if (authority_.find_open_session(session) == nullptr) closed_sessions.push_back(session);
    }
  }
  for (const SessionId session : closed_sessions) {
    const auto entry = connections_.extract(session);
    attachment_changes_.push_back(session);
    grant_queues_.erase(entry.key());
    grant_windows_.erase(entry.key());
    unreported_sequences_.erase(entry.key());
    send_session_closed(
        entry.mapped(), entry.key(), describe_closure(record, result),
        record.has_takeover() && record.takeover().reason() == proto::Takeover::REASON_DRAINED);
  }
  if (quarantine_.handle_applied(record, result, authority_.get_metadata().definition->version())) {
    for (const auto& [session, connection] : connections_) send_quarantine(connection);
  }
  if (record.has_fence_shard()) broadcast_observations();
  if (result.has_map_changed) broadcast_map();
  if (result.has_definition_changed) broadcast_definition();
  queue_grants(result);
}

void SessionTable::handle_grant_receipt(SessionId session, std::uint64_t receipt_number,
                                        Duration round_trip) {
  const auto window = grant_windows_.find(session);
  if (window != grant_windows_.end())
    window->second.record_receipt(receipt_number, round_trip, environment_.get_time());
}

void SessionTable::prioritize_grant(const Object& root) {
  const auto queue = grant_queues_.find(root.session);
  if (queue != grant_queues_.end()) queue->second.prioritize_root(root);
}

Instant SessionTable::poll(Instant now) {
  for (auto entry = grant_queues_.begin(); entry != grant_queues_.end();) {
    send_grants((entry++)->first);
  }
  return grant_queues_.empty() ? Instant::max() : now + chunk_interval;
}

void SessionTable::set_restrictions(proto::GrowthRestrictions restrictions) {
  if (restrictions.SerializeAsString() == restrictions_.SerializeAsString()) return;
  proto::FromReplica message;
  *message.mutable_restrictions() = restrictions_ = std::move(restrictions);
  for (const auto& [session, connection] : connections_) peers_.send(connection, message);
}

void SessionTable::broadcast_observations() {
  const std::optional<proto::FromReplica> message = describe_observations();
  if (!message) return;
  const std::string bytes = message->SerializeAsString();
  if (std::exchange(broadcast_observations_, bytes) == bytes) return;
  for (const auto& [session, connection] : connections_) peers_.send_serialized(connection, bytes);
}

std::optional<proto::FromReplica> SessionTable::describe_observations() const {
  proto::FromReplica message;
  proto::Observations& observations = *message.mutable_observations();
  proposer_.get_observations().append_all_positions(*observations.mutable_positions());
  for (const auto& [shard, sequences] : authority_.get_metadata().transfers.sequences) {
    if (sequences.fence_term() != 0)
      *observations.add_fences() = make_observation(to_number(shard), sequences.fence_term(), 0);
  }
  if (const auto& recoveries = authority_.get_metadata().lineage.recoveries(); !recoveries.empty())
    *observations.mutable_last_recovery() = *recoveries.rbegin();
  return observations.ByteSizeLong() == 0 ? std::nullopt : std::optional(message);
}

SessionId SessionTable::get_session(ConnectionId connection) const {
  const auto entry = sessions_.find(connection);
  return entry == sessions_.end() ? SessionId{} : entry->second;
}

std::shared_ptr<SharedConnection> SessionTable::find_channel(SessionId session) {
  const auto entry = connections_.find(session);
  const Peer* peer = entry == connections_.end() ? nullptr : peers_.find_peer(entry->second);
  return peer == nullptr ? nullptr : peer->channel;
}

Sequence SessionTable::take_unreported_sequence(SessionId session) {
  const auto entry = unreported_sequences_.find(session);
  return entry == unreported_sequences_.end() ? Sequence{} : std::exchange(entry->second, {});
}

std::vector<SessionId> SessionTable::collect_sending_sessions() {
  std::vector<SessionId> sessions;
  for (const auto& [session, connection] : connections_) {
    const std::size_t byte_count = environment_.get_partial_byte_count(connection);
    if (std::exchange(partial_byte_counts_[connection], byte_count) != byte_count && byte_count > 0)
      sessions.push_back(session);
  }
  return sessions;
}

std::map<SessionId, Duration> SessionTable::collect_slow_receivers(Instant now) const {
  std::map<SessionId, Duration> sessions;
  for (const auto& [session, queue] : grant_queues_) {
    if (grant_windows_.at(session).is_slow())
      sessions[session] = queue.estimate_remaining_time(now);
  }
  return sessions;
}

// A record that is no batch has slot 0.
bool SessionTable::can_await_heartbeat(const proto::BatchHeader& header) const {
  if (header.slot() == 0) return false;
  const Duration reply_time =
      std::chrono::microseconds{proposer_.get_world_time_us()} + node_heartbeat_interval;
  const std::int64_t reply_slot =
      reply_time / coordinator::get_step_duration(authority_.get_metadata());
  return std::cmp_greater_equal(header.slot(), reply_slot - max_unreported_slot_count);
}

void SessionTable::send_saved(SessionId session) {
  const Sequence sequence = take_unreported_sequence(session);
  if (sequence == Sequence{}) return;
  proto::FromReplica message;
  message.mutable_saved()->set_sequence(to_number(sequence));
  peers_.send(connections_.at(session), message);
}

void SessionTable::send(SessionId session, const proto::FromReplica& message) {
  // The node ignores the id of a message until it knows that its consumption is saved.
  if (message.has_message()) send_saved(session);
  const auto entry = connections_.find(session);
  if (entry != connections_.end()) peers_.send(entry->second, message);
}

void SessionTable::open_session(ConnectionId connection, const proto::Attach& attach,
                                const Peer& peer) {
  if (attach.node_name().size() > max_node_name_byte_count) {
    peers_.refuse(connection, fmt::format("node_name has {} bytes; the limit is {}",
                                          attach.node_name().size(), max_node_name_byte_count));
    return;
  }
  opening_nonces_[connection] = attach.nonce();
  proto::Record record;
  proto::OpenSession& open = *record.mutable_open_session();
  open.set_node_name(attach.node_name());
  open.set_is_first_session(attach.is_first_session());
  open.set_credential_name(peer.identity.credential_name);
  open.set_nonce(attach.nonce());
  proposer_.propose(std::move(record));
}

void SessionTable::complete_openings(std::uint64_t nonce, const ApplyResult& result) {
  std::vector<ConnectionId> connections;
  for (const auto& [connection, opening_nonce] : opening_nonces_) {
    if (opening_nonce == nonce) connections.push_back(connection);
  }
  for (const ConnectionId connection : connections) {
    opening_nonces_.erase(connection);
    if (result.opened_session == SessionId{}) {
      peers_.refuse(connection, result.rejection_detail);
      continue;
    }
    proto::Attach resume;
    resume.set_session(to_number(result.opened_session));
    handle_attach(connection, resume);
  }
}

void SessionTable::attach_session(ConnectionId connection, const proto::Attach& attach) {
  const SessionId session{attach.session()};
  const auto previous = connections_.find(session);
  if (previous != connections_.end()) {
    // An Attach that crossed a leader change is followed by a second one. The first was answered,
    // and a repeated Grant would carry state that the node has since advanced.
    if (previous->second == connection) return;
    // `attach` may be a delayed one, while the node uses the previous connection. Its heartbeats
    // there would still be answered, so only a closure makes it attach again.
    peers_.refuse(previous->second,
                  fmt::format("session {} is attached on another connection", attach.session()));
    detach_connection(previous->second);
  }
  detach_connection(connection);
  sessions_[connection] = session;
  connections_[session] = connection;
  attachment_changes_.push_back(session);

  const ShardMetadata& metadata = authority_.get_metadata();
  proto::FromReplica reply;
  proto::Attached& attached = *reply.mutable_attached();
  attached.set_session(to_number(session));
  attached.set_last_sequence(metadata.sessions.at(session).last_sequence());
  if (!attach.has_definition_version() ||
      attach.definition_version() != metadata.definition->version()) {
    *attached.mutable_definition() = *metadata.definition;
  }
  *attached.mutable_map() = metadata.map;
  attached.set_world_time_us(proposer_.get_world_time_us());
  *attached.mutable_restrictions() = restrictions_;
  peers_.send(connection, reply);
  if (!metadata.world_fields.is_empty()) {
    *reply.mutable_world_fields() = metadata.world_fields.to_proto();
    peers_.send(connection, reply);
  }
  if (const auto observations = describe_observations()) peers_.send(connection, *observations);
  if (!get_quarantine().entries().empty()) send_quarantine(connection);

  new_attachments_.push_back(session);
  grant_queues_.try_emplace(session, authority_.get_store())
      .first->second.add_missing_roots(attach, recent_grants_, metadata.index);
  send_grants(session);
}

void SessionTable::detach_connection(ConnectionId connection) {
  if (auto entry = sessions_.extract(connection)) {
    partial_byte_counts_.erase(connection);
    connections_.erase(entry.mapped());
    attachment_changes_.push_back(entry.mapped());
    grant_queues_.erase(entry.mapped());
    grant_windows_.erase(entry.mapped());
    unreported_sequences_.erase(entry.mapped());
  }
}

void SessionTable::send_session_closed(ConnectionId connection, SessionId session,
                                       const std::string& reason, bool is_drained) {
  proto::FromReplica message;
  message.mutable_session_closed()->set_session(to_number(session));
  message.mutable_session_closed()->set_reason(reason);
  message.mutable_session_closed()->set_is_drained(is_drained);
  peers_.send(connection, message);
}

void SessionTable::send_quarantine(ConnectionId connection) {
  proto::FromReplica message;
  *message.mutable_quarantine() = get_quarantine();
  peers_.send(connection, message);
}

void SessionTable::broadcast_map() {
  proto::FromReplica message;
  *message.mutable_map() = authority_.get_metadata().map;
  const std::string bytes = message.SerializeAsString();
  for (const auto& [session, connection] : connections_) peers_.send_serialized(connection, bytes);
}

void SessionTable::broadcast_definition() {
  proto::FromReplica message;
  *message.mutable_definition() = *authority_.get_metadata().definition;
  const std::string bytes = message.SerializeAsString();
  for (const auto& [session, connection] : connections_) peers_.send_serialized(connection, bytes);
}

void SessionTable::queue_grants(const ApplyResult& result) {
  const ObjectStore& store = authority_.get_store();
  std::map<SessionId, std::vector<ObjectId>> roots_by_session;
  visit_prefetched(store, result.granted_roots, PrefetchDepth::object, [&](ObjectId id) {
    // A lookup would unpack a group that has just become dormant.
    if (!store.get_dormant_table().contains(id)) {
      roots_by_session[store.get(id).session].push_back(id);
    }
  });
  for (auto& [session, roots] : roots_by_session) {
    if (!is_attached(session)) continue;
    const auto [queue, is_first_grant] = grant_queues_.try_emplace(session, store);
    queue->second.add_roots(std::move(roots), authority_.get_metadata().index,
                            recent_grants_.get_latest_coverage());
    if (!is_first_grant) continue;
    grant_windows_.at(session).start_grant();
    send_grants(session);
  }
}

// Verdicts and heartbeat replies share the connection, so its queue must stay short.
void SessionTable::send_grants(SessionId session) {
  const ConnectionId connection = connections_.at(session);
  GrantQueue& queue = grant_queues_.at(session);
  std::size_t queued_byte_count = peers_.get_queued_byte_count(connection);
  GrantWindow& window = grant_windows_[session];
  while (!queue.is_empty() && queued_byte_count < chunk_byte_count / 4 && !window.is_full()) {
    std::string chunk = queue.take_chunk(window, environment_.get_time());
    queued_byte_count += chunk.size();
    peers_.send_serialized(connection, std::move(chunk));
  }
  if (queue.is_empty()) grant_queues_.erase(session);
}

}  // namespace nimbara::shard
