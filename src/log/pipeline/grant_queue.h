// The groups that are granted to one session and not yet sent to its node.
#pragma once

#include <deque>
#include <set>

#include "log/peers/message_encoding.h"
#include "log/pipeline/grant_window.h"
#include "log/pipeline/recent_grants.h"
#include "objects/object_store.h"

namespace nimbara::shard {

// It holds only ids. Nobody but the owner changes a group, so its state may be read much later.
class GrantQueue {
 public:
  explicit GrantQueue(const ObjectStore& store) : store_(store) {}

  // `roots` are the whole groups that the record at `index` has granted.
  void add_roots(std::vector<ObjectId> roots, LogIndex index,
                 const StepTracker::Coverage& coverage);
  // Adds the session's roots that `attach` does not report as adopted. `index` is the applied one.
  void add_missing_roots(const proto::Attach& attach, const RecentGrants& recent_grants,
                         LogIndex index);
  // Lets the group of `root` overtake all groups but the players', if it is unsent.
  void prioritize_root(const Object& root);

  [[nodiscard]] bool is_empty() const { return grants_.empty(); }
  // Returns the next serialized FromReplica, and records it in `window`. It ends with the object
  // that reaches chunk_byte_count or the window's size.
  [[nodiscard]] std::string take_chunk(GrantWindow& window, Instant now);
  // Extrapolates the time for the unsent objects from those that take_chunk has returned.
  [[nodiscard]] Duration estimate_remaining_time(Instant now) const;

 private:
  struct PendingGrant {
    LogIndex index{};
    StepTracker::Coverage coverage;
    std::vector<ObjectId> roots;  // In reverse order of sending. The last one is unsent.
    // The node may have changed or handed off the others, so the store no longer identifies them.
    HashSet<ObjectId> unsent_roots;
  };
  using UrgentRoots = std::set<std::pair<LogIndex, ObjectId>>;  // With their PendingGrant::index.

  void add_grant(PendingGrant grant);
  // Returns the first grant whose index is at least `index`.
  [[nodiscard]] std::deque<PendingGrant>::iterator find_grant(LogIndex index);
  [[nodiscard]] const UrgentRoots& get_urgent_roots() const {
    return players_.empty() ? targets_ : players_;
  }
  [[nodiscard]] LogIndex get_next_grant_index() const;
  void start_group(PendingGrant& grant);

  const ObjectStore& store_;
  ObjectEncoder encoder_;
  std::deque<PendingGrant> grants_;  // Ascending by index.
  // Both are unsent. The node reports such a root in Attach.higher_grant_roots.
  UrgentRoots players_;
  UrgentRoots targets_;
  Instant start_time_;  // The time of the first chunk.
  std::size_t started_root_count_ = 0;
  std::size_t sent_object_count_ = 0;
  std::deque<ObjectId> unsent_ids_;  // The remainder of the current group.
  LogIndex group_grant_index_{};     // Its PendingGrant::index.
  bool is_continuation_ = false;     // The previous chunk ended within it.
  // All three since the last chunk that was not partial.
  proto::Grant position_;  // Has only `index` and `last_root`.
  std::vector<std::uint64_t> advanced_roots_;
  std::map<std::uint64_t, std::int64_t> postponements_us_;
};

}  // namespace nimbara::shard
