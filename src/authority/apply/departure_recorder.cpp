#include "authority/apply/departure_recorder.h"

#include <algorithm>

#include "authority/apply/key_registrar.h"
#include "authority/apply/outbox_writer.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {

void DepartureRecorder::seal_group(std::span<const ObjectId> members, ShardId destination,
                                   PartitionId partition, std::uint64_t covered_slot) {
  auto group = std::make_shared<proto::SealedGroup>();
  group->set_destination_shard(to_number(destination));
  group->set_destination_partition(to_number(partition));
  group->set_covered_slot(covered_slot);
  if (Rules{metadata_.rules_version}.numbers_sealed_groups) {
    proto::ShardSequences& sequences = metadata_.transfers.edit_sequences(destination);
    sequences.set_last_sealed_group(sequences.last_sealed_group() + 1);
    group->set_sequence(sequences.last_sealed_group());
  }
  group->set_is_recovery_account(Rules{metadata_.rules_version}.moves_recovery_accounts &&
                                 std::ranges::count(metadata_.recovery_accounts, members[0]) > 0);
  for (const ObjectId id : members) {
    Object root = store_.get(id);
    state_.indexes.update_keys(&root, nullptr);
    root.epoch = get_successor(root.epoch);
    root.session = {};
    root.partition = {};
    root.grant_index = {};
    *group->add_objects() = to_proto(root);
    for (const ObjectId content : store_.collect_contents(id)) {
      *group->add_objects() = to_proto(store_.get(content));
    }
    record_departure(root, destination);
  }
  for (const proto::Object& object : group->objects()) {
    const ObjectId id{object.id()};
    result_.changes.push_back({id, get_placement(store_.get(id))});
    KeyRegistrar(state_, result_).export_key(id);
  }
  for (auto object = group->objects().rbegin(); object != group->objects().rend(); ++object) {
    store_.erase(ObjectId{object->id()});
  }
  const SealedGroupKey key = get_outbox_key(*group);
  metadata_.transfers.sealed_groups[key] = std::move(group);
  result_.sealed_groups.push_back(key);
}

// `before` is absent for an object that the batch created, or took from a message.
void DepartureRecorder::record_deletion(ObjectId id, const std::optional<Object>& before,
                                        bool is_claiming_key) {
  const ShardId own_shard{metadata_.definition->shard()};
  SharedIdMap<Tombstone>& tombstones = metadata_.transfers.tombstones;
  const bool is_removable = tombstones.find(id) != nullptr && tombstones.find(id)->is_removable;
  std::set<ShardId> shards = metadata_.transfers.retire_tombstone(id);
  if (before && before->is_root() && !is_removable &&
      (get_home_shard(*metadata_.definition, id) != own_shard || tombstones.find(id) != nullptr)) {
    tombstones.put(id, {before->epoch});
  }
  if (own_shard != directory_shard && !metadata_.definition->districts().empty() &&
      (keys_.has_key(id) || is_claiming_key)) {
    if (Rules{metadata_.rules_version}.removes_tombstones) {
      shards.insert(directory_shard);
    } else {
      proto::ForwardedMessage notice;
      notice.set_deleted_key_owner(to_number(id));
      OutboxWriter(state_, result_).append_to_outbox(directory_shard, std::move(notice));
    }
  }
  OutboxWriter(state_, result_).send_deletion_notices(id, shards);
  KeyRegistrar(state_, result_).release_key(id);
}

void DepartureRecorder::record_departure(const Object& root, ShardId destination) {
  Tombstone tombstone;
  if (const Tombstone* earlier = metadata_.transfers.tombstones.find(root.id)) {
    tombstone = *earlier;
  } else {
    // A root with another shard's id and no tombstone was imported without a sequence.
    tombstone.is_removable =
        Rules{metadata_.rules_version}.removes_tombstones &&
        get_home_shard(*metadata_.definition, root.id) == ShardId{metadata_.definition->shard()};
  }
  tombstone.epoch = root.epoch;
  tombstone.destination = destination;
  result_.departures.push_back(to_proto(root.id, tombstone));
  metadata_.transfers.tombstones.put(root.id, std::move(tombstone));
}

}  // namespace nimbara
