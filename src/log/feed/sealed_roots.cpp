#include "log/feed/sealed_roots.h"

#include <set>

namespace nimbara::shard {

std::vector<SealedRoot> decode_sealed_roots(const proto::SealedGroup& group) {
  std::vector<SealedRoot> roots;
  for (const proto::Object& object : group.objects()) {
    if (object.holder() != 0) continue;
    SealedRoot& root = roots.emplace_back(from_proto(object));
    root.object.epoch = Epoch{object.epoch() - 1};  // The sealed epoch belongs to the destination.
    root.departure.set_object(object.id());
    root.departure.set_epoch(object.epoch());
    root.departure.set_destination_shard(group.destination_shard());
    root.departure.set_sequence(group.sequence());
  }
  return roots;
}

SealedRootChanges SealedRootTracker::load_roots() {
  SealedRootChanges changes;
  for (const auto& [key, group] : authority_.get_metadata().transfers.sealed_groups)
    add_group(key, changes);
  return changes;
}

// A root returns, and a notice of its deletion arrives, only in an import. The notice comes from
// the shard that the root's tombstone names.
SealedRootChanges SealedRootTracker::handle_applied(const proto::Record& record,
                                                    const ApplyResult& result) {
  SealedRootChanges changes;
  if (record.has_release_entries()) {
    remove_outdated_roots(ShardId{record.release_entries().destination_shard()}, changes);
  } else if (record.has_import_entries()) {
    remove_outdated_roots(ShardId{record.import_entries().source_shard()}, changes);
    for (auto& [destination, seals] : seals_) {
      for (const ApplyResult::Change& change : result.changes) {
        const auto seal = seals.find(change.id);
        if (seal == seals.end() || is_current(change.id, seal->second)) continue;
        seals.erase(seal);
        changes.removed_ids.push_back(change.id);
      }
    }
  }
  for (const SealedGroupKey& key : result.sealed_groups) add_group(key, changes);
  return changes;
}

bool SealedRootTracker::is_current(ObjectId id, const Seal& seal) const {
  const ObjectLocation location = authority_.locate_object(id);
  return location.shard == seal.group.destination && location.epoch == seal.epoch &&
         authority_.get_metadata().transfers.sealed_groups.contains(seal.group);
}

void SealedRootTracker::add_group(const SealedGroupKey& key, SealedRootChanges& changes) {
  const proto::SealedGroup& group = *authority_.get_metadata().transfers.sealed_groups.at(key);
  for (SealedRoot& root : decode_sealed_roots(group)) {
    const Seal seal{key, Epoch{root.departure.epoch()}};
    if (!is_current(root.object.id, seal)) continue;
    seals_[key.destination][root.object.id] = seal;
    changes.added_roots.push_back(std::make_shared<const SealedRoot>(std::move(root)));
  }
}

void SealedRootTracker::remove_outdated_roots(ShardId destination, SealedRootChanges& changes) {
  std::map<ObjectId, Seal>& seals = seals_[destination];
  for (auto seal = seals.begin(); seal != seals.end();) {
    if (is_current(seal->first, seal->second)) {
      ++seal;
    } else {
      changes.removed_ids.push_back(seal->first);
      seal = seals.erase(seal);
    }
  }
}

void SealedRootIndex::apply_changes(const SealedRootChanges& changes) {
  for (const ObjectId id : changes.removed_ids) remove_root(id);
  for (const auto& root : changes.added_roots) {
    remove_root(root->object.id);
    roots_.emplace(root->object.id, root);
    for (const Topic& cell : collect_cell_topics(get_placement(root->object)))
      cell_members_[cell].insert(root->object.id);
  }
}

SealedRootList SealedRootIndex::collect_roots(const TopicSet& topics) const {
  std::set<ObjectId> ids;
  for (const Topic& topic : topics) {
    if (const auto members = cell_members_.find(topic); members != cell_members_.end())
      ids.insert(members->second.begin(), members->second.end());
  }
  SealedRootList roots;
  for (const ObjectId id : ids) roots.push_back(roots_.at(id));
  return roots;
}

void SealedRootIndex::remove_root(ObjectId id) {
  const auto root = roots_.find(id);
  if (root == roots_.end()) return;
  for (const Topic& cell : collect_cell_topics(get_placement(root->second->object))) {
    HashSet<ObjectId>& members = cell_members_.at(cell);
    members.erase(id);
    if (members.empty()) cell_members_.erase(cell);
  }
  roots_.erase(root);
}

}  // namespace nimbara::shard
