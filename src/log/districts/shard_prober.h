// Finds a follower that is connected to other shards from which this shard's leader is cut off.
// Raft keeps such a leader, although everything that crosses the border stands still.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "log/service/peer_table.h"

namespace nimbara::shard {

// In a round, the leader and each follower dial the replicas of the same shards. A follower is a
// candidate if it reaches none of them worse than the leader and one better, so a shard that is
// down or has no leader makes no candidate.
class ShardProber {
 public:
  ShardProber(Environment& environment, PeerTable& peers)
      : environment_(environment), peers_(peers) {}

  [[nodiscard]] bool can_start_round() const {
    return !round_ && environment_.get_time() >= next_round_time_;
  }
  // On the leader. Only the first of `shards` are probed if there are many.
  // `unreachable_replicas` has the members of this shard that each other shard can't dial.
  void start_round(const proto::WorldDefinition& definition, const std::vector<ShardId>& shards,
                   const std::vector<std::string>& follower_addresses,
                   const std::string& leader_address,
                   std::map<ShardId, std::set<std::string>> unreachable_replicas);
  // On a follower.
  void handle_request(ConnectionId connection, const proto::WorldDefinition& definition,
                      const proto::ProbeRequest& request);
  // Returns the address of a follower that was a candidate in two consecutive rounds.
  [[nodiscard]] std::optional<std::string> take_successor() {
    return std::exchange(successor_, std::nullopt);
  }
  // Call it when this replica gives up the leadership because it lacks some peers. It is no
  // candidate for a while, so two replicas that lack different peers don't alternate quickly.
  void suspend_candidacy();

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
  };
  struct Round {
    proto::ProbeRequest request;
    Instant deadline;
    std::optional<ConnectionId> requester;  // Absent on the leader.
    proto::ProbeReply own_reply;
    std::map<std::string, proto::ProbeReply> follower_replies;  // By address.
    std::string leader_address;
    std::map<ShardId, std::set<std::string>> unreachable_replicas;
  };

  void dial_shards(const proto::WorldDefinition& definition, const proto::ProbeRequest& request,
                   Duration timeout);
  void close_connection(ConnectionId connection);
  void finish_round();
  void select_successor(Round round);

  Environment& environment_;
  PeerTable& peers_;
  std::optional<Round> round_;
  std::map<ConnectionId, Target> targets_;  // Those that have not answered.
  std::set<std::string> candidates_;        // Of the previous round.
  std::optional<std::string> successor_;
  Instant next_round_time_;
  Instant candidacy_time_;
};

}  // namespace nimbara::shard
