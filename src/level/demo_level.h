// A generated level for demonstrations, tests and benchmarks. In each block, in metres:
// - The hill's top is at [60, 196].
// - The bridge leads from [128, 80] to [128, 176], and its deck is 5.5 m high.
// - The car park covers [168, 40, 216, 78], with decks at 3.5, 7 and 10.5 m. Its ramps start at
//   [176, 75].
// - 18 houses fill the south-west and the north-east quarter.
#pragma once

#include <string>

namespace nimbara::level {

inline constexpr int demo_block_side_m = 256;
inline constexpr int max_demo_blocks_per_side = 14;  // More would exceed max_triangle_count.

// Returns a .glb file of a square whose south-west corner is the origin. Each block has a hill, a
// bridge over a road, a car park of three storeys and houses, in about 9,000 triangles.
[[nodiscard]] std::string generate_demo_level(int blocks_per_side = 1);

}  // namespace nimbara::level
