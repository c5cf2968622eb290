#include "authority/apply/movement_applier.h"

#include "authority/editor/fencing.h"

namespace nimbara {
namespace {

using Member = MotionBlock::Member;

constexpr auto no_block = MotionBlocks::no_block;
constexpr std::int64_t cell_width = std::int64_t{1} << fine_cell_shift;
constexpr std::uint32_t max_implied_step_count = 64;

// The hardware continues a longer range by itself.
[[gnu::always_inline]] inline void prefetch_range(std::span<const std::byte> bytes) {
  constexpr std::size_t max_byte_count = 2'048;
  for (std::size_t offset = 0; offset < std::min(bytes.size(), max_byte_count); offset += 64) {
    __builtin_prefetch(&bytes[offset]);
  }
}

// Returns how many of `step_count` steps keep a coordinate in its cell.
std::uint32_t limit_to_cell(std::uint32_t step_count, std::int32_t position,
                            std::int64_t velocity) {
  const std::int64_t offset = position & (cell_width - 1);
  if (static_cast<std::uint64_t>(offset + velocity * step_count) < cell_width) return step_count;
  return static_cast<std::uint32_t>(velocity > 0 ? (cell_width - 1 - offset) / velocity
                                                 : offset / -velocity);
}

}  // namespace

MovementApplier::MovementApplier(ObjectStore& store, const Writer& writer, Tick tick,
                                 const SliceList& slices)
    : store_(store),
      blocks_(store.blocks_),
      writer_(writer),
      tick_(tick),
      batch_number_(blocks_.take_batch_number()),
      slices_(slices.get_slices()) {
  decode_changes();
  find_likely_blocks();
  for (std::size_t index = 0; index < slices_.size(); ++index) {
    const Slice& slice = slices_[index];
    BlockNumber& number = block_numbers_[index];
    if (slice.row_count == 0) continue;
    if (!can_continue(number, slice) || !blocks_.get_block(number).is_intact ||
        blocks_.get_block(number).keys != slice.get_keys()) {
      number = rebuild_block(number, slice);
    }
    blocks_.get_block(number).batch_number = batch_number_;
  }
}

void MovementApplier::decode_changes() {
  std::size_t row_count = 0;
  for (const Slice& slice : slices_) row_count += slice.is_uniform ? 0 : slice.row_count;
  changes_.resize(row_count);
  std::span<RowChange> changes = changes_;
  for (const Slice& slice : slices_) {
    if (slice.is_uniform) continue;
    if (!decode_row_changes(slice.get_changes(), changes.first(slice.row_count))) {
      throw_rejection(proto::VERDICT_MALFORMED, "the slice of cell ({}, {}) is malformed",
                      slice.cell.x, slice.cell.y);
    }
    changes = changes.subspan(slice.row_count);
  }
}

// Each loop's loads are independent, so their cache misses overlap.
void MovementApplier::find_likely_blocks() {
  std::vector<std::uint32_t> values;
  values.reserve(slices_.size());
  for (const Slice& slice : slices_) {
    const ObjectId id = slice.row_count == 0 ? ObjectId{} : decode_first_id(slice.rows);
    values.push_back(store_.indexes_.locate_entry(id));
  }
  for (std::uint32_t& value : values) value = store_.indexes_.read_entry(value);
  for (std::uint32_t& value : values) value = blocks_.find_block(value);
  block_numbers_ = std::move(values);
  for (const BlockNumber number : block_numbers_) {
    if (number == no_block) continue;
    const MotionBlock& block = blocks_.get_block(number);
    __builtin_prefetch(&block);
    prefetch_range(std::as_bytes(std::span(block.keys)));
  }
}

MovementApplier::BlockNumber MovementApplier::find_block(ObjectId id) const {
  return blocks_.find_block(store_.indexes_.find(id));
}

// Returns whether a row of `slice` is valid if the block has a member with its id and epoch.
bool MovementApplier::can_continue(BlockNumber number, const Slice& slice) const {
  if (number == no_block) return false;
  const MotionBlock& block = blocks_.get_block(number);
  return block.member_count > 0 && block.cell == slice.cell && block.session == writer_.session &&
         block.partition == writer_.partition && block.tick < tick_ &&
         block.batch_number != batch_number_;
}

// Returns a block with exactly the slice's objects. It reuses one that has many of them.
MovementApplier::BlockNumber MovementApplier::rebuild_block(BlockNumber number,
                                                            const Slice& slice) {
  decode_row_keys(slice.rows, keys_);
  if (!can_continue(number, slice) || blocks_.get_block(number).member_count < keys_.size() / 2) {
    number = find_block(keys_[keys_.size() / 2].id);
  }
  MotionBlock block{.cell = slice.cell,
                    .session = writer_.session,
                    .partition = writer_.partition,
                    .member_count = slice.row_count,
                    .keys = std::string(slice.get_keys()),
                    .members = std::vector<Member>(slice.row_count)};
  const bool has_old_block = can_continue(number, slice);
  if (has_old_block) keep_members(blocks_.get_block(number), block);
  for (std::size_t row = 0; row < keys_.size(); ++row) {
    Member& member = block.members[row];
    if (member.has_stepped) continue;
    member.index = store_.indexes_.find(keys_[row].id);
    store_.prefetch_object(member.index);
  }
  for (std::size_t row = 0; row < keys_.size(); ++row) {
    if (!block.members[row].has_stepped) admit_member(keys_[row], block, block.members[row]);
  }
  const bool is_replacement = has_old_block && blocks_.get_block(number).member_count > 0;
  return blocks_.put_block(is_replacement ? number : no_block, std::move(block));
}

// Copies the members that have a key in keys_, and releases the others.
void MovementApplier::keep_members(const MotionBlock& old_block, MotionBlock& block) {
  prefetch_range(std::as_bytes(std::span(old_block.members)));
  decode_row_keys(old_block.keys, old_keys_);
  block.implied_step_count = old_block.implied_step_count;
  block.tick = old_block.tick;
  dropped_indexes_.clear();
  std::size_t row = 0;
  for (std::size_t old_row = 0; old_row < old_keys_.size(); ++old_row) {
    const Member& member = old_block.members[old_row];
    if (member.index == absent_object_index) continue;
    while (row < keys_.size() && keys_[row].id < old_keys_[old_row].id) ++row;
    if (row < keys_.size() && keys_[row] == old_keys_[old_row] && member.has_stepped) {
      block.members[row++] = member;
    } else {
      dropped_indexes_.push_back(member.index);
    }
  }
  for (const ObjectIndex index : dropped_indexes_) store_.edit_element(index);
}

void MovementApplier::admit_member(const RowKey& key, const MotionBlock& block, Member& member) {
  if (member.index == absent_object_index) throw_absent_object(key.id);
  const BlockNumber previous_number = blocks_.find_block(member.index);
  const bool is_repeated = previous_number != no_block &&
                           blocks_.get_block(previous_number).batch_number == batch_number_;
  const Object& object = store_.edit_element(member.index);
  check_write(object, key.epoch, writer_, tick_);
  if (is_repeated) {
    throw_rejection(proto::VERDICT_STALE_TICK, "object {} has two rows at tick {}",
                    to_number(object.id), to_number(tick_));
  }
  if (!object.has_pose || get_cell(object.pose, fine_cell_shift) != block.cell) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is not in cell ({}, {})",
                    to_number(object.id), block.cell.x, block.cell.y);
  }
  const Pose& pose = object.pose;
  member.position = pose.position - get_displacement(pose.velocity, block.implied_step_count);
  member.velocity = pose.velocity;
  member.heading = pose.heading;
  member.has_other_layers = object.layers != proto::LAYER_FINE;
}

void MovementApplier::move_objects(const StoreEditor& editor, ApplyResult& result) {
  store_.has_outdated_objects_ = true;
  std::vector<std::size_t> explicit_indexes;
  for (std::size_t index = 0; index < slices_.size(); ++index) {
    if (block_numbers_[index] == no_block) continue;
    MotionBlock& block = blocks_.get_block(block_numbers_[index]);
    if (slices_[index].is_uniform && block.implied_step_count < block.max_implied_step_count) {
      ++block.implied_step_count;
    } else {
      explicit_indexes.push_back(index);
    }
    block.tick = tick_;
    block.is_intact = true;
    result.state_change_count += block.member_count;
  }
  std::span<const RowChange> changes = changes_;
  for (std::size_t position = 0; position < explicit_indexes.size(); ++position) {
    const std::size_t upcoming =
        explicit_indexes[std::min(position + 2, explicit_indexes.size() - 1)];
    prefetch_range(std::as_bytes(std::span(blocks_.get_block(block_numbers_[upcoming]).members)));
    const std::size_t index = explicit_indexes[position];
    const std::size_t change_count = slices_[index].is_uniform ? 0 : slices_[index].row_count;
    step_block(blocks_.get_block(block_numbers_[index]), changes.first(change_count));
    changes = changes.subspan(change_count);
  }
  finish_notable_rows(editor, result);
}

// `changes` is empty for a uniform step.
void MovementApplier::step_block(MotionBlock& block, std::span<const RowChange> changes) {
  static constexpr RowChange no_change;
  const Cell cell = block.cell;
  if (const std::uint32_t step_count = std::exchange(block.implied_step_count, 0)) {
    for (Member& member : block.members) {
      member.position = member.position + get_displacement(member.velocity, step_count);
    }
  }
  std::uint32_t safe_step_count = max_implied_step_count;
  for (std::size_t row = 0; Member & member : block.members) {
    const RowChange& change = changes.empty() ? no_change : changes[row++];
    const Vector3 velocity = member.velocity = member.velocity + change.velocity_change;
    const Vector3 position = member.position = member.position + velocity;
    member.heading = change.heading.value_or(member.heading);
    member.has_stepped = true;
    const bool has_left_cell = get_cell({cell.instance, position}, fine_cell_shift) != cell;
    if (has_left_cell || member.has_other_layers || change.move_sequence_increase != 0) {
      store_.prefetch_object(member.index);
      notable_rows_.push_back({member.index, cell, change.move_sequence_increase, has_left_cell});
      safe_step_count = 0;
    }
    safe_step_count = limit_to_cell(safe_step_count, position.x, velocity.x);
    safe_step_count = limit_to_cell(safe_step_count, position.y, velocity.y);
  }
  block.max_implied_step_count = safe_step_count;
}

void MovementApplier::finish_notable_rows(const StoreEditor& editor, ApplyResult& result) {
  HashSet<ObjectId> touched_ids;
  for (const StoreEditor::TouchedObject& touched : editor.get_touched_objects()) {
    const BlockNumber number = find_block(touched.id);
    if (number == no_block || blocks_.get_block(number).batch_number != batch_number_) continue;
    touched_ids.insert(touched.id);
  }
  result.state_change_count -= touched_ids.size();
  for (const NotableRow& row : notable_rows_) {
    // Blocks have none of the fields that this reads or changes.
    Object& object =
        row.has_left_cell ? store_.edit_element(row.index) : store_.objects_[row.index];
    object.last_move_sequence += row.move_sequence_increase;
    if ((row.has_left_cell || object.layers != proto::LAYER_FINE) &&
        !touched_ids.contains(object.id)) {
      result.changes.push_back(
          {object.id, Placement{object.layers, row.cell}, /*is_movement_only=*/true});
    }
  }
}

}  // namespace nimbara
