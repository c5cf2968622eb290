#include "coordinator/planner.h"

#include <algorithm>

#include "coordinator/balancing.h"
#include "coordinator/cuts.h"
#include "coordinator/overload.h"

namespace nimbara::coordinator {
namespace {

// Above it, merges ignore the balance of weights, which bounds the partition count.
constexpr std::size_t max_leaves_per_node = 4;

// Returns when the condition of `key` started to hold: `now`, unless it held in the last round.
template <typename Key>
Instant get_start_time(const std::map<Key, Instant>& start_times, const Key& key, Instant now) {
  const auto entry = start_times.find(key);
  return entry == start_times.end() ? now : entry->second;
}

std::optional<std::size_t> find_settled_leaf(const Layout& layout, PartitionId id) {
  const std::vector<Leaf>& leaves = layout.get_leaves();
  const auto leaf = std::ranges::find(leaves, id, &Leaf::id);
  if (leaf == leaves.end() || !leaf->is_settled) return std::nullopt;
  return leaf - leaves.begin();
}

bool can_absorb(const Layout& layout, const Leaf& kept, const Leaf& removed) {
  if (kept.session == removed.session) return true;
  const std::map<SessionId, Node>& nodes = layout.get_nodes();
  if (nodes.at(removed.session).leaf_count == 1 ||
      nodes.at(kept.session).speed != NodeSpeed::normal) {
    return false;
  }
  if (nodes.at(kept.session).utilization + removed.utilization >= spare_capacity_utilization) {
    return false;
  }
  return layout.get_leaves().size() > max_leaves_per_node * nodes.size() ||
         is_transfer_balanced(layout, removed.session, kept.session, removed.weight);
}

void merge_if_allowed(Layout& layout, std::size_t kept_index, std::size_t removed_index) {
  const std::vector<Leaf>& leaves = layout.get_leaves();
  // Keeping the heavier leaf needs fewer handoffs.
  if (leaves[kept_index].weight < leaves[removed_index].weight)
    std::swap(kept_index, removed_index);
  if (!can_absorb(layout, leaves[kept_index], leaves[removed_index])) {
    std::swap(kept_index, removed_index);
    if (!can_absorb(layout, leaves[kept_index], leaves[removed_index])) return;
  }
  // Outside a k-d tree, such as in a pinwheel of five rectangles, no pair could merge again.
  std::vector<Region> regions = layout.collect_regions();
  regions[kept_index] = get_bounding_region(regions[kept_index], regions[removed_index]);
  regions.erase(regions.begin() + static_cast<std::ptrdiff_t>(removed_index));
  if (is_kd_tree(regions)) layout.merge_leaves(kept_index, removed_index);
}

// A few partitions per node suffice for balance. Each further one costs the handoff of its objects,
// and log entries in every step.
std::size_t compute_split_threshold(const Layout& layout, std::size_t split_player_count) {
  constexpr std::size_t max_unscaled_players_per_node = 300;
  std::size_t player_count = 0;
  for (const Leaf& leaf : layout.get_leaves()) player_count += leaf.player_count;
  const std::size_t max_unscaled_count =
      max_unscaled_players_per_node * std::max<std::size_t>(layout.get_nodes().size(), 1);
  return split_player_count * std::max(player_count, max_unscaled_count) / max_unscaled_count;
}

}  // namespace

Planner::Planner(const CoordinatorOptions& options)
    : options_(options), min_width_(std::max(1, to_quanta(options.min_partition_width_m))) {}

void Planner::reassign_leaves(Layout& layout, const HashSet<SessionId>& sessions) const {
  const std::vector<Leaf>& leaves = layout.get_leaves();
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < leaves.size(); ++index) {
    if (sessions.contains(leaves[index].session)) indexes.push_back(index);
  }
  std::ranges::stable_sort(indexes, std::greater{},
                           [&](std::size_t index) { return leaves[index].weight; });
  for (const std::size_t index : indexes) {
    const Leaf& leaf = leaves[index];
    if (const auto receiver = find_receiver(layout, leaf.session, is_crowd(leaf))) {
      layout.move_leaf(index, *receiver);
    }
  }
}

void Planner::place_new_nodes(Layout& layout) const { fill_empty_nodes(layout, min_width_); }

void Planner::improve_layout(Layout& layout, Instant now) {
  const std::vector<PartitionPair> merge_candidates = update_merge_candidates(layout, now);
  rebalance_overloaded_nodes(layout, now);
  split_crowds(layout);
  move_crowd_to_near_node(layout);
  balance_nodes(layout, now);
  for (const auto& [first_id, second_id] : merge_candidates) {
    const auto first_index = find_settled_leaf(layout, first_id);
    const auto second_index = find_settled_leaf(layout, second_id);
    if (first_index && second_index) merge_if_allowed(layout, *first_index, *second_index);
  }
}

void Planner::rebalance_overloaded_nodes(Layout& layout, Instant now) {
  std::map<SessionId, Instant> start_times;
  for (const auto& [session, node] : layout.get_nodes()) {
    if (node.utilization < overload_utilization) continue;
    start_times[session] = get_start_time(overload_start_times_, session, now);
  }
  overload_start_times_ = std::move(start_times);
  for (const auto& [session, start_time] : overload_start_times_) {
    if (now - start_time >= options_.overload_delay) rebalance_node(layout, session, min_width_);
  }
}

void Planner::split_crowds(Layout& layout) const {
  const std::size_t leaf_count = layout.get_leaves().size();
  const std::size_t split_threshold = compute_split_threshold(layout, options_.split_player_count);
  for (std::size_t index = 0; index < leaf_count; ++index) {
    const Leaf leaf = layout.get_leaves()[index];
    if (!leaf.is_settled || leaf.player_count <= split_threshold) continue;
    const std::optional<Cut> cut = find_player_cut(layout, leaf, min_width_);
    if (!cut) continue;
    const std::size_t added_index = layout.split_leaf(index, *cut, find_heavier_side(leaf, *cut));
    const auto receiver = find_receiver(layout, leaf.session, /*is_for_crowd=*/true);
    if (receiver && can_take_work(layout.get_nodes().at(*receiver))) {
      layout.move_leaf(added_index, *receiver);
    }
  }
}

// Exchanges one crowd on a distant node for a leaf with few players on a near node.
void Planner::move_crowd_to_near_node(Layout& layout) const {
  const std::vector<Leaf>& leaves = layout.get_leaves();
  const auto is_movable = [&](const Leaf& leaf, bool is_distant) {
    const Node& node = layout.get_nodes().at(leaf.session);
    return leaf.is_settled && node.is_distant == is_distant && can_take_work(node);
  };
  for (std::size_t crowd_index = 0; crowd_index < leaves.size(); ++crowd_index) {
    const Leaf crowd = leaves[crowd_index];
    if (!is_crowd(crowd) || !is_movable(crowd, /*is_distant=*/true)) continue;
    for (std::size_t index = 0; index < leaves.size(); ++index) {
      const Leaf& leaf = leaves[index];
      if (2 * leaf.player_count < crowd.player_count && is_movable(leaf, /*is_distant=*/false) &&
          is_transfer_balanced(layout, crowd.session, leaf.session, crowd.weight - leaf.weight)) {
        layout.move_leaf(crowd_index, leaf.session);
        layout.move_leaf(index, crowd.session);
        return;
      }
    }
  }
}

void Planner::balance_nodes(Layout& layout, Instant now) {
  if (!is_imbalanced(layout)) {
    imbalance_start_time_.reset();
    return;
  }
  const Instant start_time = imbalance_start_time_.value_or(now);
  imbalance_start_time_ = start_time;
  if (now - start_time >= options_.balance_delay) reduce_imbalance(layout, min_width_);
}

// Returns the adjacent pairs that have had few players and a low step cost for merge_delay.
std::vector<Planner::PartitionPair> Planner::update_merge_candidates(const Layout& layout,
                                                                     Instant now) {
  std::map<PartitionPair, Instant> start_times;
  std::vector<PartitionPair> candidates;
  for (const auto& [first_index, second_index] : find_adjacent_pairs(layout.collect_regions())) {
    const Leaf& first = layout.get_leaves()[first_index];
    const Leaf& second = layout.get_leaves()[second_index];
    if (first.id == PartitionId{} || second.id == PartitionId{} ||
        first.player_count + second.player_count >= options_.merge_player_count ||
        first.utilization + second.utilization >= spare_capacity_utilization) {
      continue;
    }
    const PartitionPair pair{first.id, second.id};
    start_times[pair] = get_start_time(sparse_start_times_, pair, now);
    if (now - start_times[pair] >= options_.merge_delay) candidates.push_back(pair);
  }
  sparse_start_times_ = std::move(start_times);
  return candidates;
}

}  // namespace nimbara::coordinator
