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

namespace nimbara {

// The const methods are thread-safe.
class MergedStore {
 public:
  // How a root lost its source. It has reached, or will reach, `destination` at `epoch` or above.
  struct Departure {
    ShardId source{};
    ShardId destination{};
    Epoch epoch{};
    std::uint64_t sequence =
        0;  // SealedGroup.sequence; 0 unless the stored copy is the sealed one.
  };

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
  // Returns false if get_origin_key is equal for all roots.
  [[nodiscard]] bool may_have_several_origins() const {
    return is_merging_ || !departures_.empty();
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
  [[nodiscard]] std::optional<ShardId> get_source(ObjectIndex index) const;
  // For a root without a source.
  [[nodiscard]] const Departure& get_departure(ObjectIndex index) const {
    return departures_.at(index).departure;
  }
  // Equal for two roots with the same source, or that lost their source together.
  [[nodiscard]] std::uint64_t get_origin_key(ObjectIndex index) const;
  // Returns false while a followed holder has only the copy from a cell topic of its new shard.
  // That copy lacks the controller sections, and its contents are unspecified. Also false while
  // another shard's feed has taken an item from it, and its own feed hasn't reported that yet, and
  // after a snapshot that lacks it. A lent root keeps the contents that it had before the loan, if
  // the store had them.
  [[nodiscard]] bool has_private_state(const Object& holder) const;
  // Like has_private_state, but also true for a lent root of which only the contents are missing.
  [[nodiscard]] bool has_controller_sections(const Object& root) const;

 private:
  static constexpr std::uint16_t no_source = UINT16_MAX;
  struct Origin {
    std::uint16_t source = no_source;
    bool has_private_state = false;
    bool is_lent_with_controller_sections = false;
  };
  struct StoredDeparture {
    Departure departure;
    std::uint64_t update_number = 0;  // update_count_ at that time.
  };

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
  bool is_merging_ = false;
  std::vector<Origin> origins_;  // By ObjectIndex. Empty unless is_merging_.
  // Valid for the roots without a source. Unless is_merging_, it has no other entries.
  HashMap<ObjectIndex, StoredDeparture> departures_;
  std::uint64_t update_count_ = 0;
  // The last epochs of removed roots, so that a late feed can't bring back an older state.
  HashMap<ObjectId, Epoch> removed_epochs_;
  HashMap<ObjectId, Epoch> old_removed_epochs_;
  // By holder: the items that its source still lists in it, but that the store has newer elsewhere.
  std::multimap<ObjectId, ObjectId> taken_items_;
};

}  // namespace nimbara
