#include "log/replica/replica_peers.h"

#include <spdlog/spdlog.h>

#include "authority/authority.h"
#include "core/limits.h"
#include "protocol/peer.pb.h"

namespace nimbara {
namespace {

constexpr Duration redial_interval = 100ms;
constexpr Duration refusal_redial_interval = 2s;
// After a partition, TCP's retransmission backoff can outlast a new connection's setup by far.
constexpr Duration silence_timeout = 5s;
constexpr std::size_t max_connections_per_peer = 2;  // Both ends may dial at once.

}  // namespace

ReplicaPeers::ReplicaPeers(Environment& environment, raft::Node& node, std::string address,
                           std::uint64_t cluster_id,
                           std::function<void(std::uint64_t)> store_cluster_id,
                           HandleProbe handle_probe)
    : environment_(environment),
      node_(node),
      address_(std::move(address)),
      cluster_id_(cluster_id),
      store_cluster_id_(std::move(store_cluster_id)),
      handle_probe_(std::move(handle_probe)) {}

bool ReplicaPeers::owns_connection(ConnectionId connection) const {
  return connections_.contains(connection);
}

void ReplicaPeers::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  connections_[connection].handshake_deadline = environment_.get_time() + silence_timeout;
  if (peer.role != Role::replica) {
    refuse_connection(connection, "its credential is not a replica's");
    return;
  }
  // An accepted connection may come from the leader of another shard, so the dialler speaks first.
  if (Connection& state = connections_.at(connection); state.link.address.empty()) {
    state.accepted_peer = peer;
  } else {
    send_hello(connection);
  }
}

std::optional<PeerIdentity> ReplicaPeers::release_shard_link(ConnectionId connection,
                                                             std::string_view bytes) {
  const auto entry = connections_.find(connection);
  if (entry == connections_.end() || !entry->second.accepted_peer) return std::nullopt;
  proto::ToReplica message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !message.has_hello()) {
    return std::nullopt;
  }
  return connections_.extract(entry).mapped().accepted_peer;
}

void ReplicaPeers::send_hello(ConnectionId connection) {
  proto::ReplicaHello hello;
  hello.set_protocol_version(peer_protocol_version);
  hello.set_cluster_id(cluster_id_);
  hello.set_address(address_);
  hello.set_is_probe_link(connections_.at(connection).link.is_for_probes);
  environment_.send(connection, hello.SerializeAsString());
}

void ReplicaPeers::handle_message(ConnectionId connection, std::string_view bytes) {
  const Connection& state = connections_.at(connection);
  if (state.handshake_deadline) {
    handle_hello(connection, bytes);
    return;
  }
  peers_.at(state.link).silence_deadline.reset();
  if (state.link.is_for_probes) {
    proto::LinkProbe probe;
    if (!probe.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return refuse_connection(connection, "a message on its probe link is not a LinkProbe");
    }
    return handle_probe_(state.link.address, probe);
  }
  const raft::ReceiveResult result = node_.receive_message(bytes, environment_.get_time());
  if (!result.error.empty()) refuse_connection(connection, result.error);
}

void ReplicaPeers::handle_disconnect(ConnectionId connection) {
  const Link link = connections_.at(connection).link;
  connections_.erase(connection);
  const auto entry = peers_.find(link);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  const bool was_used = peer.connections.empty() || peer.connections.back() == connection;
  if (peer.dialled_connection == connection) peer.dialled_connection = {};
  std::erase(peer.connections, connection);
  if (!was_used) return;
  peer.silence_deadline.reset();
  if (link.is_for_probes) return;
  node_.handle_connection_lost(link.address, environment_.get_time());
  if (!peer.connections.empty()) node_.handle_connection_established(link.address);
}

void ReplicaPeers::send(raft::OutgoingMessage message) {
  send_bytes({std::move(message.address)}, std::move(message.bytes));
}

// A replica that is down or refused is dialled only once, for Raft.
void ReplicaPeers::send_probe(const std::string& address, const proto::LinkProbe& probe) {
  const auto entry = peers_.find({address});
  if (entry == peers_.end() || entry->second.connections.empty()) return;
  send_bytes({address, /*is_for_probes=*/true}, probe.SerializeAsString());
}

void ReplicaPeers::send_bytes(const Link& link, std::string bytes) {
  const auto entry = peers_.find(link);
  if (entry == peers_.end() || entry->second.connections.empty()) {
    dial_peer(link);
    return;
  }
  Peer& peer = entry->second;
  const ConnectionId connection = peer.connections.back();
  // The core bounds its data in flight, so a queue this long means that the peer does not read.
  if (environment_.get_queued_byte_count(connection) > max_peer_message_byte_count) {
    peer.silence_deadline = environment_.get_time();
    return;
  }
  if (!peer.silence_deadline) peer.silence_deadline = environment_.get_time() + silence_timeout;
  environment_.send(connection, std::move(bytes));
}

Instant ReplicaPeers::poll() {
  const Instant now = environment_.get_time();
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + redial_interval;
  close_expired_connections(now);
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.connections.empty() && peer.dialled_connection == ConnectionId{} &&
           peer.next_dial_time <= now;
  });
  for (const std::string& address : node_.get_peer_addresses()) dial_peer({address});
  return next_poll_time_;
}

std::string ReplicaPeers::find_hello_error(const proto::ReplicaHello& hello,
                                           const Connection& connection) const {
  if (hello.protocol_version() != peer_protocol_version) {
    return fmt::format("it has protocol version {}, not {}", hello.protocol_version(),
                       peer_protocol_version);
  }
  if (hello.cluster_id() == 0 && cluster_id_ == 0) return "neither end has joined a cluster";
  if (hello.cluster_id() != 0 && cluster_id_ != 0 && hello.cluster_id() != cluster_id_) {
    return fmt::format("it belongs to cluster {:016x}, not {:016x}", hello.cluster_id(),
                       cluster_id_);
  }
  if (hello.address().empty() || hello.address().size() > raft::max_address_byte_count ||
      hello.address() == address_) {
    return "its advertised address is empty, too long or this replica's";
  }
  if (!connection.link.address.empty() && connection.link.address != hello.address()) {
    return fmt::format("it advertises the address {}; use that spelling", hello.address());
  }
  return {};
}

void ReplicaPeers::handle_hello(ConnectionId connection, std::string_view bytes) {
  Connection& state = connections_.at(connection);
  if (state.accepted_peer) send_hello(connection);
  proto::ReplicaHello hello;
  const std::string error = hello.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
                                ? find_hello_error(hello, state)
                                : "its first message is not a ReplicaHello";
  if (!error.empty()) {
    refuse_connection(connection, error);
    return;
  }
  if (cluster_id_ == 0) {
    cluster_id_ = hello.cluster_id();
    store_cluster_id_(cluster_id_);
  }
  const Link link = state.accepted_peer ? Link{hello.address(), hello.is_probe_link()} : state.link;
  state = {link, std::nullopt};
  Peer& peer = peers_[link];
  if (peer.dialled_connection == connection) peer.dialled_connection = {};
  peer.silence_deadline.reset();
  peer.connections.push_back(connection);
  if (peer.connections.size() > max_connections_per_peer) close_connection(peer.connections[0]);
  if (!link.is_for_probes) node_.handle_connection_established(link.address);
}

void ReplicaPeers::dial_peer(const Link& link) {
  if (link.address == address_) return;
  Peer& peer = peers_[link];
  const Instant now = environment_.get_time();
  if (!peer.connections.empty() || peer.dialled_connection != ConnectionId{} ||
      now < peer.next_dial_time) {
    return;
  }
  peer.next_dial_time = now + redial_interval;
  peer.dialled_connection = environment_.dial(link.address);
  connections_[peer.dialled_connection] = {link, now + silence_timeout};
}

void ReplicaPeers::refuse_connection(ConnectionId connection, std::string_view reason) {
  const Link& link = connections_.at(connection).link;
  spdlog::warn("closing the connection with replica {}: {}",
               link.address.empty() ? "(accepted)" : link.address, reason);
  if (!link.address.empty()) {
    peers_[link].next_dial_time = environment_.get_time() + refusal_redial_interval;
  }
  close_connection(connection);
}

void ReplicaPeers::close_connection(ConnectionId connection) {
  environment_.close(connection);
  handle_disconnect(connection);
}

void ReplicaPeers::close_expired_connections(Instant now) {
  std::vector<ConnectionId> expired_connections;
  for (const auto& [connection, state] : connections_) {
    const std::optional<Instant> deadline = state.handshake_deadline
                                                ? state.handshake_deadline
                                                : peers_.at(state.link).silence_deadline;
    if (deadline && *deadline <= now) expired_connections.push_back(connection);
  }
  for (const ConnectionId connection : expired_connections) close_connection(connection);
}

}  // namespace nimbara
