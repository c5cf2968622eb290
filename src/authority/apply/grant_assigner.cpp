#include "authority/apply/grant_assigner.h"

#include <algorithm>

#include "authority/apply/departure_recorder.h"
#include "authority/apply/message_router.h"
#include "authority/editor/fencing.h"
#include "core/planted_bugs.h"
#include "objects/data_prefetch.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {

void GrantAssigner::apply_handoff(SessionId session, const proto::Handoff& handoff) {
  HashSet<ObjectId> named_ids;
  move_groups(session, handoff, check_handoff(session, handoff, named_ids));
  MessageRouter(state_, result_).forward_messages_of_departures();
}

HandoffGroups GrantAssigner::check_handoff(SessionId session, const proto::Handoff& handoff,
                                           HashSet<ObjectId>& named_ids) const {
  HandoffGroups groups;
  for (const proto::Handoff::Group& group : handoff.groups()) {
    if (group.has_destination_shard()) {
      check_other_shard(*metadata_.definition, group.destination_shard());
    }
    const bool becomes_dormant = group.destination() == 0 && !group.has_destination_shard();
    std::vector<ObjectId>& members = groups.emplace_back();
    for (const proto::Fence& fence : group.members()) {
      const Object& member = get_fenced_object(get_store(), ObjectId{fence.object()});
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
    if (members != get_store().collect_group(get_store().get(members.front())) &&
        !is_bug_planted("hand_off_half_a_group")) {
      throw_rejection(proto::VERDICT_INCOMPLETE_GROUP,
                      "the handoff does not name exactly the group of object {}",
                      to_number(members.front()));
    }
  }
  return groups;
}

void GrantAssigner::move_groups(SessionId session, const proto::Handoff& handoff,
                                const HandoffGroups& groups) {
  for (std::size_t index = 0; index < groups.size(); ++index) {
    const std::vector<ObjectId>& members = groups[index];
    const proto::Handoff::Group& group = handoff.groups(static_cast<int>(index));
    const PartitionId destination_id{group.destination()};
    if (group.has_destination_shard()) {
      DepartureRecorder(state_, result_)
          .seal_group(members, ShardId{group.destination_shard()}, destination_id,
                      handoff.covered_slot());
      continue;
    }
    if (destination_id == PartitionId{}) {
      grant_group(members, {}, {});
      continue;
    }
    const Partition* destination = find_destination(destination_id, members.front());
    if (destination == nullptr) {
      grant_group(members, session, store_.get(members.front()).partition);
    } else {
      grant_group(members, SessionId{destination->session()}, PartitionId{destination->id()});
    }
  }
}

void GrantAssigner::apply_takeover(const proto::Takeover& takeover) {
  const SessionId session{takeover.session()};
  if (!metadata_.sessions.contains(session)) {
    throw_rejection(proto::VERDICT_SESSION_CLOSED, "session {} was taken over already",
                    takeover.session());
  }
  install_map(takeover.map(), session);
  if (state_.find_open_session(session) != nullptr) result_.closed_session = session;
  metadata_.sessions.at(session).set_is_closed(true);
  if (!is_bug_planted("no_fencing")) metadata_.steps.erase_session(session);

  std::vector<ObjectId> owned_ids;
  for (ObjectIndex index = 0; index < store_.get_element_count(); ++index) {
    const Object& object = store_.get_stale_element(index);
    if (object.session == session) owned_ids.push_back(object.id);
  }
  std::ranges::sort(owned_ids);
  bool has_remaining_group = false;
  visit_prefetched(store_, owned_ids, PrefetchDepth::data, [&](ObjectId id) {
    const Object& object = store_.get(id);
    // Otherwise it has moved with an earlier member of its group.
    if (object.session == session) has_remaining_group |= !grant_at_home(object);
  });
  if (!has_remaining_group) metadata_.sessions.erase(session);
}

void GrantAssigner::wake_group(ObjectId id) {
  const Object* object = store_.find(id);
  if (object == nullptr || !object->is_root()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is not a root", to_number(id));
  }
  if (object->session != SessionId{}) {
    result_.verdict = proto::VERDICT_DUPLICATE;
    return;
  }
  if (const std::optional<ShardId> district = state_.find_foreign_district(*object)) {
    DepartureRecorder(state_, result_)
        .seal_group(store_.collect_group(*object), *district, {}, /*covered_slot=*/0);
    return MessageRouter(state_, result_).forward_messages_of_departures();
  }
  if (!grant_at_home(*object)) {
    throw_rejection(proto::VERDICT_STALE_MAP, "no partition covers object {}", to_number(id));
  }
}

// A map may name a closed session that awaits its own takeover, but not `excluded_session` or one
// that is no longer listed: nothing would ever take over the groups granted to those.
void GrantAssigner::install_map(const proto::PartitionMap& map, SessionId excluded_session) {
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
  result_.has_map_changed = true;
}

bool GrantAssigner::grant_at_home(const Object& member) {
  const Partition* home = find_home_partition(member.id);
  if (home == nullptr) return false;
  grant_group(store_.collect_group(member), SessionId{home->session()}, PartitionId{home->id()});
  return true;
}

void GrantAssigner::assign_imported_group(ObjectId member, PartitionId requested) {
  const Partition* destination = find_destination(requested, member);
  if (destination == nullptr) list_genesis_session();
  for (const ObjectId id : store_.collect_group(store_.get(member))) {
    assign_root(id, destination != nullptr ? SessionId{destination->session()} : genesis_session,
                destination != nullptr ? PartitionId{destination->id()} : PartitionId{});
  }
}

void GrantAssigner::list_genesis_session() {
  proto::Session& session = metadata_.sessions[genesis_session];
  session.set_id(to_number(genesis_session));
  session.set_is_closed(true);
}

const GrantAssigner::Partition* GrantAssigner::find_home_partition(ObjectId member) const {
  return find_partition(metadata_.map, get_store().get_anchor(get_store().get(member)).pose);
}

void GrantAssigner::grant_group(std::span<const ObjectId> members, SessionId session,
                                PartitionId partition) {
  for (const ObjectId id : members) {
    Object& member = store_.get(id);
    member.epoch = get_successor(member.epoch);
    assign_root(id, session, partition);
  }
}

// Returns nullptr only for an empty map.
const GrantAssigner::Partition* GrantAssigner::find_destination(PartitionId requested,
                                                                ObjectId member) const {
  const Partition* partition = find_partition(metadata_.map, requested);
  const bool is_usable =
      partition != nullptr && state_.find_open_session(SessionId{partition->session()}) != nullptr;
  return is_usable ? partition : find_home_partition(member);
}

void GrantAssigner::assign_root(ObjectId id, SessionId session, PartitionId partition) {
  Object& root = store_.get(id);
  result_.former_partitions.push_back(root.partition);
  root.session = session;
  root.partition = partition;
  root.grant_index = metadata_.index;
  result_.granted_roots.push_back(id);
}

}  // namespace nimbara
