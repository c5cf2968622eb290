// A queue of message targets in which senders take turns.
#pragma once

#include <map>

#include "core/containers.h"
#include "core/ids.h"

namespace nimbara::shard {

// One sender's many targets therefore don't delay the targets of another.
class FairQueue {
 public:
  // Does nothing if the pair is queued already.
  void push_target(ObjectId sender, ObjectId target) {
    if (!queued_pairs_.insert({sender, target}).second) return;
    targets_.emplace(std::pair{sender, ++push_count_}, target);
  }

  [[nodiscard]] bool is_empty() const { return targets_.empty(); }

  // Removes the oldest target of the next sender.
  ObjectId pop_target() {
    const auto next = targets_.upper_bound({last_sender_, UINT64_MAX});
    const auto entry = targets_.extract(next == targets_.end() ? targets_.begin() : next);
    last_sender_ = entry.key().first;
    queued_pairs_.erase({last_sender_, entry.mapped()});
    return entry.mapped();
  }

 private:
  std::map<std::pair<ObjectId, std::uint64_t>, ObjectId> targets_;  // By sender and push number.
  HashSet<std::pair<ObjectId, ObjectId>> queued_pairs_;
  std::uint64_t push_count_ = 0;
  ObjectId last_sender_{};
};

}  // namespace nimbara::shard
