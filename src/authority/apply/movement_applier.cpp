#include "authority/apply/movement_applier.h"

#include "authority/editor/fencing.h"
#include "core/check.h"
#include "core/prefetch.h"
#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

using Member = MotionBlock::Member;

constexpr std::int64_t cell_width = std::int64_t{1} << fine_cell_shift;
constexpr std::uint32_t safe_step_limit = 256;

// Returns how many of `step_count` steps keep a coordinate in its cell.
std::uint32_t limit_to_cell(std::uint32_t step_count, std::int32_t position,
                            std::int64_t velocity) {
  const std::int64_t offset = position & (cell_width - 1);
  if (static_cast<std::uint64_t>(offset + velocity * step_count) < cell_width) return step_count;
  return static_cast<std::uint32_t>(velocity > 0 ? (cell_width - 1 - offset) / velocity
                                                 : offset / -velocity);
}

void limit_safe_steps(std::uint32_t row, MotionBlock& block) {
  for (const AxisMotion& axis : {block.motions[row].x, block.motions[row].y}) {
    block.safe_step_count =
        limit_to_cell(block.safe_step_count, axis.get_position(block.step_count), axis.velocity);
  }
}

// Returns whether so many rows change that it is cheaper to visit all in every step.
bool is_steering(const SliceList::Slice& slice) {
  return slice.get_columns().size() >= slice.keys.size();
}

// A step changes their move sequences, and the feed and the trails then read the whole objects.
void prefetch_notable_members(std::span<const MotionBlock* const> blocks,
                              const ObjectStore& store) {
  for (const MotionBlock* block : blocks) prefetch_range(block->members);
  std::vector<ObjectIndex> indexes;
  for (const MotionBlock* block : blocks) {
    for (const Member& member : block->members) {
      if (member.has_other_layers) indexes.push_back(member.index);
    }
  }
  store.prefetch_elements(indexes);
}

template <typename ElementEditor>
struct BlockUpdater {
  void add_velocity(std::uint32_t row, Vector3 change) const {
    if (change.z != 0) block.members[row].z.add_velocity(change.z, step_count);
    block.motions[row].x.add_velocity(change.x, step_count);
    block.motions[row].y.add_velocity(change.y, step_count);
    if (has_safe_steps) limit_safe_steps(row, block);
  }
  void set_heading(std::uint32_t row, std::uint16_t heading) const {
    block.headings[row] = heading;
  }
  void add_move_sequence(std::uint32_t row, std::uint64_t increase) const {
    edit_element(block.members[row].index).last_move_sequence += increase;
  }
  void set_posture(std::uint32_t row, const Posture& posture) const {
    edit_element(block.members[row].index).posture = posture;
  }

  MotionBlock& block;
  ElementEditor edit_element;
  std::uint32_t step_count = block.step_count;
  bool has_safe_steps = block.safe_step_count > 0;
};

}  // namespace

MovementApplier::MovementApplier(ObjectStore& store, const Writer& writer, Tick tick,
                                 SliceList& slices)
    : store_(store),
      blocks_(store.blocks_),
      writer_(writer),
      tick_(tick),
      batch_number_(blocks_.take_batch_number()),
      slices_(slices.get_slices()) {}

MovementApplier::~MovementApplier() {
  for (const BlockNumber number : pinned_numbers_) blocks_.unpin_block(number);
}

// The loads of the first two loops are independent, so their cache misses overlap.
void MovementApplier::check_rows() {
  for (const Slice& slice : slices_) {
    const BlockNumber number = slice.membership.block_number;
    if (!blocks_.has_block(number)) continue;
    __builtin_prefetch(&blocks_.get_block(number));
    if (!slice.body.empty()) __builtin_prefetch(&blocks_.get_block(number).members);
  }
  for (const Slice& slice : slices_) {
    const BlockNumber number = slice.membership.block_number;
    if (!slice.has_edits() || !blocks_.has_block(number)) continue;
    const MotionBlock& block = blocks_.get_block(number);
    prefetch_range(block.motions);
    prefetch_range(block.headings);
    prefetch_range(block.members);
  }
  for (Slice& slice : slices_) prepare_block(slice);
  check_vacant_rows();
}

void MovementApplier::prepare_block(Slice& slice) {
  Membership& membership = slice.membership;
  if (slice.keys.empty()) {
    membership = {};
    return;
  }
  BlockNumber& number = membership.block_number;
  membership.is_continued = membership.version != 0 && blocks_.has_block(number) &&
                            blocks_.get_block(number).version == membership.version &&
                            blocks_.get_block(number).tick < tick_;
  if (!membership.is_continued) number = blocks_.add_block(slice.keys.size());
  MotionBlock& block = blocks_.get_block(number);
  block.batch_number = batch_number_;
  if (slice.has_edits() || block.reference_count < slice.keys.size()) {
    blocks_.pin_block(number);
    pinned_numbers_.push_back(number);
    edits_.clear_edits();
    if (membership.is_continued && slice.has_edits()) edit_block(slice);
    collect_vacant_rows(slice, block);
  }
  membership.version = block.version;
}

void MovementApplier::edit_block(const Slice& slice) {
  const BlockNumber number = slice.membership.block_number;
  const std::vector<Member>& members = blocks_.get_block(number).members;
  std::string_view body = slice.body;
  NIMBARA_CHECK(edits_.take_edits(members.size(), body) &&
                    edits_.get_row_count(members.size()) == slice.keys.size(),
                "the {} rows of block {} are not those of its slice's base", members.size(),
                number);
  for (const std::uint32_t row : edits_.leaving_rows) {
    if (members[row].index != absent_object_index) store_.edit_element(members[row].index);
  }
  blocks_.edit_block(number, edits_);
}

void MovementApplier::collect_vacant_rows(const Slice& slice, const MotionBlock& block) {
  const std::size_t member_count = block.reference_count - 1;
  if (member_count + edits_.entering_rows.size() == block.members.size()) {
    for (const std::uint32_t row : edits_.entering_rows) vacant_rows_.push_back({&slice, row});
    return;
  }
  for (std::uint32_t row = 0; row < block.members.size(); ++row) {
    if (block.members[row].index == absent_object_index) vacant_rows_.push_back({&slice, row});
  }
}

void MovementApplier::check_vacant_rows() {
  std::vector<ObjectId> ids;
  ids.reserve(vacant_rows_.size());
  for (const VacantRow& vacant : vacant_rows_) ids.push_back(vacant.slice->keys[vacant.row].id);
  for (std::size_t position = 0; const ObjectIndex index : store_.prefetch_objects(ids))
    vacant_rows_[position++].index = index;
  HashSet<ObjectIndex> checked_indexes;
  checked_indexes.reserve(vacant_rows_.size());
  const bool trusts_continued_keys = is_bug_planted("continued_slice_skips_epochs");
  for (const auto& [slice, row, index] : vacant_rows_) {
    const RowKey& key = slice->keys[row];
    if (index == absent_object_index) throw_absent_object(key.id);
    const BlockNumber other_number = blocks_.find_block(index);
    const Object& object = store_.get_element(index);
    const bool is_trusted = trusts_continued_keys && slice->membership.is_continued;
    check_write(object, is_trusted ? object.epoch : key.epoch, writer_, tick_);
    if (!checked_indexes.insert(index).second ||
        (other_number != MotionBlocks::no_block &&
         blocks_.get_block(other_number).batch_number == batch_number_)) {
      throw_rejection(proto::VERDICT_STALE_TICK, "object {} has two rows at tick {}",
                      to_number(object.id), to_number(tick_));
    }
    if (!object.has_pose || get_cell(object.pose, fine_cell_shift) != slice->cell) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is not in cell ({}, {})",
                      to_number(object.id), slice->cell.x, slice->cell.y);
    }
  }
}

void MovementApplier::move_objects(const StoreEditor& editor, ApplyResult& result) {
  store_.has_outdated_objects_ = true;
  for (const auto& [slice, row, index] : vacant_rows_) {
    blocks_.add_member(slice->membership.block_number, row, index, store_.edit_element(index));
    limit_safe_steps(row, blocks_.get_block(slice->membership.block_number));
  }
  for (const BlockNumber number : std::exchange(pinned_numbers_, {})) blocks_.unpin_block(number);

  std::vector<const Slice*> visited_slices;
  std::vector<const MotionBlock*> player_blocks;
  for (const Slice& slice : slices_) {
    if (slice.keys.empty()) continue;
    MotionBlock& block = blocks_.get_block(slice.membership.block_number);
    NIMBARA_CHECK(block.reference_count == slice.keys.size(), "a block has {} members for {} keys",
                  block.reference_count, slice.keys.size());
    if (is_steering(slice) || block.may_have_other_layers) block.safe_step_count = 0;
    block.safe_step_count > 0 ? step_block(slice) : visited_slices.push_back(&slice);
    if (block.may_have_other_layers) player_blocks.push_back(&block);
    result.state_change_count += slice.keys.size();
  }
  prefetch_notable_members(player_blocks, store_);
  for (std::size_t position = 0; position < visited_slices.size(); ++position) {
    const Slice& upcoming = *visited_slices[std::min(position + 3, visited_slices.size() - 1)];
    const MotionBlock& block = blocks_.get_block(upcoming.membership.block_number);
    prefetch_range(block.motions);
    if (is_steering(upcoming)) prefetch_range(block.headings);
    step_block(*visited_slices[position]);
  }
  finish_notable_rows(editor, result);
}

void MovementApplier::step_block(const Slice& slice) {
  MotionBlock& block = blocks_.get_block(slice.membership.block_number);
  const auto edit_element = [this](ObjectIndex index) -> Object& {
    return store_.edit_stale_element(index);
  };
  visit_columns(slice.get_columns(), slice.keys.size(),
                BlockUpdater<decltype(edit_element)>{block, edit_element});
  ++block.step_count;
  block.tick = tick_;
  if (block.safe_step_count > 0) {
    --block.safe_step_count;
  } else {
    collect_notable_rows(slice.cell, is_steering(slice) ? 0 : safe_step_limit, block);
  }
}

void MovementApplier::collect_notable_rows(Cell cell, std::uint32_t max_safe_step_count,
                                           MotionBlock& block) {
  block.safe_step_count = max_safe_step_count;
  const std::uint32_t step_count = block.step_count;
  const bool checks_layers = std::exchange(block.may_have_other_layers, false);
  const std::span<const MotionBlock::HorizontalMotion> motions = block.motions;
  for (std::uint32_t row = 0; row < motions.size(); ++row) {
    const bool has_left_cell =
        motions[row].x.get_position(step_count) >> fine_cell_shift != cell.x ||
        motions[row].y.get_position(step_count) >> fine_cell_shift != cell.y;
    if (has_left_cell || (checks_layers && block.members[row].has_other_layers)) [[unlikely]] {
      block.may_have_other_layers |= !has_left_cell;
      notable_rows_.push_back({block.members[row].index, cell, has_left_cell});
    } else if (max_safe_step_count > 0) {
      limit_safe_steps(row, block);
    }
  }
}

void MovementApplier::finish_notable_rows(const StoreEditor& editor, ApplyResult& result) {
  std::vector<ObjectIndex> departed_indexes;
  for (const NotableRow& row : notable_rows_) {
    if (row.has_left_cell) departed_indexes.push_back(row.index);
  }
  store_.prefetch_elements(departed_indexes);
  HashSet<ObjectId> touched_ids;
  for (const TouchedObject& touched : editor.get_touched_objects()) {
    const BlockNumber number = blocks_.find_block(store_.indexes_.find(touched.id));
    if (number != MotionBlocks::no_block && blocks_.get_block(number).batch_number == batch_number_)
      touched_ids.insert(touched.id);
  }
  result.state_change_count -= touched_ids.size();
  result.changes.reserve(result.changes.size() + notable_rows_.size());
  for (const NotableRow& row : notable_rows_) {
    // Blocks have none of the fields that this reads.
    const Object& object =
        row.has_left_cell ? store_.edit_element(row.index) : store_.objects_[row.index];
    if (touched_ids.contains(object.id)) continue;
    result.changes.push_back(
        {object.id, Placement{object.layers, row.cell}, /*is_movement_only=*/true});
  }
}

}  // namespace nimbara
