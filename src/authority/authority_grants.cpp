// Changes of ownership: handoffs, takeovers, wakes and the partition map.
#include <algorithm>

#include "authority/authority.h"
#include "authority/fencing.h"
#include "core/planted_bugs.h"
#include "protocol/partition_map.h"

namespace nimbara {

void Authority::apply_handoff(SessionId session, const proto::Handoff& handoff,
                              ApplyResult& result) {
  HashSet<ObjectId> named_ids;
  move_groups(session, handoff, check_handoff(session, handoff, named_ids), result);
  forward_messages_of_departures(result);
}

Authority::HandoffGroups Authority::check_handoff(SessionId session, const proto::Handoff& handoff,
                                                  HashSet<ObjectId>& named_ids) const {
  HandoffGroups groups;
  for (const proto::Handoff::Group& group : handoff.groups()) {
    if (group.has_destination_shard()) {
      check_other_shard(*metadata_.definition, group.destination_shard());
    }
    const bool becomes_dormant = group.destination() == 0 && !group.has_destination_shard();
    std::vector<ObjectId>& members = groups.emplace_back();
    for (const proto::Fence& fence : group.members()) {
      const Object& member = get_fenced_object(store_, ObjectId{fence.object()});
      check_grant(member, session, Epoch{fence.epoch()});
      if (!named_ids.insert(member.id).second || (becomes_dormant && member.layers != 0)) {
        throw_rejection(proto::VERDICT_INVALID_OPERATION,
                        "object {} is named twice, or becomes dormant while visible",
                        fence.object());
      }
      members.push_back(member.id);
    }
    std::ranges::sort(members);
    if (members.empty()) throw_rejection(proto::VERDICT_MALFORMED, "a handoff group is empty");
    if (members != store_.collect_group(store_.get(members.front())) &&
        !is_bug_planted("hand_off_half_a_group")) {
      throw_rejection(proto::VERDICT_INCOMPLETE_GROUP,
                      "the handoff does not name exactly the group of object {}",
                      to_number(members.front()));
    }
  }
  return groups;
}

void Authority::move_groups(SessionId session, const proto::Handoff& handoff,
                            const HandoffGroups& groups, ApplyResult& result) {
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const std::vector<ObjectId>& members = groups[index];
    const proto::Handoff::Group& group = handoff.groups(static_cast<int>(index));
    const PartitionId destination_id{group.destination()};
    if (group.has_destination_shard()) {
      seal_group(members, ShardId{group.destination_shard()}, destination_id,
                 handoff.covered_slot(), result);
      continue;
    }
    if (destination_id == PartitionId{}) {
      grant_group(members, {}, {}, result);
      continue;
    }
    const Partition* destination = find_destination(destination_id, members.front());
    if (destination == nullptr) {
      grant_group(members, session, store_.get(members.front()).partition, result);
    } else {
      grant_group(members, SessionId{destination->session()}, PartitionId{destination->id()},
                  result);
    }
  }
}

void Authority::apply_takeover(const proto::Takeover& takeover, ApplyResult& result) {
  const SessionId session{takeover.session()};
  if (!metadata_.sessions.contains(session)) {
    throw_rejection(proto::VERDICT_SESSION_CLOSED, "session {} was taken over already",
                    takeover.session());
  }
  install_map(takeover.map(), session, result);
  if (find_open_session(session) != nullptr) result.closed_session = session;
  metadata_.sessions.at(session).set_is_closed(true);

  std::vector<ObjectId> owned_ids;
  for (const Object& object : store_.get_elements()) {
    if (object.session == session) owned_ids.push_back(object.id);
  }
  std::ranges::sort(owned_ids);
  bool has_remaining_group = false;
  for (const ObjectId id : owned_ids) {
    const Object& object = store_.get(id);
    if (object.session != session) continue;  // Moved with an earlier member of its group.
    if (const Partition* home = find_home_partition(id)) {
      grant_group(store_.collect_group(object), SessionId{home->session()}, PartitionId{home->id()},
                  result);
    } else {
      has_remaining_group = true;
    }
  }
  if (!has_remaining_group) metadata_.sessions.erase(session);
}

void Authority::wake_group(ObjectId id, ApplyResult& result) {
  const Object* object = store_.find(id);
  if (object == nullptr || !object->is_root()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is not a root", to_number(id));
  }
  if (object->session != SessionId{}) {
    result.verdict = proto::VERDICT_DUPLICATE;
    return;
  }
  if (const std::optional<ShardId> district = find_foreign_district(*object)) {
    seal_group(store_.collect_group(*object), *district, {}, /*covered_slot=*/0, result);
    return forward_messages_of_departures(result);
  }
  const Partition* home = find_home_partition(id);
  if (home == nullptr) {
    throw_rejection(proto::VERDICT_STALE_MAP, "no partition covers object {}", to_number(id));
  }
  grant_group(store_.collect_group(*object), SessionId{home->session()}, PartitionId{home->id()},
              result);
}

// A map may name a closed session that awaits its own takeover, but not `excluded_session` or one
// that is no longer listed: nothing would ever take over the groups granted to those.
void Authority::install_map(const proto::PartitionMap& map, SessionId excluded_session,
                            ApplyResult& result) {
  const proto::PartitionMap& current_map = metadata_.map;
  if (map.version() != current_map.version() + 1 ||
      map.last_partition_id() < current_map.last_partition_id()) {
    throw_rejection(proto::VERDICT_STALE_MAP,
                    "map version {} does not follow {}, or last_partition_id decreases",
                    map.version(), current_map.version());
  }
  HashMap<std::uint32_t, std::uint32_t> current_sessions;
  for (const Partition& partition : current_map.partitions()) {
    current_sessions[partition.id()] = partition.session();
  }
  HashSet<std::uint32_t> ids;
  for (const Partition& partition : map.partitions()) {
    const SessionId session{partition.session()};
    const auto current = current_sessions.find(partition.id());
    const bool is_id_valid = current != current_sessions.end()
                                 ? current->second == partition.session()
                                 : partition.id() > current_map.last_partition_id() &&
                                       partition.id() <= map.last_partition_id();
    if (!is_id_valid || !ids.insert(partition.id()).second || session == excluded_session ||
        !metadata_.sessions.contains(session)) {
      throw_rejection(proto::VERDICT_STALE_MAP,
                      "partition {} reuses an id, or its session {} is taken over", partition.id(),
                      partition.session());
    }
  }
  metadata_.map = map;
  result.has_map_changed = true;
}

const Authority::Partition* Authority::find_home_partition(ObjectId member) const {
  return find_partition(metadata_.map, store_.get_anchor(store_.get(member)).pose.position);
}

void Authority::grant_group(std::span<const ObjectId> members, SessionId session,
                            PartitionId partition, ApplyResult& result) {
  for (const ObjectId id : members) {
    Object& member = store_.get(id);
    member.epoch = get_successor(member.epoch);
    assign_root(id, session, partition, result);
  }
}

// Returns nullptr only for an empty map.
const Authority::Partition* Authority::find_destination(PartitionId requested,
                                                        ObjectId member) const {
  const Partition* partition = find_partition(metadata_.map, requested);
  const bool is_usable =
      partition != nullptr && find_open_session(SessionId{partition->session()}) != nullptr;
  return is_usable ? partition : find_home_partition(member);
}

void Authority::assign_root(ObjectId id, SessionId session, PartitionId partition,
                            ApplyResult& result) {
  Object& root = store_.get(id);
  root.session = session;
  root.partition = partition;
  root.grant_index = metadata_.index;
  result.granted_roots.push_back(id);
}

}  // namespace nimbara
