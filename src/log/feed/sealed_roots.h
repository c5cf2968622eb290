// The roots in a shard's outbox, as its feed reports them.
#pragma once

#include <map>
#include <vector>

#include "log/feed/feed_topics.h"

namespace nimbara::shard {

struct SealedRoot {
  Object object;  // With its last epoch in this shard.
  proto::Departure departure;
};

using SealedRootList = std::vector<std::shared_ptr<const SealedRoot>>;

[[nodiscard]] std::vector<SealedRoot> decode_sealed_roots(const proto::SealedGroup& group);

// The difference that one record makes to the roots that have neither been released nor returned
// since their seal. The removals apply first.
struct SealedRootChanges {
  std::vector<ObjectId> removed_ids;
  SealedRootList added_roots;
};

// Follows the outbox on a leader's apply thread. A record's cost does not depend on the groups that
// wait for a shard other than the record's.
class SealedRootTracker {
 public:
  explicit SealedRootTracker(const Authority& authority) : authority_(authority) {}

  // Call it once, before the first record. Returns the present roots.
  [[nodiscard]] SealedRootChanges load_roots();
  [[nodiscard]] SealedRootChanges handle_applied(const proto::Record& record,
                                                 const ApplyResult& result);

 private:
  struct Seal {
    SealedGroupKey group;
    Epoch epoch{};  // Departure.epoch.
  };

  [[nodiscard]] bool is_current(ObjectId id, const Seal& seal) const;
  void add_group(const SealedGroupKey& key, SealedRootChanges& changes);
  void remove_outdated_roots(ShardId destination, SealedRootChanges& changes);

  const Authority& authority_;
  std::map<ShardId, std::map<ObjectId, Seal>> seals_;  // By destination and root.
};

// The feed stage's copy of those roots, by id and by the cell of their seal.
class SealedRootIndex {
 public:
  void apply_changes(const SealedRootChanges& changes);
  // Returns the roots in the cell topics among `topics`, in the order of their ids.
  [[nodiscard]] SealedRootList collect_roots(const TopicSet& topics) const;

 private:
  void remove_root(ObjectId id);

  HashMap<ObjectId, std::shared_ptr<const SealedRoot>> roots_;
  TopicMap<HashSet<ObjectId>> cell_members_;
};

}  // namespace nimbara::shard
