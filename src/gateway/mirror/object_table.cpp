#include "gateway/mirror/object_table.h"

namespace nimbara::gateway {

void ObjectTable::copy_changes(const Sources& sources, const WorldChanges& changes) {
  records_.resize(sources.records.size());
  const auto get_id = [](const RecordPointer& record) { return record ? record->id : ObjectId{}; };
  changes.changed_objects.visit_indexes([&](ObjectIndex index) {
    __builtin_prefetch(records_[index].get());
    __builtin_prefetch(sources.records[index].get());
  });
  // An object may have returned at another index, so all former ids go first.
  changes.changed_objects.visit_indexes([&](ObjectIndex index) {
    const ObjectId id = get_id(records_[index]);
    if (id != sources.records[index]->id && id != ObjectId{}) indexes_.erase(id);
  });
  changes.changed_objects.visit_indexes([&](ObjectIndex index) {
    const RecordPointer& source = sources.records[index];
    if (source->id != get_id(records_[index]) && source->id != ObjectId{})
      indexes_.insert(source->id, index);
    records_[index] = source;
  });
  changes.moved_objects.visit_indexes([&](ObjectIndex index) {
    prefetch_range(records_[index].get(), &records_[index]->last_partition);
  });
  // A moving object gets a record of its own in each table, which later steps overwrite.
  changes.moved_objects.visit_indexes([&](ObjectIndex index) {
    RecordPointer& record = records_[index];
    if (record->use_count() > 1) record = new ObjectRecord(*record);
    const Object& source = sources.objects[index];
    record->tick = source.tick;
    record->pose = source.pose;
    record->posture = source.posture;
    record->last_move_sequence = source.last_move_sequence;
    record->last_partition = sources.last_partitions[index];
  });
}

}  // namespace nimbara::gateway
