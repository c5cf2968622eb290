// Proposes Wake records for the dormant objects that something waits for.
#pragma once

#include <deque>
#include <set>

#include "authority/apply/authority.h"
#include "log/pipeline/fair_queue.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

[[nodiscard]] inline bool is_dormant(const Object& object) {
  return object.is_root() && object.session == SessionId{};
}

class DormantWaker {
 public:
  // Both delay only queued targets. The second counts those whose messages are not consumed yet.
  static constexpr std::size_t max_unapplied_wake_count = 64;
  static constexpr std::size_t max_woken_target_count = 512;
  // A group up to this size wakes whatever the capacity, so that staff can log in and free some.
  static constexpr std::size_t max_unrestricted_byte_count = std::size_t{64} << 10U;

  DormantWaker(const Authority& authority, RecordProposer& proposer)
      : authority_(authority), proposer_(proposer) {}

  // Returns whether a Wake of `object` is in flight afterwards. Only a seal needs no node.
  bool wake_if_dormant(const Object& object);
  // Returns whether `id` is in a dormant group above max_unrestricted_byte_count, without a Wake.
  [[nodiscard]] bool needs_capacity(ObjectId id) const;
  void handle_applied(const proto::Record& record);
  // Larger groups wake only while the Wakes in flight total less than `byte_count`.
  void set_wakeable_byte_count(std::size_t byte_count);
  [[nodiscard]] std::size_t get_wakeable_byte_count() const { return wakeable_byte_count_; }
  // Returns the size of the group of `id` if its Wake is in flight, and otherwise 0.
  [[nodiscard]] std::size_t get_waking_byte_count(ObjectId id) const;

  // Wakes the target of a message in a later poll, and repeats that until it is awake.
  void queue_target(ObjectId sender, ObjectId target) { queue_.push_target(sender, target); }
  // Call it when a target has no more messages in this shard.
  void release_target(ObjectId target) { woken_targets_.erase(target); }
  [[nodiscard]] Instant poll(Instant now);

 private:
  const Authority& authority_;
  RecordProposer& proposer_;
  // The size of the group of each unapplied Wake.
  HashMap<ObjectId, std::size_t> waking_byte_counts_;
  std::size_t total_waking_byte_count_ = 0;
  std::size_t wakeable_byte_count_ = 0;
  std::set<ObjectId> deferred_targets_;  // They have messages, and wait for capacity.
  std::set<ObjectId> unplaced_targets_;  // They have messages, and wait for a partition.
  FairQueue queue_;
  HashSet<ObjectId> woken_targets_;
  std::deque<std::pair<Instant, ObjectId>> release_times_;  // Ascending.
};

}  // namespace nimbara::shard
