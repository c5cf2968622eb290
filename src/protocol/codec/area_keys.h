// Orders characters so that a range of keys is a compact area, a set of interiors, or a share of a
// crowd.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/geometry.h"

namespace nimbara {

inline constexpr int area_tile_shift = 20;  // 256 m.
inline constexpr std::uint64_t keys_per_area_cell = 32'768;
inline constexpr std::uint64_t area_cell_count = std::uint64_t{1} << 48U;

// Returns the number of the tile at `position` along a Hilbert curve.
[[nodiscard]] std::uint32_t get_area_tile(Vector3 position);

// An area cell is one instance of one tile. Cells are ordered by district, then by tile, and then
// by a hash of the instance.
[[nodiscard]] inline std::uint64_t get_area_cell(ShardId district, InstanceId instance,
                                                 Vector3 position) {
  return std::uint64_t{to_number(district)} << 40U | std::uint64_t{get_area_tile(position)} << 16U |
         to_number(instance) * 0x9E3779B97F4A7C15U >> 48U;
}

// The characters of a cell spread evenly over its keys.
[[nodiscard]] constexpr std::uint64_t get_area_key(std::uint64_t cell, ObjectId character) {
  return cell * keys_per_area_cell + (to_number(character) * 0x9E3779B97F4A7C15U >> 49U);
}

// Returns the cost of a cell to its gateway, in sessions with an empty view. A view of 2,000
// objects doubles the cost of a session's frames, and mirroring 200 objects costs one session.
// `visible_object_count` is the sum over the sessions' views.
[[nodiscard]] constexpr double estimate_cell_cost(double session_count,
                                                  double visible_object_count) {
  const double mirrored_object_count = std::min(visible_object_count / session_count, 2'000.0);
  return session_count + visible_object_count / 2'000 + mirrored_object_count / 200;
}

}  // namespace nimbara
