// The poses of moving objects, grouped by their latest slices.
//
// Loading an Object costs more than all other work on its row. So the log keeps one block per
// slice, and an Object's position, velocity, heading and tick are outdated while it is a member.
// ObjectStore hides that: it calls write_back before it shows an object, and release_member before
// anything may change one. Blocks are a cache, and never affect a verdict or a checkpoint.
#pragma once

#include <vector>

#include "objects/id_index.h"
#include "objects/object.h"

namespace nimbara {

struct KeyEdits;

// One coordinate of a moving object. The arithmetic wraps, like the sum of the object's steps.
struct AxisMotion {
  std::int32_t origin = 0;  // The position that the present velocity implies for step count 0.
  std::int32_t velocity = 0;

  [[nodiscard]] std::int32_t get_position(std::uint32_t step_count) const {
    return static_cast<std::int32_t>(origin + velocity * step_count);
  }
  // Keeps the position at `step_count`.
  void add_velocity(std::int32_t change, std::uint32_t step_count) {
    origin = static_cast<std::int32_t>(origin - change * step_count);
    velocity = static_cast<std::int32_t>(std::int64_t{velocity} + change);
  }
};

// A member keeps its *position* in the columns while other rows of its slice leave and enter. So an
// edit shifts 6 bytes per row, and a lookup of an object needs no search.
struct alignas(64) MotionBlock {
  struct HorizontalMotion {
    AxisMotion x;
    AxisMotion y;
  };
  // What a step on level ground does not read.
  struct Member {
    AxisMotion z;
    ObjectIndex index =
        absent_object_index;  // Absent if the position is unused, or its row vacant.
    std::uint8_t layers = 0;
  };
  // Each has `capacity` elements. A row is vacant until its key is checked, and after its release.
  struct Columns {
    std::uint32_t capacity = 0;
    std::uint32_t* positions = nullptr;  // By row. The unused positions follow the last row.
    // By row: the last step_count, modulo 65,536, at which the member is surely in its cell.
    std::uint16_t* deadlines = nullptr;
    // By position.
    std::uint16_t* headings = nullptr;
    HorizontalMotion* motions = nullptr;
    Member* members = nullptr;
  };
  static constexpr std::size_t row_byte_count =
      sizeof(std::uint32_t) + 2 * sizeof(std::uint16_t) + sizeof(HorizontalMotion) + sizeof(Member);

  // The pointers are valid until the next edit. Nothing may write through those of a const block.
  [[nodiscard]] Columns get_columns() const {
    const auto capacity = static_cast<std::uint32_t>(bytes.size() / row_byte_count);
    auto* const positions = reinterpret_cast<std::uint32_t*>(const_cast<std::byte*>(bytes.data()));
    auto* const deadlines = reinterpret_cast<std::uint16_t*>(positions + capacity);
    std::uint16_t* const headings = deadlines + capacity;
    auto* const motions = reinterpret_cast<HorizontalMotion*>(headings + capacity);
    return {capacity, positions, deadlines,
            headings, motions,   reinterpret_cast<Member*>(motions + capacity)};
  }
  // Sets the position, velocity, heading and tick of each member in `objects`.
  void write_members(std::span<Object> objects) const;

  std::uint64_t version = 0;  // See Membership. It keeps rising when the block is reused.
  Tick tick{};
  std::uint64_t batch_number = 0;     // The number of the latest batch with a slice for this block.
  std::uint32_t reference_count = 0;  // The occupied rows, plus 1 while it is pinned.
  std::uint32_t step_count = 0;
  std::uint32_t row_count = 0;
  std::uint16_t safe_step_count = 0;   // Further steps that pass no deadline.
  bool has_deadlines = false;          // Otherwise each step visits every row.
  bool may_have_other_layers = false;  // Than exactly LAYER_FINE.
  std::vector<std::byte> bytes;        // All columns, so that a small block has few cache lines.
};
static_assert(sizeof(MotionBlock) == 64);

class MotionBlocks {
 public:
  using BlockNumber = std::uint32_t;
  static constexpr BlockNumber no_block = ~BlockNumber{0};

  [[nodiscard]] BlockNumber find_block(ObjectIndex index) const {
    return index < locations_.size() ? locations_[index].block : no_block;
  }
  [[nodiscard]] bool is_empty() const { return locations_.empty(); }
  [[nodiscard]] bool has_block(BlockNumber number) const { return number < blocks_.size(); }
  // The reference is valid until the next add_block.
  [[nodiscard]] MotionBlock& get_block(BlockNumber number) { return blocks_[number]; }
  [[nodiscard]] std::span<const MotionBlock> get_blocks() const { return blocks_; }
  [[nodiscard]] std::uint64_t take_batch_number() { return ++last_batch_number_; }

  // Returns a block of vacant rows. The caller pins it.
  [[nodiscard]] BlockNumber add_block(std::size_t row_count);
  // A block without members is cleared and reused, unless it is pinned.
  void pin_block(BlockNumber number) { ++blocks_[number].reference_count; }
  void unpin_block(BlockNumber number);
  // The leaving rows are vacant, and the entering ones will be.
  void edit_block(BlockNumber number, const KeyEdits& edits);
  // `row` is vacant, and the object at `index` is in no block.
  void add_member(BlockNumber number, std::uint32_t row, ObjectIndex index, const Object& object);

  // Starts loading what write_back reads for each of `indexes`, which need not be members.
  void prefetch_rows(std::span<const ObjectIndex> indexes) const;
  // Both need a member.
  void write_back(ObjectIndex index, Object& object) const;
  void release_member(ObjectIndex index, Object& object);  // Also writes back.
  void write_back_all(std::span<Object> objects) const;
  // Call it after write_back_all.
  void release_all();

 private:
  struct Location {
    BlockNumber block = no_block;
    std::uint32_t position = 0;
  };

  std::vector<MotionBlock> blocks_;
  std::vector<BlockNumber> unused_numbers_;
  std::vector<Location> locations_;  // By ObjectIndex.
  std::uint64_t last_batch_number_ = 0;
  std::vector<std::uint32_t> free_positions_;  // A buffer of edit_block.
};

}  // namespace nimbara
