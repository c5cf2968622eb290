// Spaces out large snapshots. Overloaded subscribers all need one at about the same time, and
// sending those together would overload the leader too.
#pragma once

#include <algorithm>
#include <deque>

#include "core/process.h"

namespace nimbara::shard {

// The feed stage needs about a quarter of a slot for them. A smaller snapshot never waits.
inline constexpr std::size_t reset_object_count_per_slot = 12'500;

class ResetPacer {
 public:
  // Returns whether the snapshot may start now. Otherwise `connection` keeps its position in the
  // queue, and the caller repeats the call in each slot or cancels it.
  [[nodiscard]] bool admit_reset(ConnectionId connection, std::size_t object_count) {
    if (object_count >= reset_object_count_per_slot) {
      if (std::ranges::count(queue_, connection) == 0) queue_.push_back(connection);
      if (is_busy() || queue_.front() != connection) return false;
      remaining_object_count_ = object_count;
    }
    cancel_reset(connection);
    return true;
  }
  void cancel_reset(ConnectionId connection) { std::erase(queue_, connection); }
  void advance_slot() {
    remaining_object_count_ -= std::min(remaining_object_count_, reset_object_count_per_slot);
  }
  [[nodiscard]] bool is_busy() const { return remaining_object_count_ > 0; }

 private:
  std::deque<ConnectionId> queue_;
  std::size_t remaining_object_count_ = 0;
};

}  // namespace nimbara::shard
