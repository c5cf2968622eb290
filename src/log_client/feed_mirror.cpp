#include "log_client/feed_mirror.h"

#include <utility>

#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

constexpr std::size_t initial_prefetch_count = 64;

struct ObjectUpdater {
  [[nodiscard]] Object* find_object(std::uint32_t row) const {
    return indexes[row] == absent_object_index ? nullptr : &objects[indexes[row]];
  }
  [[nodiscard]] Object* record_move(std::uint32_t row) const {
    if (indexes[row] != absent_object_index) move_indexes.push_back(indexes[row]);
    return find_object(row);
  }
  void add_velocity(std::uint32_t row, Vector3 change) const {
    if (Object* object = find_object(row)) object->pose.velocity = object->pose.velocity + change;
  }
  void set_heading(std::uint32_t row, std::uint16_t heading) const {
    if (Object* object = find_object(row)) object->pose.heading = heading;
  }
  void add_move_sequence(std::uint32_t row, std::uint64_t increase) const {
    if (Object* object = record_move(row)) object->last_move_sequence += increase;
  }
  void set_posture(std::uint32_t row, const Posture& posture) const {
    if (Object* object = record_move(row)) object->posture = posture;
  }

  Object* objects;
  const ObjectIndex* indexes;  // By row.
  std::vector<ObjectIndex>& move_indexes;
};

}  // namespace

void MirrorStore::apply_steps(ShardId source, const proto::FeedUpdate& update,
                              std::span<const FeedSlice> slices, std::span<const PoseRow> poses,
                              const IndexFilter& can_move) {
  const Tick tick{update.batch().tick()};
  select_rows(source, slices, tick);
  step_rows(tick, can_move);
  for (const PoseRow& row : poses) {
    const Object* object = store_.find(row.id);
    if (object != nullptr && (!can_move || can_move(store_.get_index(*object))))
      apply_pose(row, *object, tick);
  }
}

void MirrorStore::select_rows(ShardId source, std::span<const FeedSlice> slices, Tick tick) {
  visited_slices_.clear();
  row_indexes_.clear();
  for (const FeedSlice& slice : slices) {
    if (!uniform_rows_) {
      visited_slices_.push_back({&slice});
      for (const FeedSlice::Row& row : slice.rows) row_indexes_.push_back(row.index_hint);
    } else if (const auto clock = uniform_rows_->advance_slice(source, slice, tick, row_indexes_);
               clock != UniformRows::no_clock) {
      visited_slices_.push_back({&slice, clock});
    }
  }
}

void MirrorStore::step_rows(Tick tick, const IndexFilter& can_move) {
  const std::span<Object> objects = store_.get_elements();
  for (std::size_t row = 0; row < std::min(row_indexes_.size(), initial_prefetch_count); ++row)
    store_.prefetch_object(row_indexes_[row]);
  std::size_t offset = 0;
  for (const auto [slice, clock] : visited_slices_) {
    locate_rows(*slice, offset, can_move);
    const std::span indexes = std::span(row_indexes_).subspan(offset, slice->rows.size());
    offset += indexes.size();
    move_indexes_.clear();
    visit_columns(slice->columns, indexes.size(),
                  ObjectUpdater{objects.data(), indexes.data(), move_indexes_});
    for (const ObjectIndex index : indexes) {
      if (index == absent_object_index) continue;
      Object& object = objects[index];
      object.pose.position = object.pose.position + object.pose.velocity;
      object.tick = tick;
    }
    if (uniform_rows_) uniform_rows_->admit_rows(clock, *slice, indexes);
    // The observer reads each slice's objects while they are still in the cache.
    const auto unmoved = std::ranges::remove(indexes, absent_object_index);
    if (unmoved.size() < indexes.size())
      observer_.handle_movement(indexes.first(indexes.size() - unmoved.size()));
    if (!move_indexes_.empty()) observer_.handle_moves(move_indexes_);
  }
}

void MirrorStore::locate_rows(const FeedSlice& slice, std::size_t offset,
                              const IndexFilter& can_move) {
  const std::span<Object> objects = store_.get_elements();
  for (auto& [id, index] : slice.rows) {
    store_.prefetch_ahead(row_indexes_, offset);
    ObjectIndex& located_index = row_indexes_[offset++];
    // A member of UniformRows has a hint.
    if (located_index == absent_object_index && index != absent_object_index) continue;
    if (index >= objects.size() || objects[index].id != id) [[unlikely]]
      index = store_.find_index(id);
    const bool is_refused = index == absent_object_index || (can_move && !can_move(index));
    located_index = is_refused ? absent_object_index : index;
    if (!is_refused) release_member(index);  // From another slice.
  }
}

void MirrorStore::apply_pose(const PoseRow& row, const Object& object, Tick tick) {
  const ObjectIndex index = store_.get_index(object);
  release_member(index);
  Object& stored = store_.get_elements()[index];
  stored.pose = {stored.pose.instance, row.position, row.velocity, row.heading};
  stored.last_move_sequence = row.last_move_sequence;
  stored.posture = row.posture;
  // A holder topic repeats its root's pose in each batch with that root's partition and tick.
  if (std::exchange(stored.tick, tick) == tick) return;
  observer_.handle_movement({&index, 1});
  observer_.handle_moves({&index, 1});
}

ObjectIndex MirrorStore::put_object(const proto::Object& message) {
  std::optional<Object> before;
  if (const Object* object = store_.find(ObjectId{message.id()})) {
    release_member(store_.get_index(*object));
    before = *object;
  }
  const ObjectIndex index =
      store_.get_index(store_.put(from_proto(message, data_cache_.share_data(message.data()))));
  observer_.handle_upsert(index, before ? &*before : nullptr);
  return index;
}

void MirrorStore::remove_object(ObjectId id) {
  const Object* object = store_.find(id);
  if (object == nullptr) return;
  release_member(store_.get_index(*object));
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

void MirrorStore::apply_update(const proto::FeedUpdate& update, std::span<const FeedSlice> slices,
                               std::span<const PoseRow> poses, const IndexFilter& can_change) {
  apply_steps(ShardId{}, update, slices, poses, can_change);
  for (const proto::Object& message : update.upserts()) put_object(message);
  for (const ObjectId id : collect_absent_ids(update)) {
    const Object* object = store_.find(id);
    if (object != nullptr && (!can_change || can_change(store_.get_index(*object))))
      remove_object(id);
  }
}

}  // namespace nimbara
