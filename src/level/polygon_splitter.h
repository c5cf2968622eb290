// Recast forms polygons as seen from above, so one can cover a tile's hills or span a valley.
#pragma once

#include <array>
#include <cstdint>

struct rcCompactHeightfield;  // NOLINT(readability-identifier-naming)
struct rcPolyMesh;            // NOLINT(readability-identifier-naming)
struct rcPolyMeshDetail;      // NOLINT(readability-identifier-naming)

namespace nimbara::level {

// Divides one tile into blocks of 16, 8 or 4 m where that is needed. Adjacent blocks get different
// area ids, which no region and so no polygon crosses.
class PolygonSplitter {
 public:
  // Returns whether it has changed the areas of `surface`, whose polygons must then be built again.
  // It does so at most three times. A polygon is uneven if Recast's limit of height samples may
  // have cut its detail mesh short, or if an edge on the tile's border is far from the ground.
  // Detour links tiles by the heights of those straight edges.
  [[nodiscard]] bool split_uneven_polygons(const rcPolyMesh& mesh, const rcPolyMeshDetail& detail,
                                           rcCompactHeightfield& surface);

 private:
  static constexpr int block_count_per_side = 16;  // Of the smallest size.
  static constexpr std::uint8_t max_depth = 3;

  // The arguments are the ends of a diagonal, in cells.
  void split_blocks(const unsigned short* first, const unsigned short* second);
  void mark_areas(rcCompactHeightfield& surface) const;

  std::uint8_t depth_ = 0;
  // The depth at which each smallest block was last part of an uneven polygon.
  std::array<std::array<std::uint8_t, block_count_per_side>, block_count_per_side> depths_{};
};

}  // namespace nimbara::level
