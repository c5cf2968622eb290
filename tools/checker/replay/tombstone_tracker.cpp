#include "tools/checker/replay/tombstone_tracker.h"

#include <algorithm>

namespace nimbara::bench {

// Call it before the object's details are cleared.
void TombstoneTracker::record_deletion(ObjectNumber number, bool is_claiming_key) {
  const ObjectId id = state_.get_id(number);
  const SavedDetails& details = *state_.objects[number].details;
  const auto earlier = state_.shard->tombstones.find(id);
  const bool is_permanent = earlier == state_.shard->tombstones.end()
                                ? get_allocating_shard(id) != state_.shard->id
                                : !earlier->second.is_removable();
  std::set<ShardId>& shards = notified_shards_[number] = retire_tombstone(id);
  if (details.holder == ObjectId{} && is_permanent) {
    state_.shard->tombstones[id].set_object(to_number(id));
    state_.shard->tombstones[id].set_epoch(to_number(state_.objects[number].epoch));
  }
  state_.record_remote_key(id, details.data.unique_key());
  if (is_claiming_key || !details.data.unique_key().empty()) {
    shards.insert(ShardId{});
  }
}

void TombstoneTracker::record_import(ShardId source, const proto::SealedGroup& group) {
  GroupSequences& sequences = state_.shard->group_sequences[source];
  sequences.later_imported.insert(group.sequence());
  while (sequences.later_imported.erase(sequences.last_imported + 1) > 0) ++sequences.last_imported;
  for (const proto::Object& object : group.objects()) {
    if (object.holder() != 0) continue;
    proto::Tombstone& tombstone = state_.shard->tombstones[ObjectId{object.id()}];
    if (tombstone.object() == 0) {
      tombstone.set_object(object.id());
      tombstone.set_epoch(object.epoch());
      tombstone.set_is_removable(true);
    }
    std::set<std::uint32_t> shards(tombstone.source_shards().begin(),
                                   tombstone.source_shards().end());
    shards.insert(to_number(source));
    tombstone.mutable_source_shards()->Assign(shards.begin(), shards.end());
  }
}

std::set<ShardId> TombstoneTracker::retire_tombstone(ObjectId id) {
  std::set<ShardId> shards;
  const auto entry = state_.shard->tombstones.find(id);
  if (entry == state_.shard->tombstones.end()) return shards;
  for (const std::uint32_t shard : entry->second.source_shards()) shards.insert(ShardId{shard});
  entry->second.clear_source_shards();
  entry->second.clear_destination_shard();
  if (entry->second.is_removable()) {
    state_.shard->tombstones.erase(entry);
    shards.insert(get_allocating_shard(id));
  }
  return shards;
}

// By id; before rules version 3, in the order in which the batch first touched the objects.
void TombstoneTracker::send_deletion_notices() {
  if (notified_shards_.empty()) return;
  std::vector<ObjectNumber> numbers;
  for (const TouchedObject& touched : state_.touched_objects) {
    if (!notified_shards_.contains(touched.number)) continue;
    numbers.push_back(touched.number);
    if (touched.before.session != SessionId{})
      state_.removed_roots.insert(state_.get_id(touched.number));
  }
  if (state_.shard->rules_version >= 3)
    std::ranges::sort(numbers, {}, [&](ObjectNumber number) { return state_.get_id(number); });
  for (const ObjectNumber number : numbers)
    notify_shards(state_.get_id(number), notified_shards_[number]);
  notified_shards_.clear();
}

// Also frees the object's key.
void TombstoneTracker::notify_shards(ObjectId deleted_id, const std::set<ShardId>& shards) {
  state_.shard->remote_keys.erase(deleted_id);
  proto::ForwardedMessage notice;
  if (state_.shard->rules_version >= 3) {
    notice.set_deleted_object(to_number(deleted_id));
  } else {
    notice.set_deleted_key_owner(to_number(deleted_id));
  }
  for (const ShardId shard : shards) {
    if (state_.is_other_shard(to_number(shard))) state_.append_to_outbox(shard, notice);
  }
}

}  // namespace nimbara::bench
