// Finds the near set of each view. The changing objects of a crowded tile are sorted into a grid
// once per round, so a search reads little more than the objects that it selects.
#pragma once

#include <span>
#include <vector>

#include "gateway/proxy/tile_proxy.h"
#include "gateway/view/view_policy.h"

namespace nimbara::gateway {

struct NearObject {
  float squared_distance = 0;
  std::uint32_t tile_index = 0;  // In NearQuery::tiles.
  std::uint32_t element = 0;
  std::uint8_t change_age = 0;  // In periods.
  bool has_stepped = false;     // In the present slot.
  bool has_links = false;
};

// Lengths are in view units.
struct NearQuery {
  std::span<Tile* const> tiles;
  Vector3 center;
  std::size_t required_count = 0;
  std::uint32_t period_count = 1;  // An object with a lower change_age has changed.
};

class NearSelector {
 public:
  // `period` has the latest changes. An early step is one of the slot after `slot`.
  void begin_round(const TileProxy& tiles, Slot slot, std::uint32_t period, bool omits_early_steps);
  // Returns the changed objects up to the distance of the required number of objects that have
  // stepped, plus the margin. Those of a tile are adjacent. The result is valid until the next
  // call. `radius` is the previous distance of this view, or 0, and becomes the new one.
  [[nodiscard]] std::span<const NearObject> select_objects(const ViewPolicy& policy,
                                                           const NearQuery& query, float& radius);

 private:
  struct GridEntry {
    // A coordinate has 24 bits and a sign, so a float is exact.
    float x = 0;
    float y = 0;
    float z = 0;
    NearObject object;
  };
  // The entries of each cell are adjacent, and the cells are in row-major order.
  struct Grid {
    TileKey key;
    std::size_t first_offset = 0;  // In offsets_, which has one per cell and one for the end.
  };

  [[nodiscard]] GridEntry make_entry(const Tile& tile, std::uint32_t element) const;
  [[nodiscard]] const Grid& open_grid(Tile& tile);
  // Sets objects_ and object_count_ to the entries within `radius`.
  void collect_objects(const NearQuery& query, float radius);
  // Returns an upper bound of the distance of the Nth nearest object that has stepped, which is
  // `search_radius` if there are fewer.
  [[nodiscard]] float find_distance(std::size_t rank, float search_radius) const;

  const SliceClock* clocks_ = nullptr;
  Slot slot_{};
  std::uint32_t period_ = 0;
  bool omits_early_steps_ = false;
  std::vector<Grid> grids_;  // By Tile::near_selector_index.
  std::vector<GridEntry> entries_;
  std::vector<std::uint32_t> offsets_;  // Into entries_.
  std::vector<NearObject> objects_;
  std::size_t object_count_ = 0;
};

}  // namespace nimbara::gateway
