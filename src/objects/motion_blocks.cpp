#include "objects/motion_blocks.h"

#include <utility>

#include "core/check.h"
#include "core/prefetch.h"
#include "protocol/codec/key_edits.h"

namespace nimbara {
namespace {

constexpr std::size_t max_edit_count = 64;

void copy_motion(const MotionBlock& block, std::uint32_t row, Object& object) {
  const auto [x, y] = block.motions[row];
  const AxisMotion z = block.members[row].z;
  const std::uint32_t step_count = block.step_count;
  object.pose.position = {x.get_position(step_count), y.get_position(step_count),
                          z.get_position(step_count)};
  object.pose.velocity = {x.velocity, y.velocity, z.velocity};
  object.pose.heading = block.headings[row];
  object.tick = block.tick;
}

}  // namespace

void MotionBlock::write_members(std::span<Object> objects) const {
  for (std::uint32_t row = 0; row < members.size(); ++row) {
    const ObjectIndex index = members[row].index;
    if (index != absent_object_index) copy_motion(*this, row, objects[index]);
  }
}

MotionBlocks::BlockNumber MotionBlocks::add_block(std::size_t row_count) {
  if (unused_numbers_.empty()) {
    unused_numbers_.push_back(static_cast<BlockNumber>(blocks_.size()));
    blocks_.emplace_back();
  }
  const BlockNumber number = unused_numbers_.back();
  unused_numbers_.pop_back();
  MotionBlock& block = blocks_[number];
  ++block.version;
  block.motions.resize(row_count);
  block.headings.resize(row_count);
  block.members.resize(row_count);
  return number;
}

void MotionBlocks::unpin_block(BlockNumber number) {
  MotionBlock& block = blocks_[number];
  if (--block.reference_count > 0) return;
  block = {.version = block.version + 1};
  unused_numbers_.push_back(number);
}

void MotionBlocks::edit_block(BlockNumber number, const KeyEdits& edits) {
  MotionBlock& block = blocks_[number];
  const auto edit_column = [&]<typename Value>(std::vector<Value>& column) {
    edits.edit_rows(column, [](const RowKey& /*key*/) { return Value{}; });
  };
  edit_column(block.motions);
  edit_column(block.headings);
  edit_column(block.members);
  ++block.version;
  block.edit_count +=
      static_cast<std::uint32_t>(edits.leaving_rows.size() + edits.entering_rows.size());
  if (block.edit_count <= max_edit_count) return;
  block.edit_count = 0;
  for (std::uint32_t row = 0; row < block.members.size(); ++row) {
    const ObjectIndex index = block.members[row].index;
    if (index != absent_object_index) locations_[index].row_hint = row;
  }
}

void MotionBlocks::add_member(BlockNumber number, std::uint32_t row, ObjectIndex index,
                              const Object& object) {
  MotionBlock& block = blocks_[number];
  const Pose& pose = object.pose;
  const auto make_motion = [&](std::int32_t Vector3::*axis) {
    AxisMotion motion{pose.position.*axis};
    motion.add_velocity(pose.velocity.*axis, block.step_count);
    return motion;
  };
  block.motions[row] = {make_motion(&Vector3::x), make_motion(&Vector3::y)};
  block.headings[row] = pose.heading;
  block.members[row] = {make_motion(&Vector3::z), index, object.layers != proto::LAYER_FINE};
  block.may_have_other_layers |= block.members[row].has_other_layers;
  ++block.reference_count;
  if (index >= locations_.size()) locations_.resize(index + 1);
  locations_[index] = {number, row};
}

std::uint32_t MotionBlocks::find_row(ObjectIndex index) const {
  Location& location = locations_[index];
  const std::vector<MotionBlock::Member>& members = blocks_[location.block].members;
  for (std::uint32_t distance = 0;; ++distance) {
    NIMBARA_CHECK(distance <= max_edit_count, "block {} lacks element {} near row {}",
                  location.block, index, location.row_hint);
    for (const std::uint32_t row : {location.row_hint - distance, location.row_hint + distance}) {
      if (row >= members.size() || members[row].index != index) continue;
      if (distance > 0) location.row_hint = row;
      return row;
    }
  }
}

// Each loop loads what the next one needs for its addresses.
void MotionBlocks::prefetch_rows(std::span<const ObjectIndex> indexes) const {
  for (const ObjectIndex index : indexes) {
    if (index < locations_.size()) __builtin_prefetch(&locations_[index]);
  }
  for (const ObjectIndex index : indexes) {
    if (const BlockNumber number = find_block(index); number != no_block)
      prefetch_range(&blocks_[number], &blocks_[number].members);
  }
  for (const ObjectIndex index : indexes) {
    const BlockNumber number = find_block(index);
    if (number == no_block) continue;
    const MotionBlock& block = blocks_[number];
    const std::size_t row = std::min<std::size_t>(locations_[index].row_hint, block.members.size());
    __builtin_prefetch(block.members.data() + row);
    __builtin_prefetch(block.motions.data() + row);
    __builtin_prefetch(block.headings.data() + row);
  }
}

void MotionBlocks::write_back(ObjectIndex index, Object& object) const {
  copy_motion(blocks_[locations_[index].block], find_row(index), object);
}

void MotionBlocks::release_member(ObjectIndex index, Object& object) {
  const BlockNumber number = locations_[index].block;
  const std::uint32_t row = find_row(index);
  copy_motion(blocks_[number], row, object);
  blocks_[number].members[row].index = absent_object_index;
  locations_[index] = {};
  unpin_block(number);
}

void MotionBlocks::write_back_all(std::span<Object> objects) const {
  const auto get_members = [&](std::size_t number) {
    return std::span(blocks_[std::min(number, blocks_.size() - 1)].members);
  };
  for (std::size_t number = 0; number < blocks_.size(); ++number) {
    prefetch_range(get_members(number + 2));
    prefetch_range(blocks_[number].motions);
    for (const MotionBlock::Member& member : get_members(number + 1)) {
      if (member.index == absent_object_index) continue;
      __builtin_prefetch(&objects[member.index].tick, 1);
      __builtin_prefetch(&objects[member.index].pose.heading, 1);
    }
    blocks_[number].write_members(objects);
  }
}

void MotionBlocks::release_all() {
  locations_.clear();
  for (BlockNumber number = 0; number < blocks_.size(); ++number) {
    if (blocks_[number].reference_count == 0) continue;
    blocks_[number].reference_count = 1;
    unpin_block(number);
  }
}

}  // namespace nimbara
