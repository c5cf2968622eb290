#include "gateway/mirror/mirrored_world.h"

namespace nimbara::gateway {

void MirroredWorld::install_definition(const proto::WorldDefinition& definition) {
  field_filter_.set_definition(definition);
  for (const Object& object : get_store().get_elements()) {
    if (object.id == ObjectId{} || !field_filter_.update_object(object)) continue;
    mark_holder_changed(object.id);
    mark_holder_changed(object.holder);
    // The tick is unchanged, and only a record may repeat a tick.
    tiles_.remove_object(get_store().get_index(object));
    tiles_.record_change(get_store().get_index(object));
  }
}

bool MirroredWorld::apply_update(ShardFeed& feed, const proto::FeedUpdate& update) {
  update_slot_ = Slot{update.batch().slot()};
  update_tick_ = Tick{update.batch().tick()};
  update_partition_ = PartitionId{update.batch().partition()};
  incremental_shard_ = update.is_reset() ? std::nullopt : std::optional(feed.shard);
  return mirror_.apply_update(feed, update);
}

void MirroredWorld::begin_round() {
  tiles_.begin_round();
  groups_.rebuild_groups();
  former_links_.erase_expired_links(tiles_.get_round_number());
  doors_.refresh_coupled_doors(get_store());
}

void MirroredWorld::handle_movement(std::span<const ObjectIndex> indexes) {
  tiles_.record_steps(indexes, update_slot_);
  for (const ObjectIndex index : indexes) last_partitions_[index] = update_partition_;
}

void MirroredWorld::handle_upsert(ObjectIndex index, const Object* before) {
  if (index >= objects_.size()) {
    objects_.resize(index + 1);
    holder_revisions_.resize(index + 1);
    last_partitions_.resize(index + 1);
  }
  const Object& object = get_store().get_elements()[index];
  tiles_.record_change(index);
  if (before == nullptr || !std::ranges::equal(before->data->links(), object.data->links())) {
    groups_.invalidate_object(index);
    if (before != nullptr)
      former_links_.record_change(*before, object, tiles_.get_round_number() + 1);
  }
  if (before == nullptr || before->tick != object.tick || before->epoch != object.epoch)
    last_partitions_[index] = object.tick == update_tick_ ? update_partition_ : PartitionId{};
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
  field_filter_.handle_upsert(object, before);
  holder_revisions_[index] = ++last_holder_revision_;
  mark_holder_changed(object.holder);
  if (before != nullptr) mark_holder_changed(before->holder);
}

void MirroredWorld::handle_removal(ObjectIndex index) {
  mark_holder_changed(get_store().get_elements()[index].holder);
  doors_.remove_object(get_store().get_elements()[index]);
  field_filter_.remove_object(get_store().get_elements()[index]);
  groups_.invalidate_object(index);
  former_links_.record_removal(get_store().get_elements()[index], tiles_.get_round_number() + 1);
  tiles_.remove_object(index);
  objects_[index] = {};
}

void MirroredWorld::mark_holder_changed(ObjectId holder) {
  if (const Object* object = get_store().find(holder)) {
    holder_revisions_[get_store().get_index(*object)] = ++last_holder_revision_;
  }
}

}  // namespace nimbara::gateway
