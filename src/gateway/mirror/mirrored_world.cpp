#include "gateway/mirror/mirrored_world.h"

namespace nimbara::gateway {
namespace {

constexpr std::uint32_t drift_period = row_coordinate_range / 2;

bool has_same_details(const proto::ObjectData& left, const proto::ObjectData& right) {
  return left.kind() == right.kind() && left.public_state() == right.public_state() &&
         left.input().last_action_sequence() == right.input().last_action_sequence() &&
         std::ranges::equal(left.links(), right.links());
}

std::uint32_t get_coordinate_change(float before, std::int32_t after) {
  return std::abs(after - static_cast<std::int32_t>(before));
}

}  // namespace

bool MirroredWorld::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  update_slot_ = Slot{update.batch().slot()};
  return mirror_.apply_update(feed, update);
}

void MirroredWorld::begin_round() {
  for (const ObjectIndex index : unassigned_indexes_) assign_location(index);
  unassigned_indexes_.clear();
  groups_.rebuild_groups();
  doors_.refresh_coupled_doors(get_store());
}

// Two passes, because the second one's addresses depend on the first one's loads.
[[gnu::always_inline]] inline void MirroredWorld::prefetch_objects(
    std::span<const ObjectIndex> indexes) const {
  for (const ObjectIndex index : indexes) __builtin_prefetch(&objects_[index], 1);
  for (const ObjectIndex index : indexes) {
    const TrackedObject& tracked = objects_[index];
    if (tracked.block == nullptr) continue;
    __builtin_prefetch(&tracked.block->changed, 1);
    __builtin_prefetch(&tracked.block->stepped, 1);
    __builtin_prefetch(&tracked.block->x[tracked.element], 1);
    __builtin_prefetch(&tracked.block->y[tracked.element], 1);
    __builtin_prefetch(&tracked.block->z[tracked.element], 1);
    __builtin_prefetch(&tracked.block->rows[tracked.element * row_byte_count], 1);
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
  const bool needs_record = before == nullptr || !has_same_details(*before->data, *object.data);
  if (objects_[index].block != nullptr) record_change(object, objects_[index], needs_record);
  unassigned_indexes_.push_back(index);
  if (needs_record) groups_.invalidate_object(index);
  doors_.update_object(object);
  holder_revisions_[index] = ++last_holder_revision_;
  mark_holder_changed(object.holder);
  if (before != nullptr) mark_holder_changed(before->holder);
}

void MirroredWorld::handle_removal(ObjectIndex index) {
  mark_holder_changed(get_store().get_elements()[index].holder);
  doors_.remove_object(get_store().get_elements()[index]);
  groups_.invalidate_object(index);
  if (objects_[index].block != nullptr) blocks_.vacate_element(get_location(index), {});
  objects_[index] = {};
}

[[gnu::always_inline]] inline void MirroredWorld::record_step(ObjectIndex index) {
  TrackedObject& tracked = objects_[index];
  if (tracked.block == nullptr) return;
  const Object& object = get_store().get_elements()[index];
  ObjectBlock& block = *tracked.block;
  record_change(object, tracked, /*needs_record=*/false);
  if (update_slot_ > block.step_slot) {
    block.step_slot = update_slot_;
    block.stepped = 0;
  }
  if (update_slot_ == block.step_slot) block.stepped |= to_mask(tracked.element);
  if (get_cell(object.pose, block.get_cell_shift()) != block.cell.cell) {
    unassigned_indexes_.push_back(index);
  }
}

// An upsert may have the tick of the stored state: it repeats it, or overrides a row of its update.
[[gnu::always_inline]] inline void MirroredWorld::record_change(const Object& object,
                                                                TrackedObject& tracked,
                                                                bool needs_record) {
  ObjectBlock& block = *tracked.block;
  const std::uint32_t element = tracked.element;
  const Vector3 position = to_view_units(object.pose.position);
  const auto counter_change = static_cast<std::uint32_t>(std::min(
      row_counter_range, std::max(to_number(object.tick) - to_number(tracked.tick),
                                  object.last_move_sequence - tracked.last_move_sequence)));
  tracked.drift +=
      std::max({get_coordinate_change(block.x[element], position.x),
                get_coordinate_change(block.y[element], position.y),
                counter_change * std::uint32_t{row_coordinate_range / row_counter_range}});
  const ElementMask wrapped = ElementMask{tracked.drift >= drift_period} << element;
  needs_record |=
      tracked.drift >= 2 * drift_period || get_coordinate_change(block.z[element], position.z) != 0;
  tracked.drift %= drift_period;
  block.needs_record |= (block.wrapped & wrapped) | ElementMask{needs_record} << element;
  block.wrapped |= wrapped;
  block.changed |= ElementMask{object.tick != tracked.tick} << element;
  store_state(object, tracked);
}

[[gnu::always_inline]] inline void MirroredWorld::store_state(const Object& object,
                                                              TrackedObject& tracked) {
  ObjectBlock& block = *tracked.block;
  const std::uint32_t element = tracked.element;
  const Vector3 position = to_view_units(object.pose.position);
  const ViewRow row(object.tick, object.last_move_sequence, position, object.pose.heading);
  tracked.tick = object.tick;
  tracked.last_move_sequence = object.last_move_sequence;
  block.x[element] = static_cast<float>(position.x);
  block.y[element] = static_cast<float>(position.y);
  block.z[element] = static_cast<float>(position.z);
  blocks_.mark_modified(block);
  row.write_bytes(&block.rows[element * row_byte_count]);
}

// The changes of this round stay in the masks of the source block; a view carries them over.
void MirroredWorld::assign_location(ObjectIndex index) {
  const Object& object = get_store().get_elements()[index];
  TrackedObject& tracked = objects_[index];
  const BlockLocation source = get_location(index);
  const bool is_visible = object.id != ObjectId{} && object.has_pose && object.layers != 0;
  const Topic cell = get_home_cell(object);
  if (!is_visible || source.block == nullptr || source.block->cell != cell) {
    const BlockLocation destination =
        is_visible ? blocks_.allocate_element(cell, index) : BlockLocation{};
    if (source.block != nullptr) blocks_.vacate_element(source, destination);
    tracked.block = destination.block;
    tracked.element = destination.element;
    if (!is_visible) return;
    store_state(object, tracked);
  }
  const ElementMask mask = to_mask(tracked.element);
  ElementMask& coupled = tracked.block->coupled;
  coupled = object.data->links().empty() ? coupled & ~mask : coupled | mask;
}

void MirroredWorld::mark_holder_changed(ObjectId holder) {
  if (const Object* object = get_store().find(holder)) {
    holder_revisions_[get_store().get_index(*object)] = ++last_holder_revision_;
  }
}

}  // namespace nimbara::gateway
