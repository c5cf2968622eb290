// The groups that are granted to one session and not yet sent to its node.
#pragma once

#include <deque>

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
    std::vector<ObjectId> roots;    // In reverse order of sending.
    std::vector<ObjectId> players;  // Those of `roots` that are online.
  };

  void add_grant(PendingGrant grant);
  [[nodiscard]] const Object& choose_root(PendingGrant& grant);
  void start_group(PendingGrant& grant);

  const ObjectStore& store_;
  ObjectEncoder encoder_;
  std::deque<PendingGrant> grants_;
  Instant start_time_;  // The time of the first chunk.
  std::size_t started_root_count_ = 0;
  std::size_t sent_object_count_ = 0;
  std::deque<ObjectId> unsent_ids_;  // The remainder of the current group.
  proto::Grant group_position_;      // Its `index` and `last_root`.
  bool is_continuation_ = false;     // The previous chunk ended within it.
  // Both since the last chunk that was not partial.
  std::vector<std::uint64_t> advanced_roots_;
  std::map<std::uint64_t, std::int64_t> postponements_us_;
  // Members of started groups that are still among the roots of the first grant. The node may have
  // changed their links, so the store no longer identifies them.
  HashSet<ObjectId> started_roots_;
  // The players of the first grant. They may have left the store since.
  HashSet<ObjectId> sent_players_;
};

}  // namespace nimbara::shard
