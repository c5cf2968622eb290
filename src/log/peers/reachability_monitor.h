// Tells a leader which replicas of its shard the other shards can't dial. Its own links may work
// meanwhile, so it has no other sign of such a cut.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/ids.h"
#include "core/process.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

// Dials the replicas of each silent shard, and exchanges the results in pings and pongs.
class ReachabilityMonitor {
 public:
  ReachabilityMonitor(Environment& environment, ShardId own_shard)
      : environment_(environment), own_shard_(own_shard) {}

  // Call it before each round of pings.
  void check_replicas(const proto::WorldDefinition& layout, std::vector<ShardId> silent_shards);
  [[nodiscard]] proto::ReachabilityReport make_report(ShardId destination) const;
  void handle_report(ShardId source, const proto::ReachabilityReport& report);

  // Returns the shards whose link from this leader is silent, and those that can't dial it.
  [[nodiscard]] std::vector<ShardId> collect_disconnected_shards(
      const std::string& leader_address) const;
  // Returns, for each reporting shard, the replicas of this shard that it does not reach.
  [[nodiscard]] std::map<ShardId, std::set<std::string>> collect_unreachable_replicas(
      const std::string& leader_address) const;
  // Returns whether a link between this leader and another shard is silent in either direction, or
  // a shard for which `has_link` returns false is silent for a reporting leader.
  [[nodiscard]] bool has_silent_peer(const std::function<bool(ShardId)>& has_link) const;

  // For the connections that it has dialled.
  [[nodiscard]] bool owns_connection(ConnectionId connection) const {
    return dials_.contains(connection);
  }
  // Returns the peer's shard if that is silent. The connection stays open until the round ends.
  [[nodiscard]] std::optional<ShardId> handle_connect(ConnectionId connection,
                                                      const PeerIdentity& peer);
  void handle_disconnect(ConnectionId connection) { dials_.erase(connection); }
  void close_connections();

 private:
  struct Dial {
    ShardId shard;
    std::string address;
  };
  // The addresses of one shard that have not accepted a dial.
  struct Failures {
    std::set<std::string> current_round;
    std::set<std::string> previous_round;
    // The latest result of two equal rounds. A single round may span the start or end of a cut.
    std::set<std::string> confirmed;
  };
  struct ReceivedReport {
    proto::ReachabilityReport report;
    Instant expiry_time;
  };

  void finish_round();

  Environment& environment_;
  ShardId own_shard_;
  std::vector<ShardId> silent_shards_;
  std::map<ShardId, Failures> failures_;
  std::map<ConnectionId, Dial> dials_;
  std::map<ShardId, ReceivedReport> reports_;  // Only those that name a failure.
  Instant next_round_time_;
};

}  // namespace nimbara::shard
