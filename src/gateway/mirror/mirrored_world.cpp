#include "gateway/mirror/mirrored_world.h"

#include "game/transaction/objects.h"

namespace nimbara::gateway {

void MirroredWorld::install_definition(const proto::WorldDefinition& definition) {
  field_filter_.set_definition(definition);
  for (const Object& object : get_store().get_elements()) {
    if (object.id == ObjectId{} || !field_filter_.update_object(object)) continue;
    mark_holder_changed(object.id);
    mark_holder_changed(object.holder);
    // The tick is unchanged, and only a record may repeat a tick.
    uniform_rows_.release_member(get_store().get_index(object));
    tiles_.remove_object(get_store().get_index(object));
    tiles_.record_change(get_store().get_index(object));
  }
}

void MirroredWorld::add_topic(const Topic& topic, std::optional<ShardId> likely_shard) {
  mirror_.add_topic(topic, likely_shard);
  if (topic.holder == ObjectId{} || holder_topic_counts_[topic.holder]++ > 0) return;
  if (const Object* holder = get_store().find(topic.holder))
    choose_step_copying(get_store().get_index(*holder));
}

void MirroredWorld::remove_topic(const Topic& topic) {
  mirror_.remove_topic(topic);
  if (topic.holder != ObjectId{} && --holder_topic_counts_[topic.holder] == 0)
    holder_topic_counts_.erase(topic.holder);
}

bool MirroredWorld::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  update_slot_ = Slot{update.batch().slot()};
  update_tick_ = Tick{update.batch().tick()};
  update_partition_ = PartitionId{update.batch().partition()};
  incremental_shard_ = update.is_reset() ? std::nullopt : std::optional(feed.shard);
  const bool is_applied = mirror_.apply_update(feed, update);
  tiles_.flush_steps();
  return is_applied;
}

std::shared_ptr<const WorldVersion> MirroredWorld::make_version(bool ends_period) {
  changes_.has_groups = groups_.rebuild_groups(get_store());
  for (GroupTable::GroupNumber number = 0; number < groups_.get_number_limit(); ++number) {
    for (const ObjectIndex index : groups_.get_group(number).indexes) {
      if (objects_with_steps_.contains(index)) continue;
      uniform_rows_.release_member(index);
      changes_.moved_objects.insert_index(index);
    }
  }
  tiles_.begin_round();
  changes_.has_former_links = former_links_.begin_round(tiles_.get_round_number());
  std::vector<ObjectIndex> departed_roots = mirror_.get_locator().list_departed_roots();
  std::erase_if(departed_roots, [&](ObjectIndex index) {
    return tiles_.get_placement(index).tile == absent_tile_index;
  });
  for (const ObjectIndex index : departed_roots) changes_.moved_objects.insert_index(index);
  renew_records();
  std::shared_ptr<const WorldVersion> version = versions_.make_version(
      std::exchange(changes_, {}), [&](const WorldChanges& changes, WorldVersion& buffer) {
        copy_changes(changes, buffer);
        buffer.departed_roots = std::move(departed_roots);
        buffer.is_period_ended = ends_period;
      });
  if (ends_period) tiles_.end_period();
  return version;
}

void MirroredWorld::renew_records() {
  records_.resize(histories_.size());
  changes_.changed_objects.visit_indexes([&](ObjectIndex index) {
    const Object& object = get_store().get_element(index);
    const std::span<const ObjectId> held_ids = get_store().get_held_ids(object.id);
    records_[index] = new ObjectRecord(object, index);
    ObjectRecord& record = *records_[index];
    record.last_partition = last_partitions_[index];
    record.has_steps = objects_with_steps_.contains(index);
    record.history = histories_[index];
    record.client_data = field_filter_.get_filtered_data(object);
    record.held_ids.assign(held_ids.begin(), held_ids.end());
  });
}

void MirroredWorld::copy_changes(const WorldChanges& changes, WorldVersion& version) const {
  version.round_number = tiles_.get_round_number();
  version.period = tiles_.get_period();
  version.has_postures = tiles_.has_postures();
  changes.doors.visit_indexes([&](ObjectIndex index) {
    if (index < version.store.get_element_count() &&
        version.store.get_element(index).id != ObjectId{})
      version.doors.remove_object(version.store.get_element(index));
  });
  version.store.copy_changes({records_, get_store().get_elements(), last_partitions_}, changes);
  changes.doors.visit_indexes([&](ObjectIndex index) {
    if (const Object& object = get_store().get_element(index); object.id != ObjectId{})
      version.doors.update_object(object);
  });
  version.doors.refresh_coupled_doors(get_store());
  version.origins = mirror_.get_merged_store();
  const std::span tiles = tiles_.get_tiles();
  version.tiles.resize(tiles.size());
  changes.tiles.visit_indexes(
      [&](TileIndex index) { __builtin_prefetch(version.tiles[index].get()); });
  changes.tiles.visit_indexes([&](TileIndex index) { version.tiles[index] = tiles[index]; });
  version.placements.resize(records_.size());
  changes.placements.visit_indexes(
      [&](ObjectIndex index) { version.placements[index] = tiles_.get_placement(index); });
  version.clocks.assign(uniform_rows_.get_clocks().begin(), uniform_rows_.get_clocks().end());
  if (changes.has_tile_directory) version.tile_directory = tiles_.get_directory();
  version.new_tiles = tiles_.get_new_tiles();
  if (changes.has_groups) version.groups = groups_;
  version.divided_links = collect_divided_links(get_store(), version.origins, groups_);
  if (changes.has_former_links) version.former_links = former_links_;
  version.nonexistent_ids = mirror_.get_locator().list_nonexistent_holders();
}

// Most steps are those of NPCs, whose poses the workers read from the tiles.
void MirroredWorld::choose_step_copying(ObjectIndex index) {
  const Object& object = get_store().get_element(index);
  changes_.changed_objects.insert_index(index);
  if (!game::is_npc(game::get_kind(object)) || holder_topic_counts_.contains(object.id)) {
    uniform_rows_.release_member(index);
    objects_with_steps_.insert_index(index);
  } else {
    objects_with_steps_.erase_index(index);
  }
}

std::uint32_t MirroredWorld::count_uniform_steps(ObjectIndex index) const {
  return objects_with_steps_.contains(index) ||
                 groups_.find_group_number(index) != GroupTable::no_group
             ? 0
             : TileTable::count_uniform_steps(get_store().get_element(index));
}

void MirroredWorld::handle_movement(std::span<const ObjectIndex> indexes) {
  tiles_.record_steps(indexes, update_slot_);
  for (const ObjectIndex index : indexes) {
    if (!objects_with_steps_.contains(index)) continue;
    last_partitions_[index] = update_partition_;
    changes_.moved_objects.insert_index(index);
  }
}

void MirroredWorld::handle_upsert(ObjectIndex index, const Object* before) {
  if (index >= histories_.size()) {
    histories_.resize(index + 1);
    last_partitions_.resize(index + 1);
  }
  const Object& object = get_store().get_elements()[index];
  tiles_.record_change(index);
  choose_step_copying(index);
  if (before == nullptr || !std::ranges::equal(before->data->links(), object.data->links())) {
    groups_.invalidate_object(get_store(), index);
    if (before != nullptr)
      former_links_.record_change(*before, object, tiles_.get_round_number() + 1);
  }
  if (before == nullptr || before->tick != object.tick || before->epoch != object.epoch)
    last_partitions_[index] = object.tick == update_tick_ ? update_partition_ : PartitionId{};
  if (object.is_lent() && (before == nullptr || !before->is_lent())) ++histories_[index].loan_count;
  if (before != nullptr && (before->pose.position != object.pose.position ||
                            before->pose.instance != object.pose.instance)) {
    ++histories_[index].teleport_count;
  }
  // Every change raises the tick, and only the incremental feed of the source has each change.
  const bool is_continuous =
      before != nullptr &&
      (before->tick == object.tick ||
       (incremental_shard_ && mirror_.get_merged_store().get_source(index) == incremental_shard_));
  if (!is_continuous) histories_[index].continuity_id = ++last_continuity_id_;
  record_door_change(object, index);
  if (before != nullptr) record_door_change(*before, index);
  field_filter_.handle_upsert(object, before);
  mark_holder_changed(object.id);
  mark_holder_changed(object.holder);
  if (before != nullptr) mark_holder_changed(before->holder);
}

void MirroredWorld::handle_removal(ObjectIndex index) {
  mark_holder_changed(get_store().get_elements()[index].holder);
  record_door_change(get_store().get_element(index), index);
  field_filter_.remove_object(get_store().get_elements()[index]);
  groups_.invalidate_object(get_store(), index);
  former_links_.record_removal(get_store().get_elements()[index], tiles_.get_round_number() + 1);
  tiles_.remove_object(index);
  histories_[index] = {};
  changes_.changed_objects.insert_index(index);
}

void MirroredWorld::record_door_change(const Object& object, ObjectIndex index) {
  if (game::get_kind(object) == proto::KIND_DOOR) changes_.doors.insert_index(index);
}

void MirroredWorld::mark_holder_changed(ObjectId holder) {
  if (const Object* object = get_store().find(holder)) {
    const ObjectIndex index = get_store().get_index(*object);
    histories_[index].holder_revision = ++last_holder_revision_;
    changes_.changed_objects.insert_index(index);
  }
}

}  // namespace nimbara::gateway
