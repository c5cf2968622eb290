// The poses of moving objects, in the order of their latest slices.
//
// Loading an Object costs more than all other work on its row. So the log keeps one block per
// slice, and an Object's position, velocity, heading and tick are outdated while it is a member.
// ObjectStore hides that: it calls write_back before it shows an object, and release_member before
// anything may change one. Blocks are a cache, and never affect a verdict or a checkpoint.
#pragma once

#include <string>
#include <vector>

#include "objects/id_index.h"
#include "objects/object.h"

namespace nimbara {

struct MotionBlock {
  struct Member {
    Vector3 position;  // Before the block's implied steps.
    Vector3 velocity;
    ObjectIndex index = absent_object_index;  // Absent once it is released.
    std::uint16_t heading = 0;
    bool has_stepped = false;       // Until then its Object is current.
    bool has_other_layers = false;  // Than exactly LAYER_FINE.
  };

  // All members are in this cell and have this grant, at the epochs in `keys`.
  Cell cell;
  SessionId session{};
  PartitionId partition{};
  std::uint32_t member_count = 0;  // Without the released ones.
  // Uniform steps that only this counter records, and how many keep every member in the cell.
  std::uint32_t implied_step_count = 0;
  std::uint32_t max_implied_step_count = 0;
  Tick tick{};
  std::uint64_t batch_number = 0;  // Of the latest batch with a slice for this block.
  bool is_intact = false;          // No member has joined or left since the latest step.
  std::string keys;
  std::vector<Member> members;  // One for each row of `keys`.
};

// Returns `velocity` times `step_count`. It wraps like the sum of that many steps.
[[nodiscard]] constexpr Vector3 get_displacement(Vector3 velocity, std::int64_t step_count) {
  return {static_cast<std::int32_t>(velocity.x * step_count),
          static_cast<std::int32_t>(velocity.y * step_count),
          static_cast<std::int32_t>(velocity.z * step_count)};
}

class MotionBlocks {
 public:
  using BlockNumber = std::uint32_t;
  static constexpr BlockNumber no_block = ~BlockNumber{0};

  [[nodiscard]] BlockNumber find_block(ObjectIndex index) const {
    return index < locations_.size() ? locations_[index].block : no_block;
  }
  [[nodiscard]] bool is_empty() const { return locations_.empty(); }
  // The reference is valid until the next put_block.
  [[nodiscard]] MotionBlock& get_block(BlockNumber number) { return blocks_[number]; }
  // Replaces block `number`, or adds one if that is no_block. Its members belong to no other block,
  // and include those of the replaced one.
  BlockNumber put_block(BlockNumber number, MotionBlock block);
  [[nodiscard]] std::uint64_t take_batch_number() { return ++last_batch_number_; }

  // Both need a member.
  void write_back(ObjectIndex index, Object& object) const;
  // Also writes back. A block without members is cleared and reused.
  void release_member(ObjectIndex index, Object& object);
  void write_back_all(std::span<Object> objects) const;

 private:
  struct Location {
    BlockNumber block = no_block;
    std::uint32_t row = 0;
  };

  std::vector<MotionBlock> blocks_;
  std::vector<BlockNumber> unused_numbers_;
  std::vector<Location> locations_;  // By ObjectIndex.
  std::uint64_t last_batch_number_ = 0;
};

}  // namespace nimbara
