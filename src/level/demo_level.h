// A generated level for demonstrations, tests and benchmarks. docs/guides/levels.md has its layout.
#pragma once

#include <string>

namespace nimbara::level {

inline constexpr int demo_block_side_m = 256;
inline constexpr int max_demo_blocks_per_side = 14;  // More would exceed max_triangle_count.

// Returns a .glb file of a square whose south-west corner is the origin. Each block has a hill, a
// bridge over a road, a car park of three storeys and houses, in about 9,000 triangles.
[[nodiscard]] std::string generate_demo_level(int blocks_per_side = 1);

}  // namespace nimbara::level
