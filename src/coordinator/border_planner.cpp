#include "coordinator/border_planner.h"

#include <algorithm>
#include <ranges>

#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::coordinator {
namespace {

// No member of a group whose anchor is further from a border reaches it.
constexpr std::int64_t border_width = visit_margin;

SessionId find_connected_node(const Layout& layout, const std::set<SessionId>& isolated_sessions) {
  const auto get_rank = [&](SessionId session) {
    return std::pair{isolated_sessions.contains(session),
                     layout.get_nodes().at(session).utilization};
  };
  return std::ranges::min(std::views::keys(layout.get_nodes()), {}, get_rank);
}

// Returns the interval of `district` that is not near another district.
Interval get_inner_interval(const Rectangle& district, Axis axis) {
  const Interval whole = get_interval(whole_area, axis);
  const Interval interval = get_interval(district, axis);
  return {interval.min + (interval.min == whole.min ? 0 : border_width),
          interval.max - (interval.max == whole.max ? 0 : border_width)};
}

}  // namespace

void vacate_borders(Layout& layout, const Rectangle& district,
                    const std::set<SessionId>& isolated_sessions) {
  const auto vacate_leaf = [&](std::size_t index) {
    layout.move_leaf(index, find_connected_node(layout, isolated_sessions));
  };
  for (const SessionId session : isolated_sessions) {
    for (const std::size_t index : layout.collect_leaf_indexes(session)) {
      const Rectangle area = layout.get_leaves()[index].region.area;
      const bool has_inner_part = std::ranges::all_of(spatial_axes, [&](Axis axis) {
        const Interval inner = get_inner_interval(district, axis);
        const Interval interval = get_interval(area, axis);
        return std::max(inner.min, interval.min) < std::min(inner.max, interval.max);
      });
      if (!has_inner_part) {
        vacate_leaf(index);
        continue;
      }
      for (const Axis axis : spatial_axes) {
        const Interval inner = get_inner_interval(district, axis);
        if (get_interval(area, axis).min < inner.min)
          vacate_leaf(layout.split_leaf(index, {axis, inner.min}, Side::upper));
        if (get_interval(area, axis).max > inner.max)
          vacate_leaf(layout.split_leaf(index, {axis, inner.max}, Side::lower));
      }
    }
  }
}

}  // namespace nimbara::coordinator
