#include "log/feed/followed_roots.h"

namespace nimbara::shard {

void FollowedRoots::follow_root(ObjectId id) {
  if (reference_counts_[id]++ == 0) update_root(id, store_.find(id));
}

void FollowedRoots::release_root(ObjectId id) {
  const auto entry = reference_counts_.find(id);
  NIMBARA_CHECK(entry != reference_counts_.end(), "the feed has released root {} too often",
                to_number(id));
  if (--entry->second > 0) return;
  reference_counts_.erase(entry);
  update_root(id, nullptr);
}

PoseList FollowedRoots::collect_steps(const FeedEntry& entry) {
  for (const FeedEntry::Change& change : entry.changes) {
    if (reference_counts_.contains(change.id)) {
      update_root(change.id, change.object ? &*change.object : nullptr);
    }
  }
  PoseList steps;
  if (entry.slices.empty()) return steps;
  const proto::BatchHeader& batch = entry.header.batch();
  for (const auto& [id, cell] : fine_cells_) {
    const Object& root = store_.get(id);
    // Also a step with zero velocity, because the rows of a replay are relative to its result.
    if (root.partition == PartitionId{batch.partition()} && root.tick == Tick{batch.tick()}) {
      const Pose& pose = root.pose;
      steps.add_step(
          {id, pose.position, pose.velocity, pose.heading, root.last_move_sequence, root.posture},
          {.fine_cell = cell});
    }
  }
  return steps;
}

void FollowedRoots::update_root(ObjectId id, const Object* root) {
  if (root == nullptr || root->layers != proto::LAYER_FINE) {
    if (fine_cells_.erase(id) != 0) changes_.emplace_back(id, std::nullopt);
    return;
  }
  const Placement placement = get_placement(*root);
  fine_cells_[id] = placement.fine_cell;
  changes_.emplace_back(id, placement);
}

}  // namespace nimbara::shard
