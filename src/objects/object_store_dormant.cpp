// Moves groups between the dense array and the dormant table.
#include "objects/dormant_group.h"
#include "objects/object_store.h"

namespace nimbara {

void ObjectStore::pack_dormant_groups(std::span<const ObjectId> candidate_ids) {
  for (const ObjectId id : dormant_.collect_writable_ids()) unpack_group_of(id);
  dormant_.clear_cache();
  for (const ObjectId id : std::exchange(unpacked_root_ids_, {})) pack_group_if_dormant(id);
  for (const ObjectId id : candidate_ids) pack_group_if_dormant(id);
  dormant_.get_records().get_pages().compress_pages();
}

void ObjectStore::pack_all_dormant_groups() {
  for (const Object& object : get_elements()) pack_group_if_dormant(object.id);
  dormant_.get_records().get_pages().compress_pages();
  unused_indexes_ = decltype(unused_indexes_)();  // Unlike clear, this frees the memory.
  indexes_ = {};
  held_ids_ = decltype(held_ids_)();
  changed_flags_.reset();
  for (Object& object : std::exchange(objects_, {})) {
    if (object.id != ObjectId{}) put_dense(std::move(object));
  }
}

void ObjectStore::unpack_group_of(ObjectId id) {
  if (!dormant_.contains(id)) return;
  for (Object& object : dormant_.extract_group(id)) {
    if (object.is_root()) unpacked_root_ids_.push_back(object.id);
    put_dense(std::move(object));
  }
}

void ObjectStore::pack_group_if_dormant(ObjectId root_id) {
  const ObjectIndex index = indexes_.find(root_id);
  if (index == absent_object_index) return;
  const Object& root = objects_[index];
  if (!root.is_root() || root.session != SessionId{}) return;
  std::vector<Object> objects;
  for (const ObjectId member : collect_group(root)) {
    objects.push_back(get(member));
    for (const ObjectId content : collect_contents(member)) objects.push_back(get(content));
  }
  const auto is_dormant = [](const Object& object) {
    return object.session == SessionId{} && object.layers == 0;
  };
  if (!std::ranges::all_of(objects, is_dormant)) return;
  if (objects.size() == 1 && fits_record_table(root)) {
    erase(root_id);
    return dormant_.get_records().put_record(objects.front());
  }
  std::optional<std::string> packed_group = pack_group(objects);
  if (!packed_group) return;
  for (auto object = objects.rbegin(); object != objects.rend(); ++object) erase(object->id);
  const auto group = std::make_shared<const std::string>(std::move(*packed_group));
  dormant_.insert_group(group, read_summary(*group));
}

}  // namespace nimbara
