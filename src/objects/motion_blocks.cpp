#include "objects/motion_blocks.h"

#include <algorithm>
#include <utility>

namespace nimbara {
namespace {

void copy_motion(const MotionBlock& block, const MotionBlock::Member& member, Object& object) {
  if (!member.has_stepped) return;
  object.pose.position =
      member.position + get_displacement(member.velocity, block.implied_step_count);
  object.pose.velocity = member.velocity;
  object.pose.heading = member.heading;
  object.tick = block.tick;
}

}  // namespace

MotionBlocks::BlockNumber MotionBlocks::put_block(BlockNumber number, MotionBlock block) {
  if (number == no_block && unused_numbers_.empty()) {
    number = static_cast<BlockNumber>(blocks_.size());
    blocks_.emplace_back();
  } else if (number == no_block) {
    number = unused_numbers_.back();
    unused_numbers_.pop_back();
  }
  for (std::uint32_t row = 0; row < block.members.size(); ++row) {
    const ObjectIndex index = block.members[row].index;
    if (index >= locations_.size()) locations_.resize(index + 1);
    locations_[index] = {number, row};
  }
  blocks_[number] = std::move(block);
  return number;
}

void MotionBlocks::write_back(ObjectIndex index, Object& object) const {
  const MotionBlock& block = blocks_[locations_[index].block];
  copy_motion(block, block.members[locations_[index].row], object);
}

void MotionBlocks::release_member(ObjectIndex index, Object& object) {
  write_back(index, object);
  const Location location = std::exchange(locations_[index], {});
  MotionBlock& block = blocks_[location.block];
  block.members[location.row].index = absent_object_index;
  block.is_intact = false;
  if (--block.member_count > 0) return;
  block = {};
  unused_numbers_.push_back(location.block);
}

void MotionBlocks::write_back_all(std::span<Object> objects) const {
  constexpr std::size_t prefetch_distance = 32;
  const auto get_location = [&](std::size_t index) {
    return locations_[std::min(index, locations_.size() - 1)];
  };
  for (ObjectIndex index = 0; index < locations_.size(); ++index) {
    if (const Location far = get_location(index + 2 * prefetch_distance); far.block != no_block) {
      __builtin_prefetch(&blocks_[far.block].implied_step_count);
      __builtin_prefetch(&blocks_[far.block].members);
    }
    if (const Location near = get_location(index + prefetch_distance); near.block != no_block) {
      __builtin_prefetch(&blocks_[near.block].members[near.row]);
    }
    if (locations_[index].block != no_block) write_back(index, objects[index]);
  }
}

}  // namespace nimbara
