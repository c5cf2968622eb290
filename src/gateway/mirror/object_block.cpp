#include "gateway/mirror/object_block.h"

#include <limits>

namespace nimbara::gateway {
namespace {

// The inner loops have this fixed length, so that the compiler vectorizes them.
constexpr std::size_t lane_count = 16;

// Turns 8 bytes that are each 0 or 1 into 8 bits.
ElementMask pack_flags(const std::uint8_t* flags) {
  std::uint64_t word = 0;
  std::memcpy(&word, flags, sizeof word);
  return (word * 0x0102040810204080U) >> 56U;
}

// Returns the distance from `coordinate` to the cell interval [cell, cell + 1] * 2^shift.
float get_axis_distance(std::int32_t coordinate, std::int32_t cell, int shift) {
  const std::int32_t minimum = cell << shift;
  return static_cast<float>(coordinate - std::clamp(coordinate, minimum, minimum + (1 << shift)));
}

}  // namespace

Topic get_home_cell(const Object& object) {
  return (object.layers & proto::LAYER_COARSE) != 0
             ? Topic{proto::LAYER_COARSE, get_cell(object.pose, coarse_cell_shift)}
             : Topic{proto::LAYER_FINE, get_cell(object.pose, fine_cell_shift)};
}

ElementMask BlockDistances::select_within(float radius) const {
  const float limit = radius * radius;
  ElementMask mask = 0;
  for (std::size_t first = 0; first < count; first += lane_count) {
    std::array<std::uint8_t, lane_count> flags{};
    for (std::size_t lane = 0; lane < lane_count; ++lane) {
      flags[lane] = values[first + lane] <= limit ? 1 : 0;
    }
    mask |= (pack_flags(flags.data()) | pack_flags(&flags[8]) << 8U) << first;
  }
  return mask;
}

float ObjectBlock::get_cell_distance(InstanceId instance, Vector3 center) const {
  if (instance != cell.cell.instance) return std::numeric_limits<float>::infinity();
  const int shift = get_cell_shift() - view_unit_shift;
  const float x_distance = get_axis_distance(center.x, cell.cell.x, shift);
  const float y_distance = get_axis_distance(center.y, cell.cell.y, shift);
  return std::sqrt(x_distance * x_distance + y_distance * y_distance);
}

void ObjectBlock::compute_distances(Vector3 center, BlockDistances& __restrict distances) const {
  const auto center_x = static_cast<float>(center.x);
  const auto center_y = static_cast<float>(center.y);
  const auto center_z = static_cast<float>(center.z);
  const auto count = static_cast<std::uint32_t>(std::bit_width(occupied));
  for (std::size_t first = 0; first < count; first += lane_count) {
    for (std::size_t lane = 0; lane < lane_count; ++lane) {
      const float x_offset = x[first + lane] - center_x;
      const float y_offset = y[first + lane] - center_y;
      const float z_offset = z[first + lane] - center_z;
      distances.values[first + lane] =
          x_offset * x_offset + y_offset * y_offset + z_offset * z_offset;
    }
  }
  distances.count = count;
}

}  // namespace nimbara::gateway
