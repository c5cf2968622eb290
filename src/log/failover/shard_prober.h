// Measures which gateways, nodes and other shards each member of this shard reaches. Raft keeps a
// leader that is cut off only from those, although the district or its borders stand still.
#pragma once

#include <map>
#include <optional>

#include "log/failover/leader_selector.h"
#include "log/peers/peer_table.h"

namespace nimbara::shard {

// What a leader has no contact with.
struct MissingPeers {
  bool lacks_gateways = false;
  bool lacks_nodes = false;
  bool lacks_shards = false;

  [[nodiscard]] bool is_subset_of(const MissingPeers& other) const {
    return (!lacks_gateways || other.lacks_gateways) && (!lacks_nodes || other.lacks_nodes) &&
           (!lacks_shards || other.lacks_shards);
  }
};

// In a round, the leader and each follower send their gateways and nodes a PresenceRequest, and
// dial the replicas of the same shards.
class ShardProber {
 public:
  ShardProber(Environment& environment, PeerTable& peers)
      : environment_(environment), peers_(peers) {}

  // On the leader. A new kind of missing peer replaces a round that is in progress.
  [[nodiscard]] bool should_start_round(const MissingPeers& missing) const;
  // Only the first of `shards` are probed if there are many.
  void start_round(const proto::WorldDefinition& definition, const MissingPeers& missing,
                   const std::vector<ShardId>& shards,
                   const std::vector<std::string>& follower_addresses,
                   const std::string& leader_address);
  [[nodiscard]] std::optional<ProbeResult> take_result() {
    return std::exchange(result_, std::nullopt);
  }
  void skip_round_interval() { next_round_time_ = {}; }
  // Call it when this replica gains or loses the leadership.
  void cancel_round();

  // On a follower.
  void handle_request(ConnectionId connection, const proto::WorldDefinition& definition,
                      const proto::ProbeRequest& request);
  // Keeps a ping that names unreachable replicas, for the leader's next probe.
  void handle_shard_message(const std::string& bytes);

  // On both: a peer of `role`, which is Role::gateway or Role::simulation, has answered.
  void record_presence(Role role);

  // For the connections that it has dialled.
  [[nodiscard]] bool owns_connection(ConnectionId connection) const {
    return targets_.contains(connection);
  }
  void handle_connect(ConnectionId connection, const PeerIdentity& peer);
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection) { targets_.erase(connection); }
  [[nodiscard]] Instant poll();

 private:
  struct Target {
    std::string address;
    std::optional<int> shard_index;  // In ProbeRequest.shards; absent for a follower.
    std::optional<Instant> connect_time;
  };
  struct Round : ProbeResult {
    Instant start_time;
    std::optional<ConnectionId> requester;  // Absent on the leader.
    bool is_extended = false;
    Duration dial_duration{};  // On a follower: the longest that it or its leader has measured.
    Instant min_end_time;      // The leader's margin after a follower's late reply.
  };
  struct StoredPing {
    std::string bytes;
    Instant expiry_time;
  };

  void start_measurement(const proto::WorldDefinition& definition,
                         const proto::ProbeRequest& request);
  [[nodiscard]] Instant get_deadline() const;
  [[nodiscard]] Instant get_follower_deadline() const;
  [[nodiscard]] Instant get_leader_deadline() const;
  void close_connection(ConnectionId connection);
  void close_connections();
  void finish_round();

  Environment& environment_;
  PeerTable& peers_;
  std::optional<Round> round_;
  std::map<ConnectionId, Target> targets_;  // Those that have not answered.
  std::optional<ProbeResult> result_;
  MissingPeers probed_peers_;  // The reason for the latest round.
  Instant next_round_time_;
  std::optional<Instant> request_time_;  // The time of the latest handle_request.
  bool has_late_presence_ = false;
  std::map<ShardId, StoredPing> pings_;
};

}  // namespace nimbara::shard
