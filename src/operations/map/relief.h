// A shaded top view of a level, for the map. It is little-endian:
//
//   i32 min_x, min_y, max_x, max_y in quanta; u32 width, height in pixels
//   a u8 brightness for each pixel, row by row from the north-west; 0 where the level has no
//   surface
#pragma once

#include <span>
#include <string>

#include "level/geometry.h"

namespace nimbara {

// The image has at most 2,048 pixels per side. Overlapping triangles reduce the resolution, so that
// the time is linear in their count.
[[nodiscard]] std::string render_relief(std::span<const level::Triangle> triangles);

}  // namespace nimbara
