// Distributes areas over nodes by weight.
#pragma once

#include <optional>

#include "coordinator/layout.h"

namespace nimbara::coordinator {

// Two nodes that are below it stay below overload_utilization whatever one gives to the other.
inline constexpr double spare_capacity_utilization = 0.4;
inline constexpr double overload_utilization = 0.8;

[[nodiscard]] inline bool has_spare_capacity(const Node& node) {
  return node.utilization < spare_capacity_utilization;
}

[[nodiscard]] inline bool can_take_work(const Node& node) {
  return has_spare_capacity(node) && node.speed == NodeSpeed::normal;
}

// Returns the best node other than `excluded_session`: one with spare capacity, then one of normal
// speed, then one that is not distant if `is_for_crowd`, then the lightest. For a crowd, a
// node with many players counts as heavier.
[[nodiscard]] std::optional<SessionId> find_receiver(const Layout& layout,
                                                     SessionId excluded_session, bool is_for_crowd);

// Gives each node of normal speed without a leaf a share of one of the heaviest nodes.
void fill_empty_nodes(Layout& layout, std::int64_t min_width);

// The next three consider only nodes that can_take_work.
[[nodiscard]] bool is_imbalanced(const Layout& layout);
// Moves weight from the heaviest node to the lightest, if that narrows their difference.
void reduce_imbalance(Layout& layout, std::int64_t min_width);
// Returns whether both nodes would stay well inside the limits of is_imbalanced, or get no worse.
[[nodiscard]] bool is_transfer_balanced(const Layout& layout, SessionId source,
                                        SessionId destination, std::int64_t weight);

}  // namespace nimbara::coordinator
