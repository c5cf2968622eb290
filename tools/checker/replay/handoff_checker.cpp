#include "tools/checker/replay/handoff_checker.h"

#include <algorithm>

namespace nimbara::bench {

using enum Promise;

void HandoffChecker::install_map(const proto::PartitionMap& map) {
  if (map.version() != state_.shard->map.version() + 1) {
    state_.report({exact_replay}, "accepted map version {} after {}", map.version(),
                  state_.shard->map.version());
  }
  for (const MapPartition& previous : state_.shard->map.partitions()) {
    const MapPartition* current = find_in_map(map, previous.id());
    if (current == nullptr || current->SerializeAsString() != previous.SerializeAsString()) {
      state_.shard->area_change_times[PartitionId{previous.id()}] = state_.time;
    }
  }
  for (const MapPartition& partition : map.partitions()) {
    if (find_in_map(state_.shard->map, partition.id()) == nullptr)
      obstacles_.inherit_confirmed_step(partition);
  }
  state_.shard->map = map;
  state_.timeline.shard_maps[to_number(state_.shard->id)].push_back({state_.time, map});
}

void HandoffChecker::apply_handoff(const proto::DumpEntry& entry, const proto::Handoff& handoff) {
  const proto::SessionRecord& record = entry.record().session_record();
  std::vector<ExpectedGrant> expected;
  for (const proto::Handoff::Group& group : handoff.groups()) {
    std::vector<ObjectNumber> named_members;
    for (const proto::Fence& fence : group.members()) {
      const ObjectNumber number = state_.find_present_object(fence.object());
      if (number == no_object) {
        state_.report({atomic_handoff}, "a handoff names unknown object {}", fence.object());
        continue;
      }
      fences_.check_grant(number, state_.to_city_id<SessionId>(record.session()),
                          Epoch{fence.epoch()});
      named_members.push_back(number);
    }
    if (named_members.empty()) continue;
    ExpectedGrant& grant =
        expected.emplace_back(ExpectedGrant{state_.collect_group(named_members[0])});
    if (!std::ranges::is_permutation(named_members, grant.members)) {
      state_.report({group_ownership},
                    "a handoff names {} objects, but the group of {} has {} members",
                    named_members.size(), state_.get_id(named_members[0]), grant.members.size());
    }
    if (group.has_destination_shard()) {
      districts_.seal_group(std::move(grant), group, handoff.covered_slot());
      expected.pop_back();
      state_.findings.add_coverage(Coverage::handoff);
      continue;
    }
    grant.destination = grants_.resolve_destination(group.destination(), grant.members.front());
    grant.cause = grants_.classify_handoff(grant);
    state_.findings.add_coverage(Coverage::handoff, grant.cause != GrantCause::dormancy);
  }
  grants_.apply_grants(entry, expected);
}

void HandoffChecker::apply_takeover(const proto::DumpEntry& entry) {
  const proto::Takeover& takeover = entry.record().takeover();
  const auto session = state_.to_city_id<SessionId>(takeover.session());
  if (state_.shard->open_sessions.contains(session)) {
    state_.timeline.sessions[session].has_failed =
        takeover.reason() != proto::Takeover::REASON_DRAINED;
  }
  state_.close_session(session);
  install_map(takeover.map());
  state_.timeline.shard_maps[to_number(state_.shard->id)].back().is_takeover = true;
  std::vector<ExpectedGrant> expected;
  for (ObjectNumber number = 0;
       number < state_.objects.size() && !state_.shard->map.partitions().empty(); ++number) {
    if (state_.objects[number].session != session) continue;
    std::vector<ObjectNumber> members = state_.collect_group(number);
    if (members.front() != number) continue;
    expected.push_back(
        {std::move(members), grants_.find_partition_at(number), GrantCause::failover});
  }
  state_.findings.add_coverage(
      Coverage::failover, SessionId{takeover.session()} != genesis_session && !expected.empty());
  grants_.apply_grants(entry, expected);
}

void HandoffChecker::apply_wake(const proto::DumpEntry& entry) {
  const std::uint64_t id = entry.record().wake().object();
  const ObjectNumber number = state_.find_present_object(id);
  if (number == no_object || state_.objects[number].session != SessionId{}) {
    return grants_.apply_grants(entry, {});
  }
  ExpectedGrant grant{.members = state_.collect_group(number), .cause = GrantCause::dormancy};
  std::optional<ShardId> district;
  if (state_.is_audited()) {
    district = districts_.find_foreign_district(grant.members.front());
  } else if (!entry.departures().empty()) {
    district = ShardId{entry.departures(0).destination_shard()};
  }
  if (district) {
    proto::Handoff::Group request;
    request.set_destination_shard(to_number(*district));
    districts_.seal_group(std::move(grant), request, 0);
    messages_.route_messages();
    return grants_.apply_grants(entry, {});
  }
  grant.destination = grants_.find_partition_at(grant.members.front());
  grants_.apply_grants(entry, {std::move(grant)});
}

}  // namespace nimbara::bench
