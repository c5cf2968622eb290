#include "log/replica/replica_peers.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>

#include "authority/apply/authority.h"
#include "core/limits.h"
#include "log/peers/log_timing.h"
#include "protocol/peer.pb.h"
#include "raft/quorum.h"

namespace nimbara {
namespace {

using shard::log_timing;

constexpr Duration redial_interval = 100ms;
constexpr Duration refusal_redial_interval = 2s;
// After a partition, TCP's retransmission backoff can outlast a new connection's setup by far.
constexpr Duration silence_timeout = 5s;
// A busy notice is a wait for a CPU in milliseconds, little-endian; every Raft message is longer.
constexpr std::size_t busy_notice_byte_count = 2;
constexpr std::size_t max_connections_per_peer = 2;  // Both ends may dial at once.

std::string encode_busy_notice(Duration cpu_wait) {
  std::string bytes(busy_notice_byte_count, '\0');
  boost::endian::store_little_u16(reinterpret_cast<unsigned char*>(bytes.data()),
                                  std::min(cpu_wait, log_timing.busy_timeout) / 1ms);
  return bytes;
}

Duration decode_busy_notice(std::string_view bytes) {
  return 1ms * boost::endian::load_little_u16(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace

ReplicaPeers::ReplicaPeers(Environment& environment, raft::Node& node, std::string address,
                           std::uint64_t replica_id, std::uint64_t cluster_id,
                           std::function<void(std::uint64_t)> store_cluster_id,
                           HandleProbe handle_probe, HandleCpuWait handle_cpu_wait)
    : environment_(environment),
      node_(node),
      address_(std::move(address)),
      replica_id_(replica_id),
      cluster_id_(cluster_id),
      store_cluster_id_(std::move(store_cluster_id)),
      handle_probe_(std::move(handle_probe)),
      handle_cpu_wait_(std::move(handle_cpu_wait)) {}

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

void ReplicaPeers::send_hello(ConnectionId connection, bool is_dialler_replaced) {
  const LinkType type = connections_.at(connection).link.type;
  proto::ReplicaHello hello;
  hello.set_protocol_version(peer_protocol_version);
  hello.set_cluster_id(cluster_id_);
  hello.set_address(address_);
  hello.set_is_probe_link(type == LinkType::probes);
  hello.set_replica_id(replica_id_);
  hello.set_incarnation(node_.get_incarnation());
  hello.set_is_address_check(type == LinkType::address_check);
  hello.set_is_dialler_replaced(is_dialler_replaced);
  const raft::Membership& membership = node_.get_membership();
  for (const raft::Member& member : membership) hello.add_member_addresses(member.address);
  for (const std::string& address : membership.removed_addresses)
    hello.add_removed_addresses(address);
  environment_.send(connection, hello.SerializeAsString());
}

void ReplicaPeers::handle_message(ConnectionId connection, std::string_view bytes) {
  const Connection& state = connections_.at(connection);
  if (state.handshake_deadline) {
    handle_hello(connection, bytes);
    return;
  }
  peers_.at(state.link).silence_deadline.reset();
  if (state.link.type == LinkType::probes) {
    proto::LinkProbe probe;
    if (!probe.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return refuse_connection(connection, "a message on its probe link is not a LinkProbe");
    }
    return handle_probe_(state.link.address, probe);
  }
  if (bytes.size() == busy_notice_byte_count) {
    busy_notices_.emplace_back(state.link, decode_busy_notice(bytes));
    return;
  }
  peers_.at(state.link).busy_start_time.reset();
  const raft::ReceiveResult result = node_.receive_message(bytes, environment_.get_time());
  if (!result.error.empty()) refuse_connection(connection, result.error);
}

void ReplicaPeers::handle_disconnect(ConnectionId connection) {
  const Connection state = std::move(connections_.extract(connection).mapped());
  const Link& link = state.link;
  const auto entry = peers_.find(link);
  if (entry == peers_.end() || state.is_awaiting_check) return;
  Peer& peer = entry->second;
  const bool was_used = peer.connections.empty() || peer.connections.back() == connection;
  if (peer.dialled_connection == connection) peer.dialled_connection = {};
  std::erase(peer.connections, connection);
  if (!was_used) return;
  peer.silence_deadline.reset();
  if (link.type != LinkType::raft) return;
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
  send_bytes({address, LinkType::probes}, probe.SerializeAsString());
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
  for (const auto& [link, cpu_wait] : std::exchange(busy_notices_, {})) {
    const auto peer = peers_.find(link);
    if (peer != peers_.end() && !peer->second.connections.empty())
      handle_busy_notice(link, cpu_wait, now);
  }
  schedule_busy_notices(now);
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + redial_interval;
  check_partial_messages(now);
  close_expired_connections(now);
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return peer.connections.empty() && peer.dialled_connection == ConnectionId{} &&
           peer.next_dial_time <= now;
  });
  for (const std::string& address : node_.get_peer_addresses()) dial_peer({address});
  for (const auto& [connection, state] : connections_) {
    if (state.is_awaiting_check) dial_peer({state.link.address, LinkType::address_check});
  }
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
  if (hello.is_dialler_replaced()) {
    return fmt::format(
        "it reaches another process at this replica's address {}; if this replica was replaced, "
        "stop it",
        address_);
  }
  return cluster_id_ == 0 ? find_adoption_error(hello) : "";
}

// A former member of another shard may still dial this address, and a seed's address may have
// passed to another shard.
std::string ReplicaPeers::find_adoption_error(const proto::ReplicaHello& hello) const {
  std::vector<std::string> addresses = node_.get_peer_addresses();
  if (!addresses.empty() && std::ranges::count(addresses, hello.address()) == 0) {
    return fmt::format("this replica has yet to join a cluster, and its --replicas lacks {}",
                       hello.address());
  }
  if (std::ranges::count(hello.member_addresses(), address_) != 0) return {};
  // If every member is a seed, the other seeds are former or future members.
  const auto is_seed = [&](const std::string& address) {
    return std::ranges::count(addresses, address) != 0;
  };
  if (!hello.member_addresses().empty() && std::ranges::all_of(hello.member_addresses(), is_seed))
    return {};
  std::erase(addresses, hello.address());
  for (const std::string& address : empty_seed_addresses_) std::erase(addresses, address);
  const std::size_t seed_count = addresses.size() + 1;
  for (const std::string& address : hello.member_addresses()) std::erase(addresses, address);
  for (const std::string& address : hello.removed_addresses()) std::erase(addresses, address);
  if (2 * addresses.size() < seed_count) return {};
  return fmt::format(
      "this replica has yet to join a cluster, and the shard of {} has no member {}; start each, "
      "or remove the outdated addresses from --replicas",
      hello.address(), fmt::join(addresses, " or "));
}

void ReplicaPeers::handle_hello(ConnectionId connection, std::string_view bytes) {
  Connection& state = connections_.at(connection);
  if (state.is_awaiting_check)
    return refuse_connection(connection, "it did not wait for the ReplicaHello");
  proto::ReplicaHello hello;
  const std::string error = hello.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
                                ? find_hello_error(hello, state)
                                : "its first message is not a ReplicaHello";
  if (!error.empty()) {
    if (hello.cluster_id() == 0 &&
        std::ranges::count(node_.get_peer_addresses(), hello.address()) != 0) {
      empty_seed_addresses_.insert(hello.address());
    }
    if (state.accepted_peer) send_hello(connection);  // The dialler then logs the cause too.
    refuse_connection(connection, error);
    return;
  }
  if (cluster_id_ == 0) {
    cluster_id_ = hello.cluster_id();
    store_cluster_id_(cluster_id_);
  }
  state.incarnation = hello.incarnation();
  if (state.accepted_peer) return answer_hello(connection, hello);
  handle_address_owner(hello.address(), hello.incarnation());
  if (state.link.type == LinkType::address_check) return close_connection(connection);
  complete_handshake(connection);
}

void ReplicaPeers::answer_hello(ConnectionId connection, const proto::ReplicaHello& hello) {
  if (hello.is_address_check()) {
    send_hello(connection);
    return close_connection(connection);
  }
  Connection& state = connections_.at(connection);
  state.accepted_peer.reset();
  state.link = {hello.address(), hello.is_probe_link() ? LinkType::probes : LinkType::raft};
  const raft::Member* member = raft::find_member(node_.get_membership(), hello.address());
  state.is_awaiting_check =
      (member != nullptr ? to_number(member->id) != hello.replica_id()
                         : hello.member_addresses().empty()) ||
      !find_conflicting_connections(hello.address(), hello.incarnation()).empty();
  if (state.is_awaiting_check) return dial_peer({hello.address(), LinkType::address_check});
  send_hello(connection);
  complete_handshake(connection);
}

std::vector<ConnectionId> ReplicaPeers::find_conflicting_connections(
    const std::string& address, std::uint64_t incarnation) const {
  std::vector<ConnectionId> result;
  for (const auto& [connection, state] : connections_) {
    if (!state.handshake_deadline && state.link.address == address &&
        state.incarnation != incarnation) {
      result.push_back(connection);
    }
  }
  return result;
}

void ReplicaPeers::handle_address_owner(const std::string& address, std::uint64_t incarnation) {
  for (const ConnectionId connection : find_conflicting_connections(address, incarnation)) {
    close_connection(connection);
  }
  std::vector<ConnectionId> waiting_connections;
  for (const auto& [connection, state] : connections_) {
    if (state.is_awaiting_check && state.link.address == address)
      waiting_connections.push_back(connection);
  }
  for (const ConnectionId connection : waiting_connections) {
    const bool is_replaced = connections_.at(connection).incarnation != incarnation;
    send_hello(connection, is_replaced);
    is_replaced ? close_connection(connection) : complete_handshake(connection);
  }
}

void ReplicaPeers::complete_handshake(ConnectionId connection) {
  Connection& state = connections_.at(connection);
  state.handshake_deadline.reset();
  state.is_awaiting_check = false;
  Peer& peer = peers_[state.link];
  if (peer.dialled_connection == connection) peer.dialled_connection = {};
  peer.silence_deadline.reset();
  peer.connections.push_back(connection);
  if (peer.connections.size() > max_connections_per_peer) close_connection(peer.connections[0]);
  if (state.link.type == LinkType::raft) node_.handle_connection_established(state.link.address);
}

void ReplicaPeers::schedule_busy_notices(Instant now) {
  if (busy_reporter_ == nullptr || now - busy_schedule_time_ < log_timing.busy_notice_interval / 2)
    return;
  busy_schedule_time_ = now;
  std::vector<ConnectionId> connections;
  for (const auto& [link, peer] : peers_) {
    if (link.type == LinkType::raft && !peer.connections.empty())
      connections.push_back(peer.connections.back());
  }
  busy_reporter_->schedule_busy_report(connections,
                                       {.make_message = encode_busy_notice,
                                        .start_time = now + log_timing.busy_notice_delay,
                                        .interval = log_timing.busy_notice_interval});
}

void ReplicaPeers::handle_busy_notice(const Link& link, Duration cpu_wait, Instant now) {
  std::optional<Instant>& start_time = peers_.at(link).busy_start_time;
  if (!start_time) start_time = now;
  if (now - *start_time < log_timing.busy_timeout) node_.handle_busy_notice(link.address, now);
  handle_cpu_wait_(link.address, cpu_wait, now);
}

// On a slow link, one message may take longer than any timeout.
void ReplicaPeers::check_partial_messages(Instant now) {
  for (auto& [connection, state] : connections_) {
    if (state.handshake_deadline || state.link.type != LinkType::raft) continue;
    const std::size_t byte_count = environment_.get_partial_byte_count(connection);
    if (std::exchange(state.partial_byte_count, byte_count) == byte_count || byte_count == 0)
      continue;
    peers_.at(state.link).silence_deadline.reset();
    node_.handle_partial_message(state.link.address, byte_count, now);
  }
}

void ReplicaPeers::dial_peer(const Link& link) {
  if (link.address == address_) return;
  Peer& peer = peers_[link];
  if (!peer.connections.empty() || peer.dialled_connection != ConnectionId{}) return;
  const Instant now = environment_.get_time();
  if (now < peer.next_dial_time) return;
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
    if (!deadline || *deadline > now) continue;
    expired_connections.push_back(connection);
    if (state.is_awaiting_check) {
      spdlog::warn("a replica has connected, but its --address {} can't be dialled",
                   state.link.address);
    } else if (cluster_id_ == 0 && !state.link.address.empty()) {
      spdlog::warn("replica {} has not answered; check that it runs and can dial --address {}",
                   state.link.address, address_);
    }
  }
  for (const ConnectionId connection : expired_connections) close_connection(connection);
}

}  // namespace nimbara
