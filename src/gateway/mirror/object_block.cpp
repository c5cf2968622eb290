#include "gateway/mirror/object_block.h"

#include <cstring>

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

float BlockContents::get_max_distance(Vector3 center) const {
  const auto x_offset =
      static_cast<float>(std::max(center.x - min_position.x, max_position.x - center.x));
  const auto y_offset =
      static_cast<float>(std::max(center.y - min_position.y, max_position.y - center.y));
  const auto z_offset =
      static_cast<float>(std::max(center.z - min_position.z, max_position.z - center.z));
  return std::sqrt(x_offset * x_offset + y_offset * y_offset + z_offset * z_offset);
}

void BlockContents::compute_distances(Vector3 center, BlockDistances& __restrict distances) const {
  const auto center_x = static_cast<float>(center.x);
  const auto center_y = static_cast<float>(center.y);
  const auto center_z = static_cast<float>(center.z);
  const std::uint32_t count = element_limit;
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

void ObjectBlock::copy_contents(const ObjectStore& store) const {
  const std::scoped_lock lock(contents_mutex_);
  if (has_current_contents.load(std::memory_order_relaxed)) return;
  const auto& objects = store.get_elements();
  visit_elements(
      occupied, [&](std::uint32_t element) __attribute__((always_inline)) {
        __builtin_prefetch(&objects[indexes[element]].tick);
        __builtin_prefetch(&objects[indexes[element]].last_move_sequence);
      });
  auto states = std::make_shared<BlockColumn<RowFields>>();
  Vector3 min = occupied == 0
                    ? Vector3{}
                    : to_view_units(objects[indexes[std::countr_zero(occupied)]].pose.position);
  Vector3 max = min;
  visit_elements(occupied, [&](std::uint32_t element) {
    const Object& object = objects[indexes[element]];
    const auto [x, y, z] = to_view_units(object.pose.position);
    RowFields& state = (*states)[element];
    state[tick_field] = to_number(object.tick);
    state[x_field] = x;
    state[y_field] = y;
    state[z_field] = z;
    state[heading_field] = object.pose.heading >> 8U;
    state[move_sequence_field] = object.last_move_sequence;
    state[action_sequence_field] = action_sequences[element];
    contents_.x[element] = static_cast<float>(x);
    contents_.y[element] = static_cast<float>(y);
    contents_.z[element] = static_cast<float>(z);
    min = {std::min(min.x, x), std::min(min.y, y), std::min(min.z, z)};
    max = {std::max(max.x, x), std::max(max.y, y), std::max(max.z, z)};
  });
  contents_.snapshot = std::move(states);
  contents_.min_position = min;
  contents_.max_position = max;
  contents_.element_limit = std::bit_width(occupied);
  has_current_contents.store(true, std::memory_order_release);
}

}  // namespace nimbara::gateway
