// Up to 64 visible objects of one tile of a cell. A view handles a block with a few bit operations,
// so its work grows with blocks, not with objects.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "log_client/feed_mirror.h"
#include "protocol/codec/client_rows.h"

namespace nimbara::gateway {

template <typename Value>
using BlockColumn = std::array<Value, block_element_count>;

[[nodiscard]] constexpr ElementMask to_mask(std::uint32_t element) {
  return ElementMask{1} << element;
}

// Returns the cell whose blocks store `object`: the coarse one if it has LAYER_COARSE.
[[nodiscard]] Topic get_home_cell(const Object& object);

// The states of a block's elements in one round. The views that were sent them share it.
using BlockSnapshot = std::shared_ptr<const BlockColumn<RowFields>>;

// The squared distances of a block's elements from one position, in view units.
struct BlockDistances {
  // Returns the elements within `radius`. The bits of unused elements are unspecified.
  [[nodiscard]] ElementMask select_within(float radius) const;

  alignas(64) BlockColumn<float> values;
  std::uint32_t count = 0;  // Of the computed values.
};

// A copy of a block's objects, by element. Positions and distances are in view units.
struct BlockContents {
  void compute_distances(Vector3 center, BlockDistances& distances) const;
  // Returns an upper bound of the distance of every element.
  [[nodiscard]] float get_max_distance(Vector3 center) const;

  BlockSnapshot snapshot;
  Vector3 min_position;
  Vector3 max_position;
  std::uint32_t element_limit = 0;
  // A coordinate has 24 bits and a sign, so a float is exact.
  alignas(64) BlockColumn<float> x{};
  BlockColumn<float> y{};
  BlockColumn<float> z{};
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
  // Returns the elements that have stepped in `slot` or later.
  [[nodiscard]] ElementMask get_stepped(Slot slot) const { return step_slot >= slot ? stepped : 0; }
  // Returns false only if no element is within `radius` of `center`. Both are in view units.
  [[nodiscard]] bool intersects_circle(InstanceId instance, Vector3 center, float radius) const {
    const auto x = static_cast<float>(center.x - std::clamp(center.x, bounds.min_x, bounds.max_x));
    const auto y = static_cast<float>(center.y - std::clamp(center.y, bounds.min_y, bounds.max_y));
    return x * x + y * y <= radius * radius && instance == cell.cell.instance;
  }
  // Thread-safe during a round. The first call after a modification copies the objects, so a block
  // costs nothing in the rounds in which no view reads it.
  [[nodiscard]] const BlockContents& get_contents(const ObjectStore& store) const {
    if (!has_current_contents.load(std::memory_order_acquire)) copy_contents(store);
    return contents_;
  }

  // A movement row touches only the members up to is_modified, which share a cache line.
  ElementMask changed = 0;  // In the current round.
  ElementMask stepped = 0;  // Had a movement row in step_slot.
  Slot step_slot{};
  // In view units. Contains the positions of all elements, when they are rounded down.
  Rectangle bounds;
  ObjectBlock* next = nullptr;  // Of the same cell.
  ElementMask occupied = 0;
  std::uint32_t id = 0;      // Small, and unique among the existing blocks.
  bool is_modified = false;  // In the current round.
  mutable std::atomic<bool> has_current_contents = false;
  bool has_tile = false;
  bool has_new_next = false;  // `next` was set in the current round.

  // These three describe the current round.
  ElementMask needs_details = 0;  // The public state or the links have changed.
  ElementMask needs_record = 0;   // No row can carry the change.
  ElementMask departed = 0;       // Not used again before the next round.
  ElementMask coupled = 0;
  ElementMask coupled_across_blocks = 0;  // May have further elements of `coupled`.
  Topic cell;
  // Of the blocks with the other members of those groups, and possibly of further ones.
  std::vector<std::uint32_t> coupled_block_ids;

  BlockColumn<ObjectIndex> indexes{};
  BlockColumn<std::uint32_t> action_sequences{};  // Saves a cache miss on Object::data.
  std::vector<Departure> departures;              // One per bit of `departed`.

 private:
  void copy_contents(const ObjectStore& store) const;

  mutable std::mutex contents_mutex_;
  mutable BlockContents contents_;
};

}  // namespace nimbara::gateway
