#include "log/directory/pool_agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/codec/directory_area.h"

namespace nimbara::shard {
namespace {

constexpr Duration report_interval = 500ms;
// A changed node count is reported after at most this time.
constexpr Duration check_interval = 50ms;
// Nodes are connected to every replica, so they attach to a new leader within a round trip.
constexpr Duration attach_delay = 300ms;
// Without an answer from shard 0, a new node serves the shard that it has dialled.
constexpr Duration placement_timeout = 2s;
// If more nodes are isolated, their replacements probably would be too, until no district had any
// node to spare.
constexpr std::size_t max_replaced_isolated_node_count = 2;

}  // namespace

PoolAgent::PoolAgent(Environment& environment, const Authority& authority, PeerTable& peers,
                     ShardLinks& links, SessionTable& sessions,
                     const coordinator::Coordinator& coordinator)
    : environment_(environment),
      authority_(authority),
      peers_(peers),
      links_(links),
      sessions_(sessions),
      coordinator_(coordinator),
      own_shard_{authority.get_metadata().definition->shard()},
      shard_count_(get_shard_count(*authority.get_metadata().definition)),
      attach_deadline_(environment.get_time() + attach_delay) {
  if (shard_count_ > 1 && own_shard_ == directory_shard) {
    pool_.emplace(shard_count_, environment.draw_random_number(), environment.get_time());
    if (is_directory_without_district(*authority.get_metadata().definition))
      pool_->limit_directory_nodes();
  }
}

void PoolAgent::handle_attach(ConnectionId connection, const proto::Attach& attach) {
  if (attach.has_pinned_shard()) {
    if (ShardId{attach.pinned_shard()} == own_shard_) {
      return sessions_.handle_attach(connection, attach);
    }
    if (attach.pinned_shard() >= shard_count_) {
      return peers_.refuse(connection, fmt::format("--shard is {}; this city has shards 0 to {}",
                                                   attach.pinned_shard(), shard_count_ - 1));
    }
    return send_assignment(connection, attach.pinned_shard(), attach.nonce());
  }
  movable_connections_.insert(connection);
  if (shard_count_ == 1 || attach.session() != 0 || !attach.is_unassigned()) {
    return sessions_.handle_attach(connection, attach);
  }
  waiting_nodes_[attach.nonce()] = {connection, attach,
                                    environment_.get_time() + placement_timeout};
  placement_requests_.add_request(attach.nonce(), directory_shard);
}

void PoolAgent::handle_disconnect(ConnectionId connection) {
  movable_connections_.erase(connection);
  std::erase_if(waiting_nodes_, [&](const auto& entry) {
    return entry.second.connection == connection && placement_requests_.remove_request(entry.first);
  });
}

void PoolAgent::restart_destination(ShardId shard) {
  if (shard == directory_shard) next_report_time_ = {};
  placement_requests_.restart_destination(shard);
}

void PoolAgent::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (shard_count_ > 1 && result.opened_session != SessionId{}) {
    arrived_nonces_.push_back(record.open_session().nonce());
  }
}

void PoolAgent::handle_request(ConnectionId connection, const proto::ShardMessage& request) {
  if (!pool_) return;
  leader_connections_[ShardId{request.source_shard()}] = connection;
  answer_request(request);
}

void PoolAgent::answer_request(const proto::ShardMessage& request) {
  const Instant now = environment_.get_time();
  const ShardId source{request.source_shard()};
  if (request.has_district_report()) {
    send_moves(source, pool_->handle_report(source, request.district_report(), now));
    for (auto& [donor, moves] : pool_->plan_urgent_moves(now)) send_moves(donor, std::move(moves));
    return;
  }
  held_placements_[request.placement_request().nonce()] = {source, now + placement_timeout};
  answer_placements(now);
}

void PoolAgent::answer_placements(Instant now) {
  if (!pool_) return;
  std::erase_if(held_placements_, [&](const auto& entry) {
    const auto& [nonce, held] = entry;
    if (now >= held.deadline) return true;
    const std::optional<ShardId> shard = pool_->place_node(nonce, now);
    if (!shard) return false;
    proto::ShardMessage answer;
    answer.mutable_placement()->set_nonce(nonce);
    answer.mutable_placement()->set_shard(to_number(*shard));
    send_answer(held.source, std::move(answer));
    return true;
  });
}

void PoolAgent::send_answer(ShardId shard, proto::ShardMessage answer) {
  if (shard == own_shard_) return handle_answer(answer);
  links_.send_answer(leader_connections_.at(shard), shard, std::move(answer));
}

void PoolAgent::send_moves(ShardId shard, proto::NodeMoves moves) {
  if (moves.placements().empty()) return;
  proto::ShardMessage answer;
  *answer.mutable_node_moves() = std::move(moves);
  send_answer(shard, std::move(answer));
}

void PoolAgent::handle_answer(const proto::ShardMessage& answer) {
  if (answer.has_node_moves()) return move_nodes(answer.node_moves());
  complete_placement(answer.placement().nonce(), ShardId{answer.placement().shard()});
}

Instant PoolAgent::poll() {
  if (shard_count_ == 1) return Instant::max();
  const Instant now = environment_.get_time();
  if (now >= next_check_time_) {
    send_report_if_due(now);
    answer_placements(now);
    end_expired_placements(now);
  }
  for (const auto& due : placement_requests_.take_due_requests(now)) {
    proto::ShardMessage request;
    request.mutable_placement_request()->set_nonce(due.key);
    send_to_pool(std::move(request));
  }
  return std::min(next_check_time_, placement_requests_.get_deadline());
}

void PoolAgent::send_to_pool(proto::ShardMessage request) {
  if (!pool_) return links_.send(directory_shard, std::move(request));
  answer_request(request);
}

void PoolAgent::end_expired_placements(Instant now) {
  for (auto entry = waiting_nodes_.begin(); entry != waiting_nodes_.end();) {
    const std::uint64_t nonce = entry->first;
    if (now >= (entry++)->second.deadline) complete_placement(nonce, own_shard_);
  }
}

void PoolAgent::complete_placement(std::uint64_t nonce, ShardId shard) {
  const auto entry = waiting_nodes_.extract(nonce);
  if (!entry) return;
  placement_requests_.remove_request(nonce);
  const WaitingNode& node = entry.mapped();
  if (shard == own_shard_) return sessions_.handle_attach(node.connection, node.attach);
  send_assignment(node.connection, to_number(shard), nonce);
}

void PoolAgent::send_report_if_due(Instant now) {
  next_check_time_ = now + check_interval;
  proto::ShardMessage message;
  proto::DistrictReport& report = *message.mutable_district_report();
  for (const auto& [id, session] : authority_.get_metadata().sessions) {
    if (now < attach_deadline_ && !session.is_closed() && !sessions_.is_attached(id)) return;
    if (is_serving(id)) report.set_node_count(report.node_count() + 1);
    report.set_load(report.load() + get_load(id));
  }
  if (now < next_report_time_ && report.node_count() == reported_node_count_) return;
  next_report_time_ = now + report_interval;
  reported_node_count_ = report.node_count();
  report.set_movable_node_count(static_cast<std::uint32_t>(collect_movable_nodes().size()));
  for (const std::uint64_t nonce : std::exchange(arrived_nonces_, {})) {
    report.add_arrived_nonces(nonce);
  }
  send_to_pool(std::move(message));
}

double PoolAgent::get_load(SessionId session) const {
  const coordinator::SessionHealth* health = coordinator_.find_health(session);
  if (health == nullptr || !health->heartbeat) return 0;
  Duration step_cost{};
  for (const proto::PartitionLoad& load : health->heartbeat->loads()) {
    step_cost += std::chrono::microseconds{load.step_cost_us()};
  }
  return to_seconds(step_cost) /
         to_seconds(coordinator::get_step_duration(authority_.get_metadata()));
}

bool PoolAgent::is_serving(SessionId session) const {
  const std::set<SessionId>& isolated = coordinator_.get_isolated_sessions();
  if (isolated.contains(session) && isolated.size() <= max_replaced_isolated_node_count)
    return false;
  const coordinator::SessionHealth* health = coordinator_.find_health(session);
  return health != nullptr && !health->failure && !health->is_draining() &&
         sessions_.is_attached(session);
}

// Returns the least loaded first.
std::vector<PoolAgent::MovableNode> PoolAgent::collect_movable_nodes() const {
  std::vector<MovableNode> nodes;
  for (const ConnectionId connection : movable_connections_) {
    const SessionId session = sessions_.get_session(connection);
    if (is_serving(session)) nodes.push_back({connection, get_load(session)});
  }
  std::ranges::stable_sort(nodes, {}, &MovableNode::load);
  return nodes;
}

void PoolAgent::move_nodes(const proto::NodeMoves& moves) {
  const std::vector<MovableNode> nodes = collect_movable_nodes();
  for (int index = 0; index < moves.placements_size() && index < std::ssize(nodes); ++index) {
    const proto::Placement& placement = moves.placements(index);
    spdlog::info("the node of session {} moves to shard {}",
                 to_number(sessions_.get_session(nodes[index].connection)), placement.shard());
    send_assignment(nodes[index].connection, placement.shard(), placement.nonce());
  }
}

void PoolAgent::send_assignment(ConnectionId connection, std::uint32_t shard, std::uint64_t nonce) {
  if (shard >= shard_count_) return;
  proto::Assignment assignment;
  assignment.set_shard(shard);
  *assignment.mutable_replica_addresses() =
      authority_.get_metadata().definition->districts(static_cast<int>(shard)).replica_addresses();
  assignment.set_nonce(nonce);
  proto::FromReplica message;
  message.set_assignment(assignment.SerializeAsString());
  peers_.send(connection, message);
}

}  // namespace nimbara::shard
