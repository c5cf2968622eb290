// The cost of the sessions along the keys of protocol/codec/area_keys.h.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace nimbara::placement {

// Pairs of an area cell and a cost, in any order. A cell may repeat.
using CellCosts = std::vector<std::pair<std::uint64_t, double>>;

// The cost of a cell spreads evenly over its keys.
class LoadMap {
 public:
  LoadMap() = default;
  explicit LoadMap(CellCosts costs);

  [[nodiscard]] std::size_t get_cell_count() const { return cells_.size(); }
  [[nodiscard]] double get_total_load() const { return preceding_loads_.back(); }
  // Returns the load of the keys below `key`.
  [[nodiscard]] double get_load_below(std::uint64_t key) const;
  // Returns a key below which the load is `load`, or the end of the last cell.
  [[nodiscard]] std::uint64_t find_key(double load) const;

 private:
  std::vector<std::uint64_t> cells_;        // Ascending.
  std::vector<double> preceding_loads_{0};  // By index of cells_, followed by the total.
};

}  // namespace nimbara::placement
