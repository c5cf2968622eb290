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

// Returns the bits of the tick and the move sequence that a client's row can't change.
std::uint64_t get_counter_high_bits(const Object& object) {
  return (to_number(object.tick) & ~std::uint64_t{UINT32_MAX}) | object.last_move_sequence >> 32U;
}

}  // namespace

void MirroredWorld::install_definition(const proto::WorldDefinition& definition) {
  field_filter_.set_definition(definition);
  for (const Object& object : get_store().get_elements()) {
    if (object.id == ObjectId{} || !field_filter_.update_object(object)) continue;
    // Clients may lack a field that is public again. Only an entry into a view may repeat a tick.
    const ObjectIndex index = get_store().get_index(object);
    if (get_location(index).block != nullptr) blocks_.remove_object(get_location(index));
    locations_[index] = 0;
    mark_unassigned(index);
  }
}

bool MirroredWorld::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  update_slot_ = Slot{update.batch().slot()};
  incremental_shard_ = update.is_reset() ? std::nullopt : std::optional(feed.shard);
  return mirror_.apply_update(feed, update);
}

void MirroredWorld::begin_round() {
  ++round_number_;
  std::vector<ObjectIndex> indexes = std::exchange(unassigned_indexes_, {});
  std::erase_if(indexes, [&](ObjectIndex index) {
    return !std::exchange(objects_[index].is_unassigned, false) || !check_location(index);
  });
  for (const auto& [index, location] : blocks_.assign_elements()) {
    locations_[index] = location.block->id * block_element_count + location.element;
    objects_[index].counter_high_bits = get_counter_high_bits(get_store().get_elements()[index]);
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
  for (const ObjectIndex index : indexes) __builtin_prefetch(&locations_[index]);
  for (const ObjectIndex index : indexes) {
    __builtin_prefetch(get_location(index).block, 1);
  }
}

void MirroredWorld::handle_movement(std::span<const ObjectIndex> indexes) {
  prefetch_objects(indexes);
  for (const ObjectIndex index : indexes) record_step(index);
}

void MirroredWorld::handle_upsert(ObjectIndex index, const Object* before) {
  if (index >= objects_.size()) {
    locations_.resize(index + 1);
    objects_.resize(index + 1);
    holder_revisions_.resize(index + 1);
  }
  const Object& object = get_store().get_elements()[index];
  if (before != nullptr && locations_[index] != 0) record_upsert(index, *before);
  mark_unassigned(index);
  if (before == nullptr || !std::ranges::equal(before->data->links(), object.data->links())) {
    groups_.invalidate_object(index);
  }
  if (object.is_lent() && (before == nullptr || !before->is_lent())) ++objects_[index].loan_count;
  if (before != nullptr && (before->pose.position != object.pose.position ||
                            before->pose.instance != object.pose.instance)) {
    ++objects_[index].teleport_count;
  }
  // Every change raises the tick, and only the incremental feed of the source has each change.
  const bool is_continuous =
      before != nullptr &&
      (before->tick == object.tick ||
       (incremental_shard_ && mirror_.get_merged_store().get_source(index) == incremental_shard_));
  if (!is_continuous) objects_[index].continuity_id = ++last_continuity_id_;
  doors_.update_object(object);
  if (before == nullptr || before->data->public_state() != object.data->public_state())
    field_filter_.update_object(object);
  holder_revisions_[index] = ++last_holder_revision_;
  mark_holder_changed(object.holder);
  if (before != nullptr) mark_holder_changed(before->holder);
}

void MirroredWorld::handle_removal(ObjectIndex index) {
  mark_holder_changed(get_store().get_elements()[index].holder);
  doors_.remove_object(get_store().get_elements()[index]);
  field_filter_.remove_object(get_store().get_elements()[index]);
  groups_.invalidate_object(index);
  if (get_location(index).block != nullptr) blocks_.remove_object(get_location(index));
  objects_[index] = {};
  locations_[index] = 0;
}

// The log accepts a row only if it raises the object's tick.
[[gnu::always_inline]] inline void MirroredWorld::record_step(ObjectIndex index) {
  const auto [block, element] = get_location(index);
  if (block == nullptr) return;
  const Object& object = get_store().get_elements()[index];
  block->changed |= to_mask(element);
  blocks_.mark_modified(*block);
  if (update_slot_ > block->step_slot) {
    block->step_slot = update_slot_;
    block->stepped = 0;
  }
  if (update_slot_ == block->step_slot) block->stepped |= to_mask(element);
  if (!block->bounds.contains(floor_to_view_units(object.pose.position))) mark_unassigned(index);
  // No row lowers a counter, so if these bits are 0, they were 0 before.
  if (get_counter_high_bits(object) != 0) check_counters(index);
}

// An upsert may have the tick of the stored state, when it overrides a row of its update. If that
// tick was sent, the clients' states differ from the block's, so their next update is a record.
void MirroredWorld::record_upsert(ObjectIndex index, const Object& before) {
  const Object& object = get_store().get_elements()[index];
  const bool has_new_details = !has_same_details(*before.data, *object.data);
  const bool has_new_kind = before.data->kind() != object.data->kind();
  if (!has_new_details && !has_new_kind && has_same_row_fields(before, object)) return;
  const auto [block, element] = get_location(index);
  if (object.tick != before.tick) block->changed |= to_mask(element);
  if (has_new_details) block->needs_details |= to_mask(element);
  if (has_new_kind || (block->changed & to_mask(element)) == 0 ||
      (get_action_sequence(before) ^ get_action_sequence(object)) > UINT32_MAX) {
    block->needs_record |= to_mask(element);
  }
  check_counters(index);
  blocks_.mark_modified(*block);
}

void MirroredWorld::check_counters(ObjectIndex index) {
  const std::uint64_t high_bits = get_counter_high_bits(get_store().get_elements()[index]);
  if (std::exchange(objects_[index].counter_high_bits, high_bits) == high_bits) return;
  const auto [block, element] = get_location(index);
  block->needs_record |= to_mask(element);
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
    locations_[index] = 0;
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
  HashSet<ObjectBlock*> visited_blocks;
  for (const ObjectIndex index : indexes) {
    const GroupTable::GroupNumber number = groups_.find_group_number(index);
    if (number == GroupTable::no_group || !visited_numbers.insert(number).second) continue;
    const std::vector<ObjectIndex>& members = groups_.get_group(number).indexes;
    const bool is_across_blocks = std::ranges::any_of(members, [&](ObjectIndex member) {
      return get_location(member).block != get_location(index).block;
    });
    for (const ObjectIndex member : members) {
      const auto [block, element] = get_location(member);
      if (block == nullptr) continue;
      block->coupled_across_blocks &= ~to_mask(element);
      block->coupled_across_blocks |= ElementMask{is_across_blocks} << element & block->coupled;
      visited_blocks.insert(block);
    }
  }
  for (ObjectBlock* block : visited_blocks) collect_coupled_blocks(*block);
}

void MirroredWorld::collect_coupled_blocks(ObjectBlock& block) const {
  std::vector<std::uint32_t>& ids = block.coupled_block_ids;
  ids.clear();
  for (ElementMask remaining = block.coupled_across_blocks; remaining != 0;) {
    const ObjectIndex index = block.indexes[std::countr_zero(remaining)];
    for (const ObjectIndex member : groups_.get_group(groups_.find_group_number(index)).indexes) {
      const auto [other, element] = get_location(member);
      if (other == &block) {
        remaining &= ~to_mask(element);
      } else if (other != nullptr && std::ranges::count(ids, other->id) == 0) {
        ids.push_back(other->id);
      }
    }
  }
}

void MirroredWorld::mark_holder_changed(ObjectId holder) {
  if (const Object* object = get_store().find(holder)) {
    holder_revisions_[get_store().get_index(*object)] = ++last_holder_revision_;
  }
}

}  // namespace nimbara::gateway
