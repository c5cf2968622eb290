// The connections of a replica to the other replicas.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/busy_reporter.h"
#include "core/process.h"
#include "protocol/replica.pb.h"
#include "raft/raft.h"

namespace nimbara {

// Dials, checks the handshake, and passes messages and connection changes to the Raft core. Either
// end may dial; each sends on its newest connection to the other. Probes have a second connection.
//
// A replaced process may keep running and dialling, so an address belongs to the process that
// answers a dial to it. An accepted connection that contradicts the membership's id, or the process
// of an open connection, waits for such an address check. So does that of a new replica.
class ReplicaPeers {
 public:
  using HandleProbe = std::function<void(const std::string& address, const proto::LinkProbe&)>;
  using HandleCpuWait =
      std::function<void(const std::string& address, Duration cpu_wait, Instant now)>;

  // If `cluster_id` is 0, `store_cluster_id` gets the adopted one before `node` gets any message.
  ReplicaPeers(Environment& environment, raft::Node& node, std::string address,
               std::uint64_t replica_id, std::uint64_t cluster_id,
               std::function<void(std::uint64_t)> store_cluster_id, HandleProbe handle_probe,
               HandleCpuWait handle_cpu_wait);

  [[nodiscard]] bool owns_connection(ConnectionId connection) const;
  [[nodiscard]] bool has_connections() const {
    return std::ranges::any_of(peers_,
                               [](const auto& entry) { return !entry.second.connections.empty(); });
  }
  // For a connection that it owns, or whose peer is a replica.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  // Gives up an accepted connection whose first message, `bytes`, is a PeerHello, and returns its
  // peer: the leader of another shard.
  [[nodiscard]] std::optional<PeerIdentity> release_shard_link(ConnectionId connection,
                                                               std::string_view bytes);
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection);
  // These drop the message if its address has no connection.
  void send(raft::OutgoingMessage message);
  void send_probe(const std::string& address, const proto::LinkProbe& probe);
  [[nodiscard]] Instant poll();

 private:
  enum class LinkType : std::uint8_t { raft, probes, address_check };
  struct Link {
    std::string address;
    LinkType type = LinkType::raft;
    auto operator<=>(const Link&) const = default;
  };
  struct Connection {
    Link link;                                  // Empty for an accepted one, until its hello.
    std::optional<Instant> handshake_deadline;  // Absent after the handshake.
    // The identity of an accepted one, until its first message.
    std::optional<PeerIdentity> accepted_peer;
    std::uint64_t incarnation = 0;  // From its hello.
    bool is_awaiting_check = false;
    std::size_t partial_byte_count = 0;  // At the latest poll.
  };
  struct Peer {
    std::vector<ConnectionId> connections;  // Past the handshake, oldest first.
    ConnectionId dialled_connection{};      // Until its handshake ends.
    Instant next_dial_time;
    std::optional<Instant> silence_deadline;  // Set by a send, and cleared by any input.
    // The time of the first busy notice since any other message.
    std::optional<Instant> busy_start_time;
  };

  [[nodiscard]] std::string find_hello_error(const proto::ReplicaHello& hello,
                                             const Connection& connection) const;
  // Returns why this empty replica may not take the cluster of `hello`, or "".
  [[nodiscard]] std::string find_adoption_error(const proto::ReplicaHello& hello) const;
  void send_hello(ConnectionId connection, bool is_dialler_replaced = false);
  void handle_hello(ConnectionId connection, std::string_view bytes);
  void answer_hello(ConnectionId connection, const proto::ReplicaHello& hello);
  // Returns the established connections of `address` whose process is not `incarnation`.
  [[nodiscard]] std::vector<ConnectionId> find_conflicting_connections(
      const std::string& address, std::uint64_t incarnation) const;
  // The process `incarnation` has answered a dial to `address`.
  void handle_address_owner(const std::string& address, std::uint64_t incarnation);
  void complete_handshake(ConnectionId connection);
  void schedule_busy_notices(Instant now);
  void handle_busy_notice(const Link& link, Duration cpu_wait, Instant now);
  void check_partial_messages(Instant now);
  void send_bytes(const Link& link, std::string bytes);
  void dial_peer(const Link& link);
  void refuse_connection(ConnectionId connection, std::string_view reason);
  void close_connection(ConnectionId connection);
  void close_expired_connections(Instant now);

  Environment& environment_;
  raft::Node& node_;
  std::string address_;
  std::uint64_t replica_id_;
  std::uint64_t cluster_id_;
  std::function<void(std::uint64_t)> store_cluster_id_;
  HandleProbe handle_probe_;
  HandleCpuWait handle_cpu_wait_;
  std::map<ConnectionId, Connection> connections_;
  std::map<Link, Peer> peers_;
  std::set<std::string> empty_seed_addresses_;           // They have answered without a cluster.
  std::vector<std::pair<Link, Duration>> busy_notices_;  // Since the last poll, with their waits.
  Instant next_poll_time_;
  BusyReporter* busy_reporter_ = dynamic_cast<BusyReporter*>(&environment_);
  Instant busy_schedule_time_;  // The time of the latest schedule_busy_report.
};

}  // namespace nimbara
