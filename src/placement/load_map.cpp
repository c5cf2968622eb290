#include "placement/load_map.h"

#include <algorithm>
#include <cmath>

#include "protocol/codec/area_keys.h"

namespace nimbara::placement {

LoadMap::LoadMap(CellCosts costs) {
  std::ranges::sort(costs);
  for (const auto& [cell, cost] : costs) {
    if (cells_.empty() || cells_.back() != cell) {
      cells_.push_back(cell);
      preceding_loads_.push_back(preceding_loads_.back());
    }
    preceding_loads_.back() += cost;
  }
}

double LoadMap::get_load_below(std::uint64_t key) const {
  const auto cell = std::ranges::lower_bound(cells_, key / keys_per_area_cell);
  const auto load = preceding_loads_.begin() + (cell - cells_.begin());
  if (cell == cells_.end() || *cell != key / keys_per_area_cell) return *load;
  return std::lerp(load[0], load[1],
                   static_cast<double>(key % keys_per_area_cell) / keys_per_area_cell);
}

std::uint64_t LoadMap::find_key(double load) const {
  if (cells_.empty()) return 0;
  if (load >= get_total_load()) return (cells_.back() + 1) * keys_per_area_cell;
  load = std::max(load, 0.0);
  const auto end_load = std::ranges::upper_bound(preceding_loads_, load);
  const double fraction = (load - end_load[-1]) / (end_load[0] - end_load[-1]);
  return cells_[end_load - preceding_loads_.begin() - 1] * keys_per_area_cell +
         static_cast<std::uint64_t>(fraction * keys_per_area_cell);
}

}  // namespace nimbara::placement
