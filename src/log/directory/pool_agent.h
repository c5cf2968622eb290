// A leader's part in the node pool: it reports its district, and redirects nodes as the pool says.
#pragma once

#include <map>
#include <set>

#include "coordinator/coordinator.h"
#include "coordinator/node_pool.h"
#include "log/peers/shard_links.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

class PoolAgent {
 public:
  PoolAgent(Environment& environment, const Authority& authority, PeerTable& peers,
            ShardLinks& links, SessionTable& sessions, const coordinator::Coordinator& coordinator);

  // Passes it to the SessionTable, unless the node goes to another shard.
  void handle_attach(ConnectionId connection, const proto::Attach& attach);
  void handle_disconnect(ConnectionId connection);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // For a DistrictReport or a PlacementRequest from another shard.
  void handle_request(ConnectionId connection, const proto::ShardMessage& request);
  // For a Placement or NodeMoves.
  void handle_answer(const proto::ShardMessage& answer);
  // A new leader of shard 0 has a pool that knows nothing yet.
  void restart_destination(ShardId shard);
  [[nodiscard]] Instant poll();

 private:
  struct WaitingNode {
    ConnectionId connection{};
    proto::Attach attach;
    Instant deadline;
  };
  // A PlacementRequest that the pool can't answer yet.
  struct HeldPlacement {
    ShardId source{};
    Instant deadline;
  };
  struct MovableNode {
    ConnectionId connection{};
    double load = 0;
  };

  void answer_request(const proto::ShardMessage& request);
  void send_answer(ShardId shard, proto::ShardMessage answer);
  void send_moves(ShardId shard, proto::NodeMoves moves);
  void send_to_pool(proto::ShardMessage request);
  void answer_placements(Instant now);
  void end_expired_placements(Instant now);
  void complete_placement(std::uint64_t nonce, ShardId shard);
  void send_report_if_due(Instant now);
  [[nodiscard]] double get_load(SessionId session) const;
  [[nodiscard]] bool is_serving(SessionId session) const;
  [[nodiscard]] std::vector<MovableNode> collect_movable_nodes() const;
  void move_nodes(const proto::NodeMoves& moves);
  void send_assignment(ConnectionId connection, std::uint32_t shard, std::uint64_t nonce);

  Environment& environment_;
  const Authority& authority_;
  PeerTable& peers_;
  ShardLinks& links_;
  SessionTable& sessions_;
  const coordinator::Coordinator& coordinator_;
  ShardId own_shard_;
  std::size_t shard_count_;
  std::optional<coordinator::NodePool> pool_;           // On shard 0 of several.
  std::map<std::uint64_t, WaitingNode> waiting_nodes_;  // By nonce.
  RequestTracker<std::uint64_t> placement_requests_ = links_.make_request_tracker<std::uint64_t>();
  std::map<std::uint64_t, HeldPlacement> held_placements_;  // By nonce.
  std::set<ConnectionId> movable_connections_;
  std::vector<std::uint64_t> arrived_nonces_;
  // The connection of each shard's latest request.
  std::map<ShardId, ConnectionId> leader_connections_;
  Instant attach_deadline_;  // For the nodes of the previous leader.
  std::uint32_t reported_node_count_ = 0;
  Instant next_check_time_;
  Instant next_report_time_;
};

}  // namespace nimbara::shard
