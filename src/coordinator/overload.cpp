#include "coordinator/overload.h"

#include <algorithm>

#include "coordinator/balancing.h"
#include "coordinator/cuts.h"

namespace nimbara::coordinator {
namespace {

// Below overload_utilization, so that the receiver of a slow node's leaf does not give it back.
constexpr double max_evacuation_utilization = 0.6;

// Returns whether another node can take `utilization`. It may become overloaded, and then moves its
// own leaves away, so it may not be the last node with spare capacity.
bool can_offload(const Layout& layout, double utilization) {
  const auto count = std::ranges::count_if(
      layout.get_nodes(), [](const auto& entry) { return has_spare_capacity(entry.second); });
  return count >= (utilization < overload_utilization - spare_capacity_utilization ? 1 : 2);
}

void offload_leaf(Layout& layout, std::size_t index) {
  const Leaf& leaf = layout.get_leaves()[index];
  const auto receiver = find_receiver(layout, leaf.session, leaf.player_count > 0);
  if (receiver && has_spare_capacity(layout.get_nodes().at(*receiver))) {
    layout.move_leaf(index, *receiver);
  }
}

// Gives away the instances below and above `instance`, if the leaf has roots in them.
void isolate_instance(Layout& layout, std::size_t index, InstanceId instance) {
  const Leaf& leaf = layout.get_leaves()[index];
  // A group that an action has fetched may be in an instance outside the leaf.
  if (leaf.samples.empty() || !leaf.region.instances.contains(instance)) return;
  const auto [lowest, highest] = std::ranges::minmax(leaf.samples, {}, &Sample::instance);
  const std::int64_t coordinate = to_number(instance);
  if (lowest.instance < instance)
    offload_leaf(layout, layout.split_leaf(index, {Axis::instance, coordinate}, Side::upper));
  if (highest.instance > instance)
    offload_leaf(layout, layout.split_leaf(index, {Axis::instance, coordinate + 1}, Side::lower));
}

// Shrinks the leaf toward a square of side `min_width` around `pose`, in its instance.
void isolate_pose(Layout& layout, std::size_t index, const Pose& pose, std::int64_t min_width) {
  for (const Axis axis : spatial_axes) {
    const Interval extent = layout.get_extent(layout.get_leaves()[index], axis);
    if (extent.get_length() < 2 * min_width) continue;
    const std::int64_t min =
        std::clamp(get_coordinate(pose, axis) - min_width / 2, extent.min, extent.max - min_width);
    const std::int64_t max = min + min_width;
    if (min - extent.min >= min_width) {
      offload_leaf(layout, layout.split_leaf(index, {axis, min}, Side::upper));
    }
    if (extent.max - max >= min_width) {
      offload_leaf(layout, layout.split_leaf(index, {axis, max}, Side::lower));
    }
  }
  isolate_instance(layout, index, pose.instance);
}

std::optional<Cut> find_cost_cut(const Layout& layout, const Leaf& leaf, std::int64_t min_width) {
  // Scripts mostly run on players and their groups.
  if (leaf.has_script_cost) {
    if (const auto cut = find_player_cut(layout, leaf, min_width)) return cut;
  }
  const std::optional<Cut> cut = find_weight_cut(layout, leaf, 0.5, min_width);
  if (!cut || leaf.samples.size() < 2) return std::nullopt;
  if (cut->axis == Axis::instance) return cut;
  const Interval extent = layout.get_extent(leaf, cut->axis);
  if (extent.get_length() < 2 * min_width) return std::nullopt;
  return Cut{cut->axis,
             std::clamp(cut->coordinate, extent.min + min_width, extent.max - min_width)};
}

}  // namespace

void rebalance_node(Layout& layout, SessionId session, std::int64_t min_width) {
  const std::vector<std::size_t> indexes = layout.collect_leaf_indexes(session);
  if (indexes.empty()) return;
  const std::size_t costliest_index = std::ranges::max(
      indexes, {}, [&](std::size_t index) { return layout.get_leaves()[index].utilization; });
  for (const std::size_t index : indexes) {
    if (index != costliest_index && can_offload(layout, layout.get_leaves()[index].utilization)) {
      offload_leaf(layout, index);
    }
  }

  const Leaf leaf = layout.get_leaves()[costliest_index];
  if (leaf.utilization < overload_utilization || !leaf.is_settled || !can_offload(layout, 0))
    return;
  if (leaf.dominant_group_pose) {
    isolate_pose(layout, costliest_index, *leaf.dominant_group_pose, min_width);
  } else if (const auto cut = find_cost_cut(layout, leaf, min_width)) {
    offload_leaf(layout, layout.split_leaf(costliest_index, *cut, find_heavier_side(leaf, *cut)));
  }
}

std::vector<SessionId> evacuate_slow_nodes(Layout& layout) {
  const std::map<SessionId, Node>& nodes = layout.get_nodes();
  std::vector<SessionId> sessions;
  for (std::size_t index = 0; index < layout.get_leaves().size(); ++index) {
    const Leaf& leaf = layout.get_leaves()[index];
    if (leaf.player_count == 0 || nodes.at(leaf.session).speed != NodeSpeed::slow) continue;
    const auto receiver = find_receiver(layout, leaf.session, /*is_for_crowd=*/true);
    if (!receiver) continue;
    const Node& node = nodes.at(*receiver);
    if (can_take_work(node) && (node.leaf_count == 0 ||
                                node.utilization + leaf.utilization < max_evacuation_utilization)) {
      sessions.push_back(leaf.session);
      layout.move_leaf(index, *receiver);
    }
  }
  return sessions;
}

}  // namespace nimbara::coordinator
