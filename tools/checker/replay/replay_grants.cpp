// Partition maps, handoffs, takeovers and the grants that they must produce.
#include <algorithm>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

// A handoff this soon after a teleport or an area change is attributed to it.
constexpr Duration teleport_handoff_delay = 1s;
constexpr Duration repartition_handoff_delay = 2s;

const proto::PartitionMap::Partition* find_in_map(const proto::PartitionMap& map,
                                                  std::uint32_t id) {
  const auto partition =
      std::ranges::find(map.partitions(), id, &proto::PartitionMap::Partition::id);
  return partition == map.partitions().end() ? nullptr : &*partition;
}

}  // namespace

using enum Promise;

void Replay::install_map(const proto::PartitionMap& map) {
  if (map.version() != shard_->map.version() + 1) {
    report({exact_replay}, "accepted map version {} after {}", map.version(),
           shard_->map.version());
  }
  for (const Partition& previous : shard_->map.partitions()) {
    const Partition* current = find_in_map(map, previous.id());
    if (current == nullptr || current->SerializeAsString() != previous.SerializeAsString()) {
      shard_->area_change_times[PartitionId{previous.id()}] = time_;
    }
  }
  for (const Partition& partition : map.partitions()) {
    if (find_in_map(shard_->map, partition.id()) == nullptr) inherit_confirmed_step(partition);
  }
  shard_->map = map;
  timeline_.shard_maps[to_number(shard_->id)].push_back({time_, map});
}

std::vector<ObjectNumber> Replay::collect_group(ObjectNumber member) const {
  std::vector<ObjectNumber> members{member};
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::uint64_t link : objects_[members[index]].details->data.links()) {
      const ObjectNumber linked = find_present_object(link);
      if (linked != no_object && std::ranges::find(members, linked) == members.end()) {
        members.push_back(linked);
      }
    }
  }
  std::ranges::sort(members, {}, [&](ObjectNumber number) {
    return std::pair{-std::int64_t{objects_[number].details->data.anchor_rank()}, get_id(number)};
  });
  return members;
}

std::optional<Replay::Partition> Replay::find_partition_at(ObjectNumber anchor) const {
  for (const Partition& partition : shard_->map.partitions()) {
    if (read_rectangle(partition.area()).contains(objects_[anchor].position)) return partition;
  }
  return std::nullopt;
}

std::optional<Replay::Partition> Replay::resolve_destination(std::uint32_t requested,
                                                             ObjectNumber anchor) const {
  if (requested == 0) return Partition{};
  const Partition* partition = find_in_map(shard_->map, requested);
  if (partition != nullptr &&
      shard_->open_sessions.contains(to_city_id<SessionId>(partition->session()))) {
    return *partition;
  }
  return find_partition_at(anchor);
}

GrantCause Replay::classify_handoff(const ExpectedGrant& grant) const {
  const ObjectNumber anchor = grant.members.front();
  if (!grant.destination) return GrantCause::repartition;
  if (grant.destination->id() == 0) return GrantCause::dormancy;
  if (!read_rectangle(grant.destination->area()).contains(objects_[anchor].position)) {
    return GrantCause::transaction;
  }
  const std::vector<VersionRun>& runs = timeline_.objects[anchor].runs;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    if (time_ - timeline_.batches[run->first_batch].time > teleport_handoff_delay) break;
    if (run->is_teleport) return GrantCause::teleport;
  }
  const PartitionId source{to_shard_number(objects_[anchor].partition)};
  const auto change = shard_->area_change_times.find(source);
  const bool is_repartition = find_in_map(shard_->map, to_number(source)) == nullptr ||
                              (change != shard_->area_change_times.end() &&
                               time_ - change->second < repartition_handoff_delay);
  return is_repartition ? GrantCause::repartition : GrantCause::boundary;
}

void Replay::apply_handoff(const proto::DumpEntry& entry, const proto::Handoff& handoff) {
  const proto::SessionRecord& record = entry.record().session_record();
  std::vector<ExpectedGrant> expected;
  for (const proto::Handoff::Group& group : handoff.groups()) {
    std::vector<ObjectNumber> named_members;
    for (const proto::Fence& fence : group.members()) {
      const ObjectNumber number = find_present_object(fence.object());
      if (number == no_object) {
        report({atomic_handoff}, "a handoff names unknown object {}", fence.object());
        continue;
      }
      check_grant(number, to_city_id<SessionId>(record.session()), Epoch{fence.epoch()});
      named_members.push_back(number);
    }
    if (named_members.empty()) continue;
    ExpectedGrant& grant = expected.emplace_back(ExpectedGrant{collect_group(named_members[0])});
    if (!std::ranges::is_permutation(named_members, grant.members)) {
      report({group_ownership}, "a handoff names {} objects, but the group of {} has {} members",
             named_members.size(), get_id(named_members[0]), grant.members.size());
    }
    if (group.has_destination_shard()) {
      seal_group(std::move(grant), group, handoff.covered_slot());
      expected.pop_back();
      findings_.add_coverage(Coverage::handoff);
      continue;
    }
    grant.destination = resolve_destination(group.destination(), grant.members.front());
    grant.cause = classify_handoff(grant);
    findings_.add_coverage(Coverage::handoff, grant.cause != GrantCause::dormancy);
  }
  apply_grants(entry, expected);
}

void Replay::apply_takeover(const proto::DumpEntry& entry) {
  const proto::Takeover& takeover = entry.record().takeover();
  const auto session = to_city_id<SessionId>(takeover.session());
  if (shard_->open_sessions.contains(session)) {
    timeline_.sessions[session].has_failed = takeover.reason() != proto::Takeover::REASON_DRAINED;
  }
  close_session(session);
  install_map(takeover.map());
  timeline_.shard_maps[to_number(shard_->id)].back().is_takeover = true;
  std::vector<ExpectedGrant> expected;
  for (ObjectNumber number = 0; number < objects_.size() && !shard_->map.partitions().empty();
       ++number) {
    if (objects_[number].session != session) continue;
    std::vector<ObjectNumber> members = collect_group(number);
    if (members.front() != number) continue;
    expected.push_back({std::move(members), find_partition_at(number), GrantCause::failover});
  }
  findings_.add_coverage(Coverage::failover,
                         SessionId{takeover.session()} != genesis_session && !expected.empty());
  apply_grants(entry, expected);
}

void Replay::apply_wake(const proto::DumpEntry& entry) {
  const std::uint64_t id = entry.record().wake().object();
  const ObjectNumber number = find_present_object(id);
  if (number == no_object || objects_[number].session != SessionId{}) {
    return apply_grants(entry, {});
  }
  ExpectedGrant grant{.members = collect_group(number), .cause = GrantCause::dormancy};
  if (const std::optional<ShardId> district = find_foreign_district(grant.members.front())) {
    proto::Handoff::Group request;
    request.set_destination_shard(to_number(*district));
    seal_group(std::move(grant), request, 0);
    route_messages();
    return apply_grants(entry, {});
  }
  grant.destination = find_partition_at(grant.members.front());
  apply_grants(entry, {std::move(grant)});
}

void Replay::apply_grants(const proto::DumpEntry& entry,
                          const std::vector<ExpectedGrant>& expected) {
  HashMap<ObjectId, const ExpectedGrant*> ungranted;
  for (const ExpectedGrant& group : expected) {
    for (const ObjectNumber member : group.members) ungranted[get_id(member)] = &group;
  }
  for (const proto::DumpEntry::Grant& grant : entry.grants()) {
    const auto match = ungranted.find(ObjectId{grant.object()});
    apply_grant(grant, match == ungranted.end() ? nullptr : match->second);
    if (match != ungranted.end()) ungranted.erase(match);
  }
  for (const auto& [id, group] : ungranted) {
    if (group->destination) report({atomic_handoff}, "object {} did not get its new grant", id);
  }
  check_group_owners(entry);
}

void Replay::apply_grant(const proto::DumpEntry::Grant& grant, const ExpectedGrant* expected) {
  const ObjectNumber number = find_present_object(grant.object());
  if (number == no_object || expected == nullptr) {
    return report({atomic_handoff}, "the record gives no cause to grant object {}", grant.object());
  }
  ReplayedObject& object = objects_[number];
  // The seal has raised the epoch of an imported group.
  if (expected->is_import ? Epoch{grant.epoch()} != object.epoch
                          : Epoch{grant.epoch()} <= object.epoch) {
    report({epoch_order}, "object {} is granted at epoch {} after epoch {}", grant.object(),
           grant.epoch(), object.epoch);
  }
  const std::optional<Partition>& destination = expected->destination;
  if (destination &&
      (grant.session() != destination->session() || grant.partition() != destination->id())) {
    report({atomic_handoff}, "object {} is granted to session {} partition {}; expected {} and {}",
           grant.object(), grant.session(), grant.partition(), destination->session(),
           destination->id());
  }
  object.session = to_city_id<SessionId>(grant.session());
  object.partition = to_city_id<PartitionId>(grant.partition());
  object.epoch = Epoch{grant.epoch()};
  object.grant_index = index_;
  std::vector<SavedGrant>& grants = timeline_.objects[number].grants;
  if (grants.size() >= 2 && object.session != SessionId{} &&
      grants.back().session != object.session &&
      grants[grants.size() - 2].session == object.session) {
    findings_.add_coverage(Coverage::ownership_return);
  }
  const bool is_group_anchor = expected->members.size() > 1 && expected->members[0] == number;
  grants.push_back({time_, object.session, expected->cause, is_group_anchor});
}

void Replay::check_group_owners(const proto::DumpEntry& entry) {
  for (const proto::DumpEntry::Grant& grant : entry.grants()) {
    const ObjectNumber number = find_present_object(grant.object());
    if (number == no_object) continue;
    for (const std::uint64_t link : objects_[number].details->data.links()) {
      const ObjectNumber linked = find_present_object(link);
      if (linked != no_object && (objects_[linked].session != objects_[number].session ||
                                  objects_[linked].partition != objects_[number].partition)) {
        report({group_ownership}, "coupled objects {} and {} have different owners", grant.object(),
               link);
      }
    }
  }
}

}  // namespace nimbara::bench
