#include "log/failover/peer_loss_monitor.h"

namespace nimbara::shard {

void PeerLossMonitor::start_leadership() {
  selector_.clear_candidates();
  for (const Role role : {Role::gateway, Role::simulation}) {
    absence_detector_.restart_timeout(role, environment_.get_time());
  }
}

void PeerLossMonitor::record_contact(Role role) {
  (role == Role::gateway ? has_gateway_contact_ : has_node_contact_) = true;
  prober_.record_presence(role);
}

void PeerLossMonitor::poll(ShardLinks& links, Instant now) {
  evaluate_probe(links);
  probe_missing_peers(links, now);
}

void PeerLossMonitor::evaluate_probe(ShardLinks& links) {
  std::ignore = prober_.poll();
  const std::optional<ProbeResult> result = prober_.take_result();
  if (!result) return;
  for (const auto& [address, reply] : result->follower_replies) {
    for (const std::string& ping : reply.pings()) links.handle_forwarded_ping(ping);
  }
  selector_.handle_round(*result,
                         links.get_monitor().collect_unreachable_replicas(result->leader_address),
                         environment_.get_time());
  if (selector_.needs_confirmation(environment_.get_time())) prober_.skip_round_interval();
  next_reachability_check_time_ = {};
}

// The shards that the leader reaches are probed too, since a successor may lack those.
void PeerLossMonitor::probe_missing_peers(const ShardLinks& links, Instant now) {
  if (std::exchange(has_gateway_contact_, false))
    absence_detector_.restart_timeout(Role::gateway, now);
  if (std::exchange(has_node_contact_, false))
    absence_detector_.restart_timeout(Role::simulation, now);
  if (now < next_reachability_check_time_) return;
  next_reachability_check_time_ = now + log_timing.peer_check_interval;
  const ReachabilityMonitor& monitor = links.get_monitor();
  proto::Status status;
  log_.describe_replication(status);
  std::string leader_address;
  std::vector<std::string> follower_addresses;
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    if (replica.is_leader()) leader_address = replica.address();
    if (replica.is_voter() && replica.is_verified() && !replica.is_leader()) {
      follower_addresses.push_back(replica.address());
    }
  }
  std::vector<ShardId> shards = monitor.collect_disconnected_shards(leader_address);
  const MissingPeers missing{.lacks_gateways = absence_detector_.is_absent(Role::gateway, now),
                             .lacks_nodes = absence_detector_.is_absent(Role::simulation, now),
                             .lacks_shards = !shards.empty()};
  if (shards.empty()) selector_.clear_candidates();
  if (follower_addresses.empty() || !prober_.should_start_round(missing)) return;
  if (!shards.empty()) std::ranges::copy(links.collect_linked_shards(), std::back_inserter(shards));
  prober_.start_round(*authority_.get_metadata().definition, missing, shards, follower_addresses,
                      leader_address);
}

}  // namespace nimbara::shard
