#include "gateway/view/range_filter.h"

namespace nimbara::gateway {
namespace {

// The many views of a crowd share its snapshots, and so their bounds.
constexpr std::size_t min_bounded_element_count = 32;

const TileSnapshot::Bounds& get_bounds(const TileSnapshot& snapshot) {
  if (snapshot.bounds) return *snapshot.bounds;
  TileSnapshot::Bounds bounds{{INT32_MAX, INT32_MAX, INT32_MAX}, {INT32_MIN, INT32_MIN, INT32_MIN}};
  for (const ElementState& state : snapshot.states) {
    if (state.get_version() == 0) continue;
    const auto [x, y, z] = state.get_position();
    const auto [low, high] = bounds;
    bounds = {{std::min(low.x, x), std::min(low.y, y), std::min(low.z, z)},
              {std::max(high.x, x), std::max(high.y, y), std::max(high.z, z)}};
  }
  return snapshot.bounds.emplace(bounds);
}

// Returns false for a small snapshot.
bool are_bounds_in_range(const TileSnapshot& snapshot, const ViewRange& range) {
  if (snapshot.states.size() < min_bounded_element_count) return false;
  const auto select_farther = [](std::int64_t center, std::int32_t low, std::int32_t high) {
    return center - low > high - center ? low : high;
  };
  const auto [low, high] = get_bounds(snapshot);
  return low.x > high.x || range.contains({select_farther(range.center.x, low.x, high.x),
                                           select_farther(range.center.y, low.y, high.y),
                                           select_farther(range.center.z, low.z, high.z)});
}

}  // namespace

ElementSet collect_distant_elements(const TileSnapshot& snapshot, const ViewRange& range) {
  ElementSet elements;
  const std::span<const ElementState> states = snapshot.states;
  if (are_bounds_in_range(snapshot, range)) return elements;
  for (std::size_t first = 0; first < states.size(); first += block_element_count) {
    const std::size_t count = std::min<std::size_t>(block_element_count, states.size() - first);
    ElementMask mask = 0;
    for (std::size_t offset = 0; offset < count; ++offset) {
      const ElementState& state = states[first + offset];
      // Without a branch, which would be mispredicted along the sphere.
      mask |= (ElementMask{state.get_version() != 0} &
               ElementMask{!range.contains(state.get_position())})
              << offset;
    }
    elements.append_block(first, mask);
  }
  return elements;
}

bool has_element_entered(const TileSnapshot& base, const Tile& tile, const TileProxy& tiles,
                         const ViewRange& range) {
  if (are_bounds_in_range(base, range)) return false;
  for (std::size_t element = 0; element < std::min(base.states.size(), tile.states.size());
       ++element) {
    if (!range.contains(base.states[element].get_position()) &&
        base.has_version_of(tile.states[element], element) &&
        range.contains(tiles.get_state(tile, element).get_position()))
      return true;
  }
  return false;
}

}  // namespace nimbara::gateway
