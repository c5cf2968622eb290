// Groups and messages that cross a district border: seal, import and release.
#include <algorithm>

#include "authority/authority.h"
#include "core/planted_bugs.h"
#include "protocol/districts.h"

namespace nimbara {

ObjectLocation Authority::locate_object(ObjectId id) const {
  const proto::WorldDefinition& definition = *metadata_.definition;
  const ShardId own_shard{definition.shard()};
  if (const Object* object = store_.find(id)) return {own_shard, object->epoch};
  if (const Tombstone* tombstone = metadata_.transfers.tombstones.find(id)) {
    return {tombstone->destination, tombstone->epoch};
  }
  const ShardId origin = get_object_shard(id);
  if (origin == own_shard ||
      std::cmp_greater_equal(to_number(origin), definition.districts_size())) {
    return {};
  }
  return {origin};
}

std::optional<ShardId> Authority::find_foreign_district(const Object& root) const {
  const proto::WorldDefinition& definition = *metadata_.definition;
  if (definition.districts().empty()) return std::nullopt;
  const Object& anchor = store_.get_anchor(root);
  const ShardId district = find_district(definition, anchor.pose.position);
  if (!anchor.has_pose || district == ShardId{definition.shard()}) return std::nullopt;
  return district;
}

void Authority::seal_group(std::span<const ObjectId> members, ShardId destination,
                           PartitionId partition, std::uint64_t covered_slot, ApplyResult& result) {
  auto group = std::make_shared<proto::SealedGroup>();
  group->set_destination_shard(to_number(destination));
  group->set_destination_partition(to_number(partition));
  group->set_covered_slot(covered_slot);
  if (metadata_.rules_version >= 3) {
    proto::ShardSequences& sequences = metadata_.transfers.edit_sequences(destination);
    sequences.set_last_sealed_group(sequences.last_sealed_group() + 1);
    group->set_sequence(sequences.last_sealed_group());
  }
  for (const ObjectId id : members) {
    Object root = store_.get(id);
    root.epoch = get_successor(root.epoch);
    root.session = {};
    root.partition = {};
    root.grant_index = {};
    *group->add_objects() = to_proto(root);
    for (const ObjectId content : store_.collect_contents(id)) {
      *group->add_objects() = to_proto(store_.get(content));
    }
    record_departure(root, destination, result);
  }
  for (const proto::Object& object : group->objects()) {
    const ObjectId id{object.id()};
    result.changes.push_back({id, get_placement(store_.get(id))});
    export_key(id);
  }
  for (auto object = group->objects().rbegin(); object != group->objects().rend(); ++object) {
    store_.erase(ObjectId{object->id()});
  }
  const SealedGroupKey key = get_outbox_key(*group);
  metadata_.transfers.sealed_groups[key] = std::move(group);
  result.sealed_groups.push_back(key);
}

void Authority::record_departure(const Object& root, ShardId destination, ApplyResult& result) {
  Tombstone tombstone;
  if (const Tombstone* earlier = metadata_.transfers.tombstones.find(root.id)) {
    tombstone = *earlier;
  } else {
    // A root with another shard's id and no tombstone was imported without a sequence.
    tombstone.is_removable = metadata_.rules_version >= 3 &&
                             get_object_shard(root.id) == ShardId{metadata_.definition->shard()};
  }
  tombstone.epoch = root.epoch;
  tombstone.destination = destination;
  result.departures.push_back(to_proto(root.id, tombstone));
  metadata_.transfers.tombstones.put(root.id, std::move(tombstone));
}

void Authority::append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded,
                                 ApplyResult& result) {
  proto::ShardSequences& sequences = metadata_.transfers.edit_sequences(destination);
  sequences.set_last_forwarded(sequences.last_forwarded() + 1);
  forwarded.set_destination_shard(to_number(destination));
  forwarded.set_sequence(sequences.last_forwarded());
  const ForwardedMessageKey key{destination, forwarded.sequence()};
  metadata_.transfers.forwarded_messages[key] =
      std::make_shared<const proto::ForwardedMessage>(std::move(forwarded));
  result.forwarded_messages.push_back(key);
}

// `before` is absent for an object that the batch created, or took from a message.
void Authority::record_deletion(ObjectId id, const std::optional<Object>& before,
                                bool is_claiming_key, ApplyResult& result) {
  const ShardId own_shard{metadata_.definition->shard()};
  SharedIdMap<Tombstone>& tombstones = metadata_.transfers.tombstones;
  const bool is_removable = tombstones.find(id) != nullptr && tombstones.find(id)->is_removable;
  std::set<ShardId> shards = metadata_.transfers.retire_tombstone(id);
  if (before && before->is_root() && !is_removable &&
      (get_object_shard(id) != own_shard || tombstones.find(id) != nullptr)) {
    tombstones.put(id, {before->epoch});
  }
  if (own_shard != directory_shard && !metadata_.definition->districts().empty() &&
      (keys_.contains(id) || is_claiming_key)) {
    if (metadata_.rules_version >= 3) {
      shards.insert(directory_shard);
    } else {
      proto::ForwardedMessage notice;
      notice.set_deleted_key_owner(to_number(id));
      append_to_outbox(directory_shard, std::move(notice), result);
    }
  }
  send_deletion_notices(id, shards, result);
  release_key(id);
}

void Authority::send_deletion_notices(ObjectId id, const std::set<ShardId>& shards,
                                      ApplyResult& result) {
  const proto::WorldDefinition& definition = *metadata_.definition;
  for (const ShardId shard : shards) {
    if (shard == ShardId{definition.shard()} || to_number(shard) >= get_shard_count(definition))
      continue;
    proto::ForwardedMessage notice;
    notice.set_deleted_object(to_number(id));
    append_to_outbox(shard, std::move(notice), result);
  }
}

// The directory keeps the key of an object that leaves; the other shards forget it.
void Authority::export_key(ObjectId id) {
  const auto entry = keys_.find(id);
  if (entry == keys_.end()) return;
  if (has_key_directory()) {
    metadata_.transfers.remote_keys.put(id, entry->second);
  } else {
    release_key(id);
  }
}

bool Authority::has_key_directory() const {
  return !metadata_.definition->districts().empty() &&
         ShardId{metadata_.definition->shard()} == directory_shard;
}

void Authority::claim_remote_key(const proto::ClaimKey& claim) {
  const ObjectId id{claim.object()};
  // A held object leaves no tombstone, so an unknown id may be in any shard.
  const Tombstone* tombstone = metadata_.transfers.tombstones.find(id);
  if (id == ObjectId{} || (tombstone != nullptr && !tombstone->destination) || keys_.contains(id)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not exist or has a key",
                    claim.object());
  }
  index_key(claim.key(), id);
  metadata_.transfers.remote_keys.put(id, claim.key());
}

void Authority::apply_import(const proto::Import& import, ApplyResult& result) {
  check_other_shard(*metadata_.definition, import.source_shard());
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    check_forwarded_message(forwarded);
  }
  for (const proto::SealedGroup* group : select_new_groups(import)) {
    metadata_.transfers.record_import(ShardId{import.source_shard()}, *group);
    import_group(*group, result);
  }
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    import_message(ShardId{import.source_shard()}, forwarded, result);
  }
}

std::vector<const proto::SealedGroup*> Authority::select_new_groups(
    const proto::Import& import) const {
  const auto is_new = [&](const proto::Object& object) {
    return object.holder() != 0 ||
           Epoch{object.epoch()} > locate_object(ObjectId{object.id()}).epoch;
  };
  std::vector<const proto::SealedGroup*> groups;
  HashSet<ObjectId> new_ids;
  for (const proto::SealedGroup& group : import.groups()) {
    check_sealed_group(group);
    const bool is_repeated =
        group.sequence() != 0 &&
        metadata_.transfers.has_imported_group(ShardId{import.source_shard()}, group.sequence());
    if (is_repeated || !std::ranges::all_of(group.objects(), is_new)) continue;
    for (const proto::Object& object : group.objects()) {
      const ObjectId id{object.id()};
      if (store_.find(id) != nullptr || !new_ids.insert(id).second) {
        throw_rejection(proto::VERDICT_INVALID_OPERATION,
                        "imported object {} is in this shard already", object.id());
      }
    }
    groups.push_back(&group);
  }
  return groups;
}

void Authority::import_group(const proto::SealedGroup& group, ApplyResult& result) {
  for (const proto::Object& object : group.objects()) {
    const ObjectId id = store_.put(from_proto(object)).id;
    index_key(object.data().unique_key(), id);
    result.changes.push_back({.id = id});
  }
  const ObjectId first_id{group.objects(0).id()};
  const Partition* destination =
      find_destination(PartitionId{group.destination_partition()}, first_id);
  if (destination == nullptr) list_genesis_session();
  for (const ObjectId id : store_.collect_group(store_.get(first_id))) {
    assign_root(id, destination != nullptr ? SessionId{destination->session()} : genesis_session,
                destination != nullptr ? PartitionId{destination->id()} : PartitionId{}, result);
  }
}

void Authority::import_message(ShardId source, const proto::ForwardedMessage& forwarded,
                               ApplyResult& result) {
  if (forwarded.sequence() != metadata_.transfers.get_last_imported_sequence(source) + 1) return;
  metadata_.transfers.edit_sequences(source).set_last_imported(forwarded.sequence());
  if (forwarded.key_claim().object() != 0) return apply_claim_notice(forwarded.key_claim());
  if (const ObjectId id{forwarded.deleted_object()}; id != ObjectId{}) {
    std::set<ShardId> shards = metadata_.transfers.retire_tombstone(id);
    shards.erase(source);
    send_deletion_notices(id, shards, result);
    return release_key(id);
  }
  if (!forwarded.has_message()) {
    // Sent before rules version 3, where the tombstone refuses a late repetition of the ClaimKey.
    const ObjectId id{forwarded.deleted_key_owner()};
    metadata_.transfers.tombstones.put(id, {std::max(locate_object(id).epoch, Epoch{1})});
    return release_key(id);
  }
  insert_message(forwarded.message());
  route_message(MessageId{forwarded.message().id()}, result);
}

void Authority::apply_release(const proto::Release& release) {
  TransferState& transfers = metadata_.transfers;
  const ShardId destination{release.destination_shard()};
  for (const proto::Fence& fence : release.groups()) {
    const SealedGroupKey key{destination, ObjectId{fence.object()}, Epoch{fence.epoch()}};
    transfers.sealed_groups.erase(key);
    if (is_bug_planted("release_ignores_epoch")) {
      std::erase_if(transfers.sealed_groups, [&](const auto& entry) {
        return entry.first.destination == destination &&
               entry.first.first_object == key.first_object;
      });
    }
    if (is_bug_planted("forgotten_tombstone")) transfers.tombstones.erase(key.first_object);
  }
  auto& messages = transfers.forwarded_messages;
  messages.erase(messages.lower_bound({destination, 0}),
                 messages.upper_bound({destination, release.message_sequence()}));
}

}  // namespace nimbara
