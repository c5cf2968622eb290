// Decides splits, merges and moves. Its only state is how long each condition has held, so a new
// leader's planner differs only by waiting for the delays again.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "coordinator/coordinator_options.h"
#include "coordinator/layout.h"

namespace nimbara::coordinator {

class Planner {
 public:
  explicit Planner(const CoordinatorOptions& options);

  // Moves each leaf of a session in `sessions`, whole, to a node of the layout, which has one.
  void reassign_leaves(Layout& layout, const HashSet<SessionId>& sessions) const;
  void place_new_nodes(Layout& layout) const;
  // One round of planned changes. Every leaf's session is a node of the layout.
  void improve_layout(Layout& layout, Instant now);

 private:
  using PartitionPair = std::pair<PartitionId, PartitionId>;

  void rebalance_overloaded_nodes(Layout& layout, Instant now);
  void split_crowds(Layout& layout) const;
  void move_crowd_to_near_node(Layout& layout) const;
  void balance_nodes(Layout& layout, Instant now);
  [[nodiscard]] std::vector<PartitionPair> update_merge_candidates(const Layout& layout,
                                                                   Instant now);
  [[nodiscard]] bool is_crowd(const Leaf& leaf) const {
    return leaf.player_count >= options_.merge_player_count;
  }

  CoordinatorOptions options_;
  std::int64_t min_width_;
  std::map<SessionId, Instant> overload_start_times_;
  std::map<PartitionPair, Instant> sparse_start_times_;
  std::optional<Instant> imbalance_start_time_;
};

}  // namespace nimbara::coordinator
