// Targets are resolved from the leader's status at injection time, and a fault that matches nothing
// is skipped. With several shards, `log_leader` and `coordinator_leader` select the leader of shard
// 0, and with `target_count` those of the next shards too. A target that names a zone or an object
// selects the shard of its owner. `additional_log_follower_count` draws from the target's shard if
// the target is a replica.
#include "tools/harness/target_resolver.h"

#include <functional>

namespace nimbara::bench {
namespace {

using Ranking = std::vector<ProcessId>;  // The best match is first.
using ObjectWeight = std::function<double(ObjectId id, proto::Kind kind, Point position)>;

// Entries in flight under load: about 100 ms of the festival with 30 nodes.
constexpr std::uint64_t max_in_sync_lag_entry_count = 200;

Point get_position(const proto::Status::Objects& objects, int index) {
  return to_point({objects.x(index), objects.y(index)});
}

Ranking rank_by_score(const std::map<ProcessId, double>& scores) {
  Ranking ranking;
  for (const auto& [id, score] : scores) ranking.push_back(id);
  std::ranges::stable_sort(ranking, std::greater{}, [&](ProcessId id) { return scores.at(id); });
  return ranking;
}

bool names_shard_by_objects(const FaultTarget& target, const Scenario& scenario) {
  return scenario.deployment.shard_count > 1 &&
         (target.selector == TargetSelector::log_leader_of_zone ||
          target.selector == TargetSelector::log_leader_of_object ||
          target.selector == TargetSelector::log_follower_of_object);
}

class TargetResolver {
 public:
  TargetResolver(const Workload& workload, const ClusterObservation& observation,
                 RandomStream& random)
      : workload_(workload), observation_(observation), random_(random) {
    for (const proto::Status::Node& node : observation.status.nodes()) {
      for (ProcessId id{Role::simulation}; id.index < observation.simulation_node_count;
           ++id.index) {
        if (!node.is_closed() && node.node_name() == get_process_name(id))
          nodes_[node.session()] = id;
      }
    }
  }

  Ranking rank_targets(const Fault& fault, const FaultTarget& target) {
    switch (target.selector) {
      case TargetSelector::random_simulation_node:
        return shuffle_nodes();
      case TargetSelector::simulation_node_with_most_moving_objects:
        return rank_by_moving_objects();
      case TargetSelector::owner_of_zone:
        return rank_zone_owners(target.name);
      case TargetSelector::owner_of_cohort:
      case TargetSelector::owner_of_object:
        return rank_owners_of(list_named_objects(target));
      case TargetSelector::handoff_source:
      case TargetSelector::handoff_destination:
        return find_handoff_node(fault, target.selector);
      case TargetSelector::log_leader:
      case TargetSelector::coordinator_leader:
        return list_log_leaders(observation_);
      case TargetSelector::log_leader_of_object:
      case TargetSelector::log_leader_of_zone:
      case TargetSelector::log_leader_of_shard:
        return select_replicas(list_log_leaders(observation_), find_shard(target));
      case TargetSelector::all_log_replicas_of_shard:
        return select_replicas(list_replicas(), find_shard(target));
      case TargetSelector::log_follower_of_object:
        return select_replicas(shuffle_followers(), find_shard(target));
      case TargetSelector::random_log_follower:
        return shuffle_followers();
      case TargetSelector::gateway_with_most_sessions:
        return rank_gateways();
      case TargetSelector::process:
        return find_process(target.name);
      case TargetSelector::target_of_fault: {
        const auto entry = observation_.earlier_targets.find(target.name);
        return entry == observation_.earlier_targets.end() ? Ranking{} : entry->second;
      }
      case TargetSelector::all_log_replicas_and_simulation_nodes:
        break;
    }
    Ranking all = list_replicas();
    std::ranges::copy(list_processes(Role::simulation, observation_.simulation_node_count),
                      std::back_inserter(all));
    return all;
  }

  Ranking shuffle_nodes() {
    return shuffle_healthy(list_processes(Role::simulation, observation_.simulation_node_count));
  }

  Ranking shuffle_followers() {
    Ranking replicas = list_replicas();
    for (const ProcessId leader : list_log_leaders(observation_)) std::erase(replicas, leader);
    return shuffle_healthy(std::move(replicas));
  }

  [[nodiscard]] std::size_t get_shard(ProcessId replica) const {
    return replica.index / workload_.get_scenario().deployment.log_replica_count;
  }

  [[nodiscard]] Ranking select_replicas(Ranking replicas, std::optional<std::size_t> shard) const {
    std::erase_if(replicas, [&](ProcessId id) { return get_shard(id) != shard; });
    return replicas;
  }

 private:
  [[nodiscard]] Ranking list_replicas() const {
    return list_processes(Role::replica, observation_.replica_addresses.size());
  }

  [[nodiscard]] Ranking find_process(const std::string& name) const {
    for (const Ranking& ids :
         {list_replicas(), list_processes(Role::simulation, observation_.simulation_node_count),
          rank_gateways()}) {
      const auto id = std::ranges::find(ids, name, get_process_name);
      if (id != ids.end()) return {*id};
    }
    return {};
  }

  // The shard of a zone or an object is that of its owner.
  [[nodiscard]] std::optional<std::size_t> find_shard(const FaultTarget& target) const {
    if (!names_shard_by_objects(target, workload_.get_scenario())) return target.shard;
    const Ranking owners = target.selector == TargetSelector::log_leader_of_zone
                               ? rank_zone_owners(target.name)
                               : rank_owners_of(list_named_objects(target));
    for (const auto& [session, node] : nodes_) {
      if (!owners.empty() && node == owners.front()) return session / merged_id_stride;
    }
    return std::nullopt;
  }

  static Ranking list_processes(Role role, std::size_t count) {
    Ranking ids;
    for (std::size_t index = 0; index < count; ++index) ids.push_back({role, index});
    return ids;
  }

  Ranking shuffle_healthy(Ranking ids) {
    std::erase_if(ids, [&](ProcessId id) { return observation_.faulted_processes.contains(id); });
    random_.shuffle_elements(ids);
    return ids;
  }

  [[nodiscard]] Ranking rank_by_moving_objects() const {
    std::map<ProcessId, double> scores;
    for (const proto::Status::Node& node : observation_.status.nodes()) {
      if (nodes_.contains(node.session()))
        scores[nodes_.at(node.session())] += node.moving_object_count();
    }
    return rank_by_score(scores);
  }

  [[nodiscard]] Ranking rank_gateways() const {
    std::map<ProcessId, double> scores;
    for (const std::size_t count : observation_.gateway_session_counts) {
      scores.emplace(ProcessId{Role::gateway, scores.size()}, count);
    }
    return rank_by_score(scores);
  }

  [[nodiscard]] Ranking rank_owners(const ObjectWeight& get_weight) const {
    const proto::Status::Objects& objects = observation_.status.objects();
    std::map<ProcessId, double> scores;
    for (int index = 0; index < objects.ids_size(); ++index) {
      const double weight =
          get_weight(ObjectId{objects.ids(index)}, static_cast<proto::Kind>(objects.kinds(index)),
                     get_position(objects, index));
      const auto node = nodes_.find(objects.sessions(index));
      if (weight > 0 && node != nodes_.end()) scores[node->second] += weight;
    }
    return rank_by_score(scores);
  }

  // Other objects decide only between nodes with equally many players, as in a zone without any.
  [[nodiscard]] Ranking rank_zone_owners(const std::string& zone) const {
    const double other_weight = 1.0 / (observation_.status.objects().ids_size() + 1);
    return rank_owners([&](ObjectId /*id*/, proto::Kind kind, Point position) {
      if (!workload_.get_zones().contains(zone, position)) return 0.0;
      return kind == proto::KIND_PLAYER_CHARACTER ? 1 : other_weight;
    });
  }

  [[nodiscard]] Ranking rank_owners_of(const HashSet<ObjectId>& ids) const {
    return rank_owners([&](ObjectId id, proto::Kind /*kind*/, Point /*position*/) {
      return ids.contains(id) ? 1.0 : 0.0;
    });
  }

  [[nodiscard]] HashSet<ObjectId> list_named_objects(const FaultTarget& target) const {
    const GeneratedWorld& world = workload_.get_world();
    HashSet<ObjectId> ids;
    if (target.selector == TargetSelector::owner_of_cohort) {
      for (const GeneratedPlayer& player : world.players) {
        if (player.cohort == target.name) ids.insert(player.character);
      }
    } else if (const auto entry = world.named_placements.find(target.name);
               entry != world.named_placements.end()) {
      ids.insert(entry->second.begin(), entry->second.end());
    } else {
      for (const GeneratedGroup& group : world.groups) {
        if (group.name == target.name) ids.insert(group.vehicles.front().id);
      }
    }
    return ids;
  }

  [[nodiscard]] Ranking find_handoff_node(const Fault& fault, TargetSelector selector) const {
    if (const std::optional<ObservedHandoff>& handoff = observation_.handoff) {
      const auto node =
          nodes_.find(selector == TargetSelector::handoff_source ? handoff->source_session
                                                                 : handoff->destination_session);
      if (node != nodes_.end()) return {node->second};
    }
    return fault.trigger ? rank_zone_owners(fault.trigger->zone) : Ranking{};
  }

  const Workload& workload_;
  const ClusterObservation& observation_;
  RandomStream& random_;
  std::map<std::uint32_t, ProcessId> nodes_;  // By open session.
};

void append_new_targets(Ranking& targets, const Ranking& candidates, std::size_t count) {
  const std::size_t final_size = targets.size() + count;
  for (const ProcessId id : candidates) {
    if (targets.size() < final_size && std::ranges::count(targets, id) == 0) targets.push_back(id);
  }
}

}  // namespace

bool is_in_sync(const proto::Status& status, const std::string& address) {
  return std::ranges::any_of(status.replicas(), [&](const proto::ReplicaStatus& replica) {
    return replica.address() == address && replica.is_voter() && replica.is_verified() &&
           (replica.is_leader() ||
            replica.match_index() + max_in_sync_lag_entry_count >= status.applied_index());
  });
}

bool is_in_sync(const CityStatus& statuses, const std::string& address) {
  return std::ranges::any_of(
      statuses, [&](const auto& status) { return status && is_in_sync(*status, address); });
}

bool needs_objects(const Fault& fault, const Scenario& scenario) {
  if (fault.trigger && fault.trigger->kind == TriggerKind::handoff_in_zone) return true;
  return fault.target && (fault.target->selector == TargetSelector::owner_of_zone ||
                          fault.target->selector == TargetSelector::owner_of_cohort ||
                          fault.target->selector == TargetSelector::owner_of_object ||
                          names_shard_by_objects(*fault.target, scenario));
}

std::vector<ProcessId> list_log_leaders(const ClusterObservation& observation) {
  std::vector<ProcessId> leaders;
  const std::vector<std::string>& addresses = observation.replica_addresses;
  for (const proto::ReplicaStatus& replica : observation.status.replicas()) {
    const auto address = std::ranges::find(addresses, replica.address());
    if (!replica.is_leader() || address == addresses.end()) continue;
    leaders.push_back({Role::replica, static_cast<std::size_t>(address - addresses.begin())});
  }
  return leaders;
}

std::optional<ObservedHandoff> find_handoff(const proto::Status& before, const proto::Status& after,
                                            const ZoneMap& zones, const std::string& zone) {
  HashMap<std::uint64_t, std::uint32_t> earlier_sessions;
  for (int index = 0; index < before.objects().ids_size(); ++index) {
    if (before.objects().kinds(index) != proto::KIND_PLAYER_CHARACTER) continue;
    earlier_sessions[before.objects().ids(index)] = before.objects().sessions(index);
  }
  const proto::Status::Objects& objects = after.objects();
  for (int index = 0; index < objects.ids_size(); ++index) {
    const auto earlier = earlier_sessions.find(objects.ids(index));
    if (earlier != earlier_sessions.end() && earlier->second != objects.sessions(index) &&
        zones.contains(zone, get_position(objects, index))) {
      return ObservedHandoff{earlier->second, objects.sessions(index)};
    }
  }
  return std::nullopt;
}

std::vector<ProcessId> resolve_targets(const Fault& fault, const Workload& workload,
                                       const ClusterObservation& observation,
                                       RandomStream& random) {
  if (!fault.target) return {};
  TargetResolver resolver(workload, observation, random);
  const Ranking ranking = resolver.rank_targets(fault, *fault.target);
  if (ranking.empty()) return {};
  const bool takes_all =
      fault.target->selector == TargetSelector::target_of_fault ||
      fault.target->selector == TargetSelector::all_log_replicas_of_shard ||
      fault.target->selector == TargetSelector::all_log_replicas_and_simulation_nodes;
  Ranking targets;
  append_new_targets(targets, ranking, takes_all ? ranking.size() : fault.target_count);
  append_new_targets(targets, resolver.shuffle_nodes(), fault.additional_simulation_node_count);
  Ranking followers = resolver.shuffle_followers();
  if (targets.front().role == Role::replica) {
    followers = resolver.select_replicas(std::move(followers), resolver.get_shard(targets.front()));
  }
  append_new_targets(targets, followers, fault.additional_log_follower_count);
  return targets;
}

}  // namespace nimbara::bench
