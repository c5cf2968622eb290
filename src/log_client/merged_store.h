// One store for the feeds of several shards.
//
// An object's stays in different shards have disjoint, rising ranges of epochs. The store keeps the
// copy with the highest epoch, and only the shard that sent that copy, its source, may move or
// remove it. So the order in which two feeds report a move doesn't matter.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "log_client/feed_mirror.h"
#include "log_client/origin_table.h"

namespace nimbara {

// The const methods are thread-safe.
class MergedStore : public OriginTable {
 public:
  // Called for roots, after the store has changed.
  class Listener {
   public:
    virtual ~Listener() = default;
    // `shard` has become the source.
    virtual void handle_arrival(ObjectId id, ShardId shard) = 0;
    // The object has no source. It stays unchanged, with its contents, until an arrival or
    // drop_object.
    virtual void handle_departure(ObjectId id, const Departure& departure) = 0;
    virtual void handle_removal(ObjectId id) = 0;
    // Called before the update of `shard` that removes `root`. If it returns true, `root` departs
    // instead, in its state before that update.
    [[nodiscard]] virtual bool should_retain_root(const Object& /*root*/, ShardId /*shard*/) const {
      return false;
    }
  };

  MergedStore(MirrorObserver& observer, Listener& listener)
      : store_(observer), listener_(listener) {}

  // Call it before the first update of a city with several shards. Otherwise the store copies the
  // feed of shard 0, and the listener learns only of the roots that it retains.
  void enable_merging() { is_merging_ = true; }
  // As in MirrorStore.
  UniformRows& enable_uniform_rows(UniformRows::Policy& policy) {
    return store_.enable_uniform_rows(policy);
  }
  // Returns false if `subscription` rejects the update.
  bool apply_update(ShardId shard, FeedSubscription& subscription, const proto::FeedUpdate& update);
  // For a root that has left its source without a departure in that feed.
  void detach_root(const Object& root, const Departure& departure);
  // Removes a root that has no source, and its contents.
  void drop_object(ObjectId id);
  // Removes the objects whose source is `shard`.
  void drop_shard(ShardId shard);
  // Forgets the epochs of the roots that were removed before the previous call. Call it only after
  // every feed has caught up with the time of that call.
  void prune_removals();

  [[nodiscard]] const ObjectStore& get_store() const { return store_.get_store(); }
  [[nodiscard]] bool has_private_state(const Object& holder) const {
    return OriginTable::has_private_state(get_store().get_index(holder), holder.id);
  }
  [[nodiscard]] bool has_controller_sections(const Object& root) const {
    return OriginTable::has_controller_sections(get_store().get_index(root), root.id);
  }

 private:
  [[nodiscard]] const Object* find_object(ObjectId id, ShardId source) const;
  [[nodiscard]] Epoch get_known_epoch(ObjectId id) const;
  [[nodiscard]] bool is_outdated(const proto::Object& root) const;
  [[nodiscard]] std::set<ObjectId> collect_retained_roots(ShardId shard,
                                                          const proto::FeedUpdate& update) const;
  void copy_update(const FeedSubscription& subscription, const proto::FeedUpdate& update);
  void merge_update(ShardId shard, const FeedSubscription& subscription,
                    const proto::FeedUpdate& update);
  void discard_lost_state(ShardId shard);
  void merge_upserts(ShardId shard, const FeedSubscription& subscription,
                     const proto::FeedUpdate& update);
  [[nodiscard]] bool can_keep_private_state(const proto::Object& lent_root) const;
  void merge_item(ShardId shard, const proto::Object& message);
  void settle_taken_item(ShardId shard, ObjectId item);
  void merge_removals(ShardId shard, const proto::FeedUpdate& update,
                      const std::set<ObjectId>& retained_ids);
  void put_object(const proto::Object& message, ShardId shard, bool has_private_state);
  void retain_root(const Object& root, const Departure& departure);
  void retain_contents(ObjectId holder);
  void remove_object(const Object& object);
  void remove_contents(ObjectId holder, std::optional<ShardId> kept_source);

  MirrorStore store_;
  Listener& listener_;
  std::uint64_t update_count_ = 0;
  // The last epochs of removed roots, so that a late feed can't bring back an older state.
  HashMap<ObjectId, Epoch> removed_epochs_;
  HashMap<ObjectId, Epoch> old_removed_epochs_;
};

}  // namespace nimbara
