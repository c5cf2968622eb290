#include "gateway/mirror/mirrored_world.h"

namespace nimbara::gateway {
namespace {

bool has_same_details(const proto::ObjectData& left, const proto::ObjectData& right) {
  return left.public_state() == right.public_state() &&
         std::ranges::equal(left.links(), right.links());
}

std::uint64_t get_action_sequence(const Object& object) {
  return object.data->input().last_action_sequence();
}

bool has_same_row_fields(const Object& left, const Object& right) {
  return left.tick == right.tick && left.pose.position == right.pose.position &&
         left.pose.heading == right.pose.heading &&
         left.last_move_sequence == right.last_move_sequence &&
         get_action_sequence(left) == get_action_sequence(right);
}

// Returns the bits of `counter` that a row can't change.
constexpr std::uint32_t get_high_bits(std::uint64_t counter) { return counter >> 32U; }

}  // namespace

bool MirroredWorld::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  update_slot_ = Slot{update.batch().slot()};
  return mirror_.apply_update(feed, update);
}

void MirroredWorld::begin_round() {
  ++round_number_;
  std::vector<ObjectIndex> indexes = std::exchange(unassigned_indexes_, {});
  std::erase_if(indexes, [&](ObjectIndex index) {
    return !std::exchange(objects_[index].is_unassigned, false) || !check_location(index);
  });
  for (const auto& [index, location] : blocks_.assign_elements()) {
    const Object& object = get_store().get_elements()[index];
    objects_[index] = {location.block, object.tick, get_high_bits(object.last_move_sequence),
                       static_cast<std::uint8_t>(location.element)};
    indexes.push_back(index);
  }
  for (const ObjectIndex index : indexes) store_details(index);
  groups_.rebuild_groups();
  mark_groups_across_blocks(indexes);
  doors_.refresh_coupled_doors(get_store());
}

// Two passes, because the second one's addresses depend on the first one's loads.
[[gnu::always_inline]] inline void MirroredWorld::prefetch_objects(
    std::span<const ObjectIndex> indexes) const {
  for (const ObjectIndex index : indexes) __builtin_prefetch(&objects_[index], 1);
  for (const ObjectIndex index : indexes) {
    __builtin_prefetch(objects_[index].block, 1);
  }
}

void MirroredWorld::handle_movement(std::span<const ObjectIndex> indexes) {
  prefetch_objects(indexes);
  for (const ObjectIndex index : indexes) record_step(index);
}

void MirroredWorld::handle_upsert(ObjectIndex index, const Object* before) {
  if (index >= objects_.size()) {
    objects_.resize(index + 1);
    holder_revisions_.resize(index + 1);
  }
  const Object& object = get_store().get_elements()[index];
  const bool has_new_details = before == nullptr || !has_same_details(*before->data, *object.data);
  if (TrackedObject& tracked = objects_[index]; tracked.block != nullptr) {
    const bool needs_record =
        before == nullptr || before->data->kind() != object.data->kind() ||
        get_high_bits(get_action_sequence(*before) ^ get_action_sequence(object)) != 0;
    if (needs_record || has_new_details || !has_same_row_fields(*before, object)) {
      record_change(object, tracked);
      tracked.block->needs_details |= ElementMask{has_new_details} << tracked.element;
      tracked.block->needs_record |= ElementMask{needs_record} << tracked.element;
    }
  }
  mark_unassigned(index);
  if (has_new_details) groups_.invalidate_object(index);
  doors_.update_object(object);
  holder_revisions_[index] = ++last_holder_revision_;
  mark_holder_changed(object.holder);
  if (before != nullptr) mark_holder_changed(before->holder);
}

void MirroredWorld::handle_removal(ObjectIndex index) {
  mark_holder_changed(get_store().get_elements()[index].holder);
  doors_.remove_object(get_store().get_elements()[index]);
  groups_.invalidate_object(index);
  if (objects_[index].block != nullptr) blocks_.remove_object(get_location(index));
  objects_[index] = {};
}

[[gnu::always_inline]] inline void MirroredWorld::record_step(ObjectIndex index) {
  TrackedObject& tracked = objects_[index];
  if (tracked.block == nullptr) return;
  const Object& object = get_store().get_elements()[index];
  ObjectBlock& block = *tracked.block;
  record_change(object, tracked);
  if (update_slot_ > block.step_slot) {
    block.step_slot = update_slot_;
    block.stepped = 0;
  }
  if (update_slot_ == block.step_slot) block.stepped |= to_mask(tracked.element);
  if (!block.bounds.contains(floor_to_view_units(object.pose.position))) mark_unassigned(index);
}

// An upsert may have the tick of the stored state, when it overrides a row of its update. If that
// tick was sent, the clients' states differ from the block's, so their next update is a record.
[[gnu::always_inline]] inline void MirroredWorld::record_change(const Object& object,
                                                                TrackedObject& tracked) {
  ObjectBlock& block = *tracked.block;
  const std::uint64_t tick_difference = to_number(object.tick) ^ to_number(tracked.tick);
  const std::uint32_t move_sequence_high_bits = get_high_bits(object.last_move_sequence);
  block.changed |= ElementMask{tick_difference != 0} << tracked.element;
  if ((block.changed & to_mask(tracked.element)) == 0 || get_high_bits(tick_difference) != 0 ||
      move_sequence_high_bits != tracked.move_sequence_high_bits) [[unlikely]] {
    block.needs_record |= to_mask(tracked.element);
  }
  tracked.tick = object.tick;
  tracked.move_sequence_high_bits = move_sequence_high_bits;
  blocks_.mark_modified(block);
}

void MirroredWorld::mark_unassigned(ObjectIndex index) {
  if (!std::exchange(objects_[index].is_unassigned, true)) unassigned_indexes_.push_back(index);
}

// The changes of this round stay in the masks of the source block; a view carries them over.
bool MirroredWorld::check_location(ObjectIndex index) {
  const Object& object = get_store().get_elements()[index];
  const BlockLocation source = get_location(index);
  if (!object.has_pose || object.layers == 0) {
    if (source.block != nullptr) blocks_.remove_object(source);
    objects_[index] = {};
    return false;
  }
  if (source.block != nullptr && source.block->cell == get_home_cell(object) &&
      source.block->bounds.contains(floor_to_view_units(object.pose.position))) {
    return true;
  }
  blocks_.move_object(index, source);
  return false;
}

void MirroredWorld::store_details(ObjectIndex index) {
  const Object& object = get_store().get_elements()[index];
  const auto [block, element] = get_location(index);
  block->action_sequences[element] = get_action_sequence(object);
  block->coupled &= ~to_mask(element);
  block->coupled |= ElementMask{!object.data->links().empty()} << element;
  block->coupled_across_blocks &= block->coupled;
}

void MirroredWorld::mark_groups_across_blocks(std::span<const ObjectIndex> indexes) {
  HashSet<GroupTable::GroupNumber> visited_numbers;
  for (const ObjectIndex index : indexes) {
    const GroupTable::GroupNumber number = groups_.find_group_number(index);
    if (number == GroupTable::no_group || !visited_numbers.insert(number).second) continue;
    const std::vector<ObjectIndex>& members = groups_.get_group(number).indexes;
    const bool is_across_blocks = std::ranges::any_of(members, [&](ObjectIndex member) {
      return objects_[member].block != objects_[index].block;
    });
    for (const ObjectIndex member : members) {
      const auto [block, element] = get_location(member);
      if (block == nullptr) continue;
      block->coupled_across_blocks &= ~to_mask(element);
      block->coupled_across_blocks |= ElementMask{is_across_blocks} << element & block->coupled;
    }
  }
}

void MirroredWorld::mark_holder_changed(ObjectId holder) {
  if (const Object* object = get_store().find(holder)) {
    holder_revisions_[get_store().get_index(*object)] = ++last_holder_revision_;
  }
}

}  // namespace nimbara::gateway
