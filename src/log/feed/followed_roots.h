// The roots of the subscribers' holder topics, on the apply thread. ApplyResult.changes may omit
// the steps of a root that has only LAYER_FINE, so this reads them from the store.
#pragma once

#include <map>

#include "log/feed/feed_messages.h"

namespace nimbara::shard {

class FollowedRoots {
 public:
  explicit FollowedRoots(const ObjectStore& store) : store_(store) {}

  void follow_root(ObjectId id);
  void release_root(ObjectId id);
  // Call it for each entry. Returns the steps of the followed roots that have only LAYER_FINE.
  [[nodiscard]] PoseList collect_steps(const FeedEntry& entry);

  [[nodiscard]] bool has_changes() const { return !changes_.empty(); }
  [[nodiscard]] FineHolderChanges take_changes() { return std::exchange(changes_, {}); }

 private:
  // `root` is null if it is absent or no longer followed.
  void update_root(ObjectId id, const Object* root);

  const ObjectStore& store_;
  HashMap<ObjectId, std::size_t> reference_counts_;
  // The cells of the followed roots that have only LAYER_FINE.
  std::map<ObjectId, Cell> fine_cells_;
  FineHolderChanges changes_;
};

}  // namespace nimbara::shard
