// Limits the time that one step spends on a level's triangles. Beyond the limit, the bodies at
// dense meshes take turns, and every other body still moves in each step.
#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "core/ids.h"
#include "core/time.h"

namespace nimbara::simulation {

// Costs are as in CollisionMesh::search_triangles.
class GeometryBudget {
 public:
  static constexpr std::size_t step_test_count = 500'000;  // About 150 ms.

  // A longer step moves a body further.
  explicit GeometryBudget(Duration step_duration)
      : free_test_count_(1'000 * std::max<std::size_t>(step_duration / 50ms, 1)) {}

  void start_step() {
    remaining_test_count_ = step_test_count;
    if (!std::exchange(has_deferred_body_, false)) served_ids_.clear();
  }

  [[nodiscard]] std::size_t get_max_test_count(ObjectId id) const {
    return free_test_count_ + (served_ids_.contains(id) ? 0 : remaining_test_count_);
  }

  // Returns whether the body's step was within get_max_test_count.
  bool record_step(ObjectId id, std::size_t test_count) {
    if (test_count <= free_test_count_) return true;
    const bool is_complete = test_count <= get_max_test_count(id);
    if (served_ids_.contains(id)) return false;
    // One that even a whole budget can't serve must not keep the others from their next turn.
    if (is_complete || remaining_test_count_ == step_test_count) {
      served_ids_.insert(id);
    } else {
      has_deferred_body_ = true;
    }
    remaining_test_count_ -= std::min(remaining_test_count_, test_count - free_test_count_);
    return is_complete;
  }

 private:
  std::size_t free_test_count_;  // What any body may cost in any step.
  std::size_t remaining_test_count_ = step_test_count;
  std::set<ObjectId> served_ids_;   // The costly bodies that have had their turn in this round.
  bool has_deferred_body_ = false;  // So the round continues in the next step.
};

}  // namespace nimbara::simulation
