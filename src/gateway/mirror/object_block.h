// Up to 64 visible objects of one cell, stored by column. A view handles a block with a few bit
// operations and vector comparisons, so its work grows with blocks, not with objects.
#pragma once

#include <array>
#include <vector>

#include "authority/feed_mirror.h"
#include "protocol/client_rows.h"

namespace nimbara::gateway {

template <typename Value>
using BlockColumn = std::array<Value, block_element_count>;

[[nodiscard]] constexpr ElementMask to_mask(std::uint32_t element) {
  return ElementMask{1} << element;
}

// Returns the cell whose blocks store `object`: the coarse one if it has LAYER_COARSE.
[[nodiscard]] Topic get_home_cell(const Object& object);

// The squared distances of a block's elements from one position, in view units.
struct BlockDistances {
  // Returns the elements within `radius`. The bits of unused elements are unspecified.
  [[nodiscard]] ElementMask select_within(float radius) const;

  alignas(64) BlockColumn<float> values;
  std::uint32_t count = 0;  // Of the computed values.
};

struct ObjectBlock;

struct BlockLocation {
  ObjectBlock* block = nullptr;
  std::uint32_t element = 0;
};

struct alignas(64) ObjectBlock {
  struct Departure {
    std::uint32_t element = 0;
    BlockLocation destination;  // Without a block if the object is no longer visible.
  };

  [[nodiscard]] bool is_coarse() const { return cell.layer == proto::LAYER_COARSE; }
  [[nodiscard]] int get_cell_shift() const {
    return is_coarse() ? coarse_cell_shift : fine_cell_shift;
  }
  // Returns a lower bound of the distance of every element; infinity for another instance.
  [[nodiscard]] float get_cell_distance(InstanceId instance, Vector3 center) const;
  void compute_distances(Vector3 center, BlockDistances& distances) const;

  ElementMask occupied = 0;
  // These four describe the current round.
  ElementMask changed = 0;
  ElementMask wrapped = 0;       // See TrackedObject::drift.
  ElementMask needs_record = 0;  // No row can carry the change.
  ElementMask departed = 0;      // Not used again before the next round.
  ObjectBlock* next = nullptr;   // Of the same cell.
  std::uint32_t id = 0;          // Small, and unique among the existing blocks.
  bool is_modified = false;      // In the current round.

  ElementMask coupled = 0;
  ElementMask stepped = 0;  // Had a movement row in step_slot.
  Slot step_slot{};
  Topic cell;

  // In view units, which have 24 bits and a sign, so a float is exact.
  alignas(64) BlockColumn<float> x{};
  BlockColumn<float> y{};
  BlockColumn<float> z{};
  // Padded, so that each row can be copied as a 64-bit word.
  std::array<char, block_element_count * row_byte_count + sizeof(std::uint64_t)> rows{};
  BlockColumn<ObjectIndex> indexes{};
  std::vector<Departure> departures;  // One per bit of `departed`.
};

}  // namespace nimbara::gateway
