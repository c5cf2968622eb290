#include "gateway/view/posture_layer.h"

namespace nimbara::gateway {

void PostureLayer::write_postures(const FrameScope& scope, float radius, std::string& bytes) {
  PostureTable& table = scope.workspace.postures;
  const auto is_shown = [&](const PostureTable::Entry& entry) {
    return get_distance(entry.position, scope.viewpoint) <= scope.policy.far.entry_radius &&
           scope.can_enter_view(entry.index) &&
           (scope.withheld.is_empty() ||
            !scope.withheld.contains(
                scope.workspace.world.get_store().get_element(entry.index).id));
  };
  std::vector<Tile*>& tiles = scope.workspace.tiles;
  tiles.clear();
  scope.workspace.world.get_tiles().collect_tiles(/*is_coarse=*/true, scope.instance, scope.center,
                                                  radius, tiles);
  const auto reach = static_cast<std::int32_t>(radius) + 1;
  std::vector<std::uint64_t> versions;
  versions.reserve(versions_.size());
  for (const Tile* tile : tiles) {
    const std::span entries = table.open_tile(*tile);
    const auto first = std::ranges::partition_point(
        entries, [&](const auto& entry) { return entry.position.x < scope.center.x - reach; });
    for (const PostureTable::Entry& entry : std::span(first, entries.end())) {
      if (entry.position.x > scope.center.x + reach) break;
      if (get_distance(entry.position, scope.center) > radius) continue;
      if (!std::ranges::binary_search(versions_, entry.version)) {
        if (!is_shown(entry)) continue;
        bytes += table.get_bytes(entry);
      }
      versions.push_back(entry.version);
    }
  }
  std::ranges::sort(versions);
  versions_ = std::move(versions);
}

}  // namespace nimbara::gateway
