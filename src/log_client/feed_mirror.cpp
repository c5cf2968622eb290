#include "log_client/feed_mirror.h"

#include <array>
#include <utility>

namespace nimbara {

void MirrorStore::apply_steps(const proto::FeedUpdate& update, std::span<const MovementRow> rows,
                              std::span<const PoseRow> poses, const IndexFilter& can_move) {
  apply_rows(update, rows, can_move);
  for (const PoseRow& row : poses) {
    const Object* object = store_.find(row.id);
    if (object != nullptr && (!can_move || can_move(store_.get_index(*object))))
      apply_pose(row, *object, Tick{update.batch().tick()});
  }
}

void MirrorStore::apply_rows(const proto::FeedUpdate& update, std::span<const MovementRow> rows,
                             const IndexFilter& can_move) {
  const Tick tick{update.batch().tick()};
  const std::span<Object> objects = store_.get_elements();
  const std::span<const ObjectIndex> indexes =
      locator_.guess_indexes(store_, update.slices(), rows);
  // The observer reads each group of objects while it is still in the first-level cache.
  std::array<ObjectIndex, 64> group{};
  std::size_t group_size = 0;
  for (const ObjectIndex index : indexes.first(std::min(group.size(), indexes.size()))) {
    store_.prefetch_object(index);
  }
  for (std::size_t row_index = 0; row_index < rows.size(); ++row_index) {
    store_.prefetch_ahead(indexes, row_index);
    ObjectIndex index = indexes[row_index];
    if (index == absent_object_index) continue;
    if (objects[index].id != rows[row_index].id) [[unlikely]] {
      const Object* object = store_.find(rows[row_index].id);
      if (object == nullptr) continue;
      index = store_.get_index(*object);
    }
    if (can_move && !can_move(index)) continue;
    apply_movement(rows[row_index], tick, objects[index]);
    group[group_size++] = index;
    if (group_size < group.size()) continue;
    observer_.handle_movement(group);
    group_size = 0;
  }
  if (group_size > 0) observer_.handle_movement(std::span(group).first(group_size));
}

void MirrorStore::apply_pose(const PoseRow& row, const Object& object, Tick tick) {
  const ObjectIndex index = store_.get_index(object);
  Object& stored = store_.get_elements()[index];
  stored.pose = {stored.pose.instance, row.position, row.velocity, row.heading};
  stored.last_move_sequence = row.last_move_sequence;
  // A holder topic repeats its root's pose in each batch with that root's partition and tick.
  if (std::exchange(stored.tick, tick) != tick) observer_.handle_movement({&index, 1});
}

ObjectIndex MirrorStore::put_object(const proto::Object& message) {
  std::optional<Object> before;
  if (const Object* object = store_.find(ObjectId{message.id()})) before = *object;
  const ObjectIndex index =
      store_.get_index(store_.put(from_proto(message, data_cache_.share_data(message.data()))));
  observer_.handle_upsert(index, before ? &*before : nullptr);
  return index;
}

void MirrorStore::remove_object(ObjectId id) {
  const Object* object = store_.find(id);
  if (object == nullptr) return;
  observer_.handle_removal(store_.get_index(*object));
  store_.erase(id);
}

std::vector<ObjectId> MirrorStore::collect_absent_ids(const proto::FeedUpdate& update) const {
  std::vector<ObjectId> ids;
  for (const std::uint64_t id : update.removals()) ids.push_back(ObjectId{id});
  if (!update.is_reset()) return ids;
  HashSet<ObjectId> present_ids;
  present_ids.reserve(update.upserts().size());
  for (const proto::Object& object : update.upserts()) present_ids.insert(ObjectId{object.id()});
  for (const Object& object : store_.get_elements()) {
    if (object.id != ObjectId{} && !present_ids.contains(object.id)) ids.push_back(object.id);
  }
  return ids;
}

void MirrorStore::apply_update(const proto::FeedUpdate& update, std::span<const MovementRow> rows,
                               std::span<const PoseRow> poses, const IndexFilter& can_change) {
  apply_steps(update, rows, poses, can_change);
  for (const proto::Object& message : update.upserts()) put_object(message);
  for (const ObjectId id : collect_absent_ids(update)) {
    const Object* object = store_.find(id);
    if (object != nullptr && (!can_change || can_change(store_.get_index(*object))))
      remove_object(id);
  }
}

}  // namespace nimbara
