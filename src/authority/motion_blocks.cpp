#include "authority/motion_blocks.h"

#include <utility>

namespace nimbara {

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
  const MotionBlock::Member& member = block.members[locations_[index].row];
  if (!member.has_stepped) return;
  object.pose.position =
      member.position + get_displacement(member.velocity, block.implied_step_count);
  object.pose.velocity = member.velocity;
  object.pose.heading = member.heading;
  object.tick = block.tick;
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
  for (ObjectIndex index = 0; index < locations_.size(); ++index) {
    if (locations_[index].block != no_block) write_back(index, objects[index]);
  }
}

}  // namespace nimbara
