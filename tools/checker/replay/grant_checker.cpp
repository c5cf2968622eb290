#include "tools/checker/replay/grant_checker.h"

namespace nimbara::bench {
namespace {

// A handoff this soon after a teleport or an area change is attributed to it.
constexpr Duration teleport_handoff_delay = 1s;
constexpr Duration repartition_handoff_delay = 2s;

bool covers_object(const MapPartition& partition, const ReplayedObject& object) {
  const auto [first, last] = read_instances(partition);
  return read_rectangle(partition.area()).contains(object.position) && first <= object.instance &&
         object.instance <= last;
}

}  // namespace

using enum Promise;

void GrantChecker::apply_grants(const proto::DumpEntry& entry,
                                const std::vector<ExpectedGrant>& expected) {
  HashMap<ObjectId, const ExpectedGrant*> ungranted;
  for (const ExpectedGrant& group : expected) {
    for (const ObjectNumber member : group.members) ungranted[state_.get_id(member)] = &group;
  }
  for (const proto::DumpEntry::Grant& grant : entry.grants()) {
    const auto match = ungranted.find(ObjectId{grant.object()});
    apply_grant(grant, match == ungranted.end() ? nullptr : match->second);
    if (match != ungranted.end()) ungranted.erase(match);
  }
  for (const auto& [id, group] : ungranted) {
    if (group->destination)
      state_.report({atomic_handoff}, "object {} did not get its new grant", id);
  }
  check_group_owners(entry);
}

void GrantChecker::apply_grant(const proto::DumpEntry::Grant& grant,
                               const ExpectedGrant* expected) {
  const ObjectNumber number = state_.find_present_object(grant.object());
  if (number == no_object || expected == nullptr) {
    return state_.report({atomic_handoff}, "the record gives no cause to grant object {}",
                         grant.object());
  }
  ReplayedObject& object = state_.objects[number];
  // The seal has raised the epoch of an imported group.
  if (expected->is_import ? Epoch{grant.epoch()} != object.epoch
                          : Epoch{grant.epoch()} <= object.epoch) {
    state_.report({epoch_order}, "object {} is granted at epoch {} after epoch {}", grant.object(),
                  grant.epoch(), object.epoch);
  }
  const std::optional<MapPartition>& destination = expected->destination;
  if (destination &&
      (grant.session() != destination->session() || grant.partition() != destination->id())) {
    state_.report({atomic_handoff},
                  "object {} is granted to session {} partition {}; expected {} and {}",
                  grant.object(), grant.session(), grant.partition(), destination->session(),
                  destination->id());
  }
  object.session = state_.to_city_id<SessionId>(grant.session());
  object.partition = state_.to_city_id<PartitionId>(grant.partition());
  object.epoch = Epoch{grant.epoch()};
  object.grant_index = state_.index;
  std::vector<SavedGrant>& grants = state_.timeline.objects[number].grants;
  if (grants.size() >= 2 && object.session != SessionId{} &&
      grants.back().session != object.session &&
      grants[grants.size() - 2].session == object.session) {
    state_.findings.add_coverage(Coverage::ownership_return);
  }
  const bool is_group_anchor = expected->members.size() > 1 && expected->members[0] == number;
  grants.push_back({state_.time, object.session, expected->cause, is_group_anchor,
                    expected->is_import ? expected->has_audited_seal : state_.is_audited()});
}

void GrantChecker::check_group_owners(const proto::DumpEntry& entry) {
  for (const proto::DumpEntry::Grant& grant : entry.grants()) {
    const ObjectNumber number = state_.find_present_object(grant.object());
    if (number == no_object) continue;
    for (const std::uint64_t link : state_.objects[number].details->data.links()) {
      const ObjectNumber linked = state_.find_present_object(link);
      if (linked != no_object &&
          (state_.objects[linked].session != state_.objects[number].session ||
           state_.objects[linked].partition != state_.objects[number].partition)) {
        state_.report({group_ownership}, "coupled objects {} and {} have different owners",
                      grant.object(), link);
      }
    }
  }
}

std::optional<MapPartition> GrantChecker::find_partition_at(ObjectNumber anchor) const {
  for (const MapPartition& partition : state_.shard->map.partitions()) {
    if (covers_object(partition, state_.objects[anchor])) return partition;
  }
  return std::nullopt;
}

std::optional<MapPartition> GrantChecker::resolve_destination(std::uint32_t requested,
                                                              ObjectNumber anchor) const {
  if (requested == 0) return MapPartition{};
  const MapPartition* partition = find_in_map(state_.shard->map, requested);
  if (partition != nullptr &&
      state_.shard->open_sessions.contains(state_.to_city_id<SessionId>(partition->session()))) {
    return *partition;
  }
  return find_partition_at(anchor);
}

GrantCause GrantChecker::classify_handoff(const ExpectedGrant& grant) const {
  const ObjectNumber anchor = grant.members.front();
  if (!grant.destination) return GrantCause::repartition;
  if (grant.destination->id() == 0) return GrantCause::dormancy;
  if (!covers_object(*grant.destination, state_.objects[anchor])) {
    return GrantCause::transaction;
  }
  const std::vector<VersionRun>& runs = state_.timeline.objects[anchor].runs;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    if (state_.time - state_.timeline.batches[run->first_batch].time > teleport_handoff_delay)
      break;
    if (run->is_teleport) return GrantCause::teleport;
  }
  const PartitionId source{to_shard_number(state_.objects[anchor].partition)};
  const auto change = state_.shard->area_change_times.find(source);
  const bool is_repartition = find_in_map(state_.shard->map, to_number(source)) == nullptr ||
                              (change != state_.shard->area_change_times.end() &&
                               state_.time - change->second < repartition_handoff_delay);
  return is_repartition ? GrantCause::repartition : GrantCause::boundary;
}

}  // namespace nimbara::bench
