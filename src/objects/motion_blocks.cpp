#include "objects/motion_blocks.h"

#include <numeric>
#include <utility>

#include "core/prefetch.h"
#include "protocol/codec/key_edits.h"

namespace nimbara {
namespace {

using Columns = MotionBlock::Columns;

void copy_motion(const MotionBlock& block, const Columns& columns, std::uint32_t position,
                 Object& object) {
  const auto [x, y] = columns.motions[position];
  const AxisMotion z = columns.members[position].z;
  const std::uint32_t step_count = block.step_count;
  object.pose.position = {x.get_position(step_count), y.get_position(step_count),
                          z.get_position(step_count)};
  object.pose.velocity = {x.velocity, y.velocity, z.velocity};
  object.pose.heading = columns.headings[position];
  object.tick = block.tick;
}

// The members keep their positions.
void reserve_rows(std::size_t row_count, MotionBlock& block) {
  const Columns old = block.get_columns();
  if (row_count <= old.capacity) return;
  const std::size_t capacity = row_count + row_count / 8 + (old.capacity > 0 ? 1 : 0);
  const std::vector<std::byte> old_bytes =
      std::exchange(block.bytes, std::vector<std::byte>(capacity * MotionBlock::row_byte_count));
  const Columns columns = block.get_columns();
  std::iota(std::copy_n(old.positions, old.capacity, columns.positions),
            columns.positions + capacity, old.capacity);
  std::copy_n(old.deadlines, old.capacity, columns.deadlines);
  std::copy_n(old.headings, old.capacity, columns.headings);
  std::copy_n(old.motions, old.capacity, columns.motions);
  std::fill(std::copy_n(old.members, old.capacity, columns.members), columns.members + capacity,
            MotionBlock::Member{});
}

std::span<const MotionBlock::Member> get_members(const MotionBlock& block) {
  const Columns columns = block.get_columns();
  return {columns.members, columns.capacity};
}

}  // namespace

void MotionBlock::write_members(std::span<Object> objects) const {
  const Columns columns = get_columns();
  for (std::uint32_t position = 0; position < columns.capacity; ++position) {
    const ObjectIndex index = columns.members[position].index;
    if (index != absent_object_index) copy_motion(*this, columns, position, objects[index]);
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
  reserve_rows(row_count, block);
  block.row_count = static_cast<std::uint32_t>(row_count);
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
  const std::size_t base_row_count = block.row_count;
  const std::size_t row_count = edits.get_row_count(base_row_count);
  reserve_rows(row_count, block);
  const Columns columns = block.get_columns();
  free_positions_.assign(columns.positions + base_row_count,
                         columns.positions + std::max(base_row_count, row_count));
  for (const std::uint32_t row : edits.leaving_rows)
    free_positions_.push_back(columns.positions[row]);
  edits.edit_rows(columns.positions, base_row_count, [&](const RowKey& /*key*/) {
    const std::uint32_t position = free_positions_.back();
    free_positions_.pop_back();
    return position;
  });
  std::ranges::copy(free_positions_, columns.positions + row_count);
  edits.edit_rows(columns.deadlines, base_row_count,
                  [](const RowKey& /*key*/) { return std::uint16_t{0}; });
  block.row_count = static_cast<std::uint32_t>(row_count);
  ++block.version;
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
  const Columns columns = block.get_columns();
  const std::uint32_t position = columns.positions[row];
  columns.motions[position] = {make_motion(&Vector3::x), make_motion(&Vector3::y)};
  columns.headings[position] = pose.heading;
  columns.members[position] = {make_motion(&Vector3::z), index, object.layers};
  block.may_have_other_layers |= object.layers != proto::LAYER_FINE;
  ++block.reference_count;
  if (index >= locations_.size()) locations_.resize(index + 1);
  locations_[index] = {number, position};
}

// Each loop loads what the next one needs for its addresses.
void MotionBlocks::prefetch_rows(std::span<const ObjectIndex> indexes) const {
  for (const ObjectIndex index : indexes) {
    if (index < locations_.size()) __builtin_prefetch(&locations_[index]);
  }
  for (const ObjectIndex index : indexes) {
    if (const BlockNumber number = find_block(index); number != no_block)
      __builtin_prefetch(&blocks_[number]);
  }
  for (const ObjectIndex index : indexes) {
    const BlockNumber number = find_block(index);
    if (number == no_block) continue;
    const Columns columns = blocks_[number].get_columns();
    const std::uint32_t position = locations_[index].position;
    __builtin_prefetch(columns.members + position);
    __builtin_prefetch(columns.motions + position);
    __builtin_prefetch(columns.headings + position);
  }
}

void MotionBlocks::write_back(ObjectIndex index, Object& object) const {
  const auto [number, position] = locations_[index];
  copy_motion(blocks_[number], blocks_[number].get_columns(), position, object);
}

void MotionBlocks::release_member(ObjectIndex index, Object& object) {
  const auto [number, position] = std::exchange(locations_[index], {});
  const Columns columns = blocks_[number].get_columns();
  copy_motion(blocks_[number], columns, position, object);
  columns.members[position].index = absent_object_index;
  unpin_block(number);
}

void MotionBlocks::write_back_all(std::span<Object> objects) const {
  const auto get_later_block = [&](std::size_t number) -> const MotionBlock& {
    return blocks_[std::min(number, blocks_.size() - 1)];
  };
  for (std::size_t number = 0; number < blocks_.size(); ++number) {
    prefetch_range(get_members(get_later_block(number + 2)));
    prefetch_range(blocks_[number].bytes);
    for (const MotionBlock::Member& member : get_members(get_later_block(number + 1))) {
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
