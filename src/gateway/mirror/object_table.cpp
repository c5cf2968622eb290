#include "gateway/mirror/object_table.h"

namespace nimbara::gateway {

void ObjectTable::copy_changes(const ObjectStore& store, const WorldChanges& changes) {
  const std::span<const Object> sources = store.get_elements();
  objects_.resize(sources.size());
  held_ids_.resize(sources.size());
  // An object may have returned at another index, so all former ids go first.
  changes.changed_objects.visit_indexes([&](ObjectIndex index) {
    const ObjectId id = objects_[index].id;
    if (id != sources[index].id && id != ObjectId{}) indexes_.erase(id);
  });
  changes.changed_objects.visit_indexes([&](ObjectIndex index) {
    const Object& source = sources[index];
    if (source.id != objects_[index].id && source.id != ObjectId{})
      indexes_.insert(source.id, index);
    objects_[index] = source;
    const std::span<const ObjectId> held_ids = store.get_held_ids(source.id);
    held_ids_[index].assign(held_ids.begin(), held_ids.end());
  });
  changes.moved_objects.visit_indexes([&](ObjectIndex index) {
    const Object& source = sources[index];
    Object& object = objects_[index];
    object.tick = source.tick;
    object.pose = source.pose;
    object.posture = source.posture;
    object.last_move_sequence = source.last_move_sequence;
  });
}

}  // namespace nimbara::gateway
