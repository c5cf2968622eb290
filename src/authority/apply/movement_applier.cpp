#include "authority/apply/movement_applier.h"

#include "authority/editor/fencing.h"
#include "core/check.h"
#include "core/prefetch.h"
#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

using Columns = MotionBlock::Columns;
using Member = MotionBlock::Member;

constexpr std::int64_t cell_width = std::int64_t{1} << fine_cell_shift;
constexpr std::uint16_t max_safe_step_count = INT16_MAX;  // Deadlines are compared modulo 65,536.

// Returns how many of `step_count` steps keep a coordinate in its cell.
std::uint16_t limit_to_cell(std::uint16_t step_count, std::int32_t position,
                            std::int64_t velocity) {
  const std::int64_t offset = position & (cell_width - 1);
  if (static_cast<std::uint64_t>(offset + velocity * step_count) < cell_width) return step_count;
  return static_cast<std::uint16_t>(velocity > 0 ? (cell_width - 1 - offset) / velocity
                                                 : offset / -velocity);
}

// The row's member is in its cell.
void set_deadline(std::uint32_t row, const Columns& columns, MotionBlock& block) {
  const auto [x, y] = columns.motions[columns.positions[row]];
  std::uint16_t step_count = max_safe_step_count;
  for (const AxisMotion& axis : {x, y})
    step_count = limit_to_cell(step_count, axis.get_position(block.step_count), axis.velocity);
  columns.deadlines[row] = static_cast<std::uint16_t>(block.step_count + step_count);
  block.safe_step_count = std::min(block.safe_step_count, step_count);
}

bool has_left_cell(const MotionBlock::HorizontalMotion& motion, std::uint32_t step_count,
                   const Cell& cell) {
  return motion.x.get_position(step_count) >> fine_cell_shift != cell.x ||
         motion.y.get_position(step_count) >> fine_cell_shift != cell.y;
}

// Returns whether so many rows change that it is cheaper to visit all in every step.
bool is_steering(const SliceList::Slice& slice) {
  return slice.get_columns().size() >= slice.keys.size();
}

// Starts loading the two columns that are in row order.
[[gnu::always_inline]] inline void prefetch_row_order(const MotionBlock& block) {
  const Columns columns = block.get_columns();
  prefetch_range(std::span(columns.positions, block.row_count));
  prefetch_range(std::span(columns.deadlines, block.row_count));
}

struct RowPrefetcher {
  [[gnu::always_inline]] void add_velocity(std::uint32_t row, Vector3 /*change*/) const {
    __builtin_prefetch(columns.motions + columns.positions[row], 1);
  }
  [[gnu::always_inline]] void set_heading(std::uint32_t row, std::uint16_t /*heading*/) const {
    __builtin_prefetch(columns.headings + columns.positions[row], 1);
  }
  void add_move_sequence(std::uint32_t /*row*/, std::uint64_t /*increase*/) const {}
  void set_posture(std::uint32_t /*row*/, const Posture& /*posture*/) const {}

  Columns columns;
};

template <typename ElementEditor>
struct BlockUpdater {
  void add_velocity(std::uint32_t row, Vector3 change) const {
    const std::uint32_t position = columns.positions[row];
    if (change.z != 0) columns.members[position].z.add_velocity(change.z, step_count);
    columns.motions[position].x.add_velocity(change.x, step_count);
    columns.motions[position].y.add_velocity(change.y, step_count);
    if (has_deadlines) set_deadline(row, columns, block);
  }
  void set_heading(std::uint32_t row, std::uint16_t heading) const {
    columns.headings[columns.positions[row]] = heading;
  }
  void add_move_sequence(std::uint32_t row, std::uint64_t increase) const {
    edit_element(columns.members[columns.positions[row]].index).last_move_sequence += increase;
  }
  void set_posture(std::uint32_t row, const Posture& posture) const {
    edit_element(columns.members[columns.positions[row]].index).posture = posture;
  }

  MotionBlock& block;
  ElementEditor edit_element;
  Columns columns = block.get_columns();
  std::uint32_t step_count = block.step_count;
  bool has_deadlines = block.has_deadlines;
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
    if (blocks_.has_block(number)) __builtin_prefetch(&blocks_.get_block(number), 1);
  }
  for (const Slice& slice : slices_) {
    const BlockNumber number = slice.membership.block_number;
    if (!blocks_.has_block(number)) continue;
    const MotionBlock& block = blocks_.get_block(number);
    if (block.may_have_other_layers) {
      prefetch_range(block.bytes);
    } else if (slice.has_edits() ||
               (block.has_deadlines && (!slice.body.empty() || block.safe_step_count == 0))) {
      prefetch_row_order(block);
    }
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
  const MotionBlock& block = blocks_.get_block(number);
  std::string_view body = slice.body;
  NIMBARA_CHECK(edits_.take_edits(block.row_count, body) &&
                    edits_.get_row_count(block.row_count) == slice.keys.size(),
                "the {} rows of block {} are not those of its slice's base", block.row_count,
                number);
  const Columns columns = block.get_columns();
  for (const std::uint32_t row : edits_.leaving_rows) {
    const ObjectIndex index = columns.members[columns.positions[row]].index;
    if (index != absent_object_index) store_.edit_element(index);
  }
  blocks_.edit_block(number, edits_);
}

void MovementApplier::collect_vacant_rows(const Slice& slice, const MotionBlock& block) {
  const std::size_t member_count = block.reference_count - 1;
  if (member_count + edits_.entering_rows.size() == block.row_count) {
    for (const std::uint32_t row : edits_.entering_rows) vacant_rows_.push_back({&slice, row});
    return;
  }
  const Columns columns = block.get_columns();
  for (std::uint32_t row = 0; row < block.row_count; ++row) {
    if (columns.members[columns.positions[row]].index == absent_object_index)
      vacant_rows_.push_back({&slice, row});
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
    MotionBlock& block = blocks_.get_block(slice->membership.block_number);
    if (block.has_deadlines) set_deadline(row, block.get_columns(), block);
  }
  for (const BlockNumber number : std::exchange(pinned_numbers_, {})) blocks_.unpin_block(number);

  std::vector<const Slice*> changed_slices;  // With deadlines.
  std::vector<const Slice*> visited_slices;  // Without.
  for (const Slice& slice : slices_) {
    if (slice.keys.empty()) continue;
    MotionBlock& block = blocks_.get_block(slice.membership.block_number);
    NIMBARA_CHECK(block.reference_count == slice.keys.size(), "a block has {} members for {} keys",
                  block.reference_count, slice.keys.size());
    result.state_change_count += slice.keys.size();
    block.tick = tick_;
    if (is_steering(slice) || block.may_have_other_layers) block.has_deadlines = false;
    if (!block.has_deadlines) {
      visited_slices.push_back(&slice);
    } else if (!slice.get_columns().empty()) {
      visit_columns(slice.get_columns(), slice.keys.size(), RowPrefetcher{block.get_columns()});
      changed_slices.push_back(&slice);
    } else {
      ++block.step_count;
      collect_due_rows(slice, block);
    }
  }
  for (const Slice* slice : changed_slices) {
    MotionBlock& block = blocks_.get_block(slice->membership.block_number);
    step_block(*slice, block);
    collect_due_rows(*slice, block);
  }
  prefetch_players(visited_slices, result);
  for (std::size_t position = 0; position < visited_slices.size(); ++position) {
    const Slice& upcoming = *visited_slices[std::min(position + 3, visited_slices.size() - 1)];
    const Columns columns = blocks_.get_block(upcoming.membership.block_number).get_columns();
    prefetch_range(std::span(columns.positions, upcoming.keys.size()));
    prefetch_range(std::span(columns.headings, columns.capacity));
    prefetch_range(std::span(columns.motions, columns.capacity));
    const Slice& slice = *visited_slices[position];
    MotionBlock& block = blocks_.get_block(slice.membership.block_number);
    step_block(slice, block);
    visit_rows(slice, block, result);
  }
  check_due_rows();
  finish_changes(editor, result);
}

// A step changes their move sequences, and ApplyResult::steps has those and their keys.
void MovementApplier::prefetch_players(std::span<const Slice* const> slices,
                                       ApplyResult& result) const {
  std::size_t step_count = 0;
  for (const Slice* slice : slices) {
    const MotionBlock& block = blocks_.get_block(slice->membership.block_number);
    if (!block.may_have_other_layers) continue;
    prefetch_range(slice->keys);
    const Columns columns = block.get_columns();
    for (const std::uint32_t position : std::span(columns.positions, block.row_count)) {
      const Member& member = columns.members[position];
      if (member.layers == proto::LAYER_FINE) continue;
      const Object& object = store_.get_stale_element(member.index);
      __builtin_prefetch(&object.posture);
      __builtin_prefetch(&object.last_move_sequence, 1);
      ++step_count;
    }
  }
  result.steps.reserve(step_count);
}

void MovementApplier::step_block(const Slice& slice, MotionBlock& block) {
  const auto edit_element = [this](ObjectIndex index) -> Object& {
    return store_.edit_stale_element(index);
  };
  visit_columns(slice.get_columns(), slice.keys.size(),
                BlockUpdater<decltype(edit_element)>{block, edit_element});
  ++block.step_count;
}

void MovementApplier::collect_due_rows(const Slice& slice, MotionBlock& block) {
  if (block.safe_step_count > 0) {
    --block.safe_step_count;
    return;
  }
  const Columns columns = block.get_columns();
  const auto step_count = static_cast<std::uint16_t>(block.step_count);
  std::uint16_t safe_step_count = max_safe_step_count;
  for (std::uint32_t row = 0; row < block.row_count; ++row) {
    const auto remaining_count = static_cast<std::uint16_t>(columns.deadlines[row] - step_count);
    safe_step_count = std::min(safe_step_count, remaining_count);
    if (remaining_count <= max_safe_step_count) [[likely]]
      continue;
    const std::uint32_t position = columns.positions[row];
    __builtin_prefetch(columns.motions + position);
    __builtin_prefetch(columns.members + position, 1);
    __builtin_prefetch(columns.headings + position);
    due_rows_.push_back({&slice, row});
  }
  block.safe_step_count = safe_step_count;
}

void MovementApplier::check_due_rows() {
  for (const auto& [slice, row] : due_rows_) {
    MotionBlock& block = blocks_.get_block(slice->membership.block_number);
    const Columns columns = block.get_columns();
    const std::uint32_t position = columns.positions[row];
    if (has_left_cell(columns.motions[position], block.step_count, slice->cell)) {
      departures_.push_back({columns.members[position].index, slice->cell});
    } else {
      set_deadline(row, columns, block);
    }
  }
}

void MovementApplier::visit_rows(const Slice& slice, MotionBlock& block, ApplyResult& result) {
  const Columns columns = block.get_columns();
  const std::uint32_t step_count = block.step_count;
  const bool checks_layers = std::exchange(block.may_have_other_layers, false);
  const bool sets_deadlines = !checks_layers && !is_steering(slice);
  block.has_deadlines = sets_deadlines;
  block.safe_step_count = max_safe_step_count;
  const Cell cell = slice.cell;
  for (std::uint32_t row = 0, row_count = block.row_count; row < row_count; ++row) {
    const std::uint32_t position = columns.positions[row];
    const Member& member = columns.members[position];
    if (has_left_cell(columns.motions[position], step_count, cell)) [[unlikely]] {
      departures_.push_back({member.index, cell});
    } else if (sets_deadlines) {
      set_deadline(row, columns, block);
    } else if (checks_layers && member.layers != proto::LAYER_FINE) {
      block.may_have_other_layers = true;
      const auto [x, y] = columns.motions[position];
      const Object& object = store_.get_stale_element(member.index);
      const PoseRow pose{slice.keys[row].id,
                         {x.get_position(step_count), y.get_position(step_count),
                          member.z.get_position(step_count)},
                         {x.velocity, y.velocity, member.z.velocity},
                         columns.headings[position],
                         object.last_move_sequence,
                         object.posture};
      result.steps.push_back({pose, slice.keys[row].epoch, cell, member.layers});
    }
  }
}

void MovementApplier::finish_changes(const StoreEditor& editor, ApplyResult& result) {
  std::vector<ObjectIndex> departed_indexes(departures_.size());
  std::ranges::transform(departures_, departed_indexes.begin(), &Departure::index);
  store_.prefetch_elements(departed_indexes);
  HashSet<ObjectId> touched_ids;
  for (const TouchedObject& touched : editor.get_touched_objects()) {
    const BlockNumber number = blocks_.find_block(store_.indexes_.find(touched.id));
    if (number != MotionBlocks::no_block && blocks_.get_block(number).batch_number == batch_number_)
      touched_ids.insert(touched.id);
  }
  result.state_change_count -= touched_ids.size();
  if (!touched_ids.empty()) {
    std::erase_if(result.steps,
                  [&](const auto& step) { return touched_ids.contains(step.row.id); });
  }
  result.changes.reserve(result.changes.size() + departures_.size());
  for (const auto& [index, cell] : departures_) {
    const Object& object = store_.edit_element(index);
    if (touched_ids.contains(object.id)) continue;
    result.changes.push_back(
        {object.id, Placement{object.layers, cell}, /*is_movement_only=*/true});
  }
}

}  // namespace nimbara
