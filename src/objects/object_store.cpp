#include "objects/object_store.h"

#include <algorithm>

#include "core/check.h"
#include "core/prefetch.h"

namespace nimbara {

Object& ObjectStore::put(Object object) {
  unpack_group_of(object.id);
  unpack_group_of(object.holder);
  return put_dense(std::move(object));
}

void ObjectStore::restore_object(Object object, ObjectIndex index) {
  if (index != absent_object_index && objects_[index].id == ObjectId{}) {
    std::iter_swap(std::find(unused_indexes_.rbegin(), unused_indexes_.rend(), index),
                   unused_indexes_.rbegin());
  }
  put(std::move(object));
}

Object& ObjectStore::put_dense(Object object) {
  NIMBARA_CHECK(object.id != ObjectId{}, "an object needs a nonzero id");
  ObjectIndex index = indexes_.find(object.id);
  if (index == absent_object_index) {
    if (unused_indexes_.empty()) {
      unused_indexes_.push_back(static_cast<ObjectIndex>(objects_.size()));
      objects_.emplace_back();
    }
    index = unused_indexes_.back();
    unused_indexes_.pop_back();
    indexes_.insert(object.id, index);
  }
  Object& element = edit_element(index);
  if (element.holder != object.holder) {
    remove_from_holder(element);
    if (!object.is_root()) {
      std::vector<ObjectId>& siblings = held_ids_[object.holder];
      siblings.insert(std::ranges::lower_bound(siblings, object.id), object.id);
    }
  }
  element = std::move(object);
  return element;
}

void ObjectStore::erase(ObjectId id) {
  unpack_group_of(id);
  const ObjectIndex index = indexes_.find(id);
  if (index == absent_object_index) return;
  remove_from_holder(edit_element(index));
  objects_[index] = {};
  unused_indexes_.push_back(index);
  indexes_.erase(id);
}

void ObjectStore::prefetch_elements(std::span<const ObjectIndex> indexes) const {
  for (const ObjectIndex index : indexes) {
    if (index != absent_object_index)
      prefetch_range(&objects_[index], &objects_[index].motion_state);
  }
  blocks_.prefetch_rows(indexes);
}

std::vector<ObjectIndex> ObjectStore::prefetch_objects(std::span<const ObjectId> ids) const {
  std::vector<ObjectIndex> indexes(ids.size());
  std::ranges::transform(ids, indexes.begin(),
                         [&](ObjectId id) { return indexes_.locate_entry(id); });
  for (ObjectIndex& index : indexes) index = indexes_.read_entry(index);
  prefetch_elements(indexes);
  return indexes;
}

void ObjectStore::write_back_blocks() const {
  blocks_.write_back_all(objects_);
  has_outdated_objects_ = false;
}

void ObjectStore::release_blocks() {
  write_back_blocks();
  blocks_.release_all();
}

void ObjectStore::set_motion_state(ObjectId id, MotionState state) {
  const ObjectIndex index = indexes_.find(id);
  (index == absent_object_index ? get(id) : edit_stale_element(index)).motion_state = state;
}

void ObjectStore::remove_from_holder(const Object& object) {
  if (object.is_root()) return;
  const auto entry = held_ids_.find(object.holder);
  std::vector<ObjectId>& siblings = entry->second;
  siblings.erase(std::ranges::lower_bound(siblings, object.id));
  if (siblings.empty()) held_ids_.erase(entry);
}

std::span<const ObjectId> ObjectStore::get_held_ids(ObjectId holder) const {
  const auto entry = held_ids_.find(holder);
  return entry == held_ids_.end() ? dormant_.get_held_ids(holder) : entry->second;
}

std::vector<ObjectId> ObjectStore::collect_contents(ObjectId holder) const {
  const std::span<const ObjectId> direct_ids = get_held_ids(holder);
  std::vector<ObjectId> contents(direct_ids.begin(), direct_ids.end());
  for (std::size_t index = 0; index < contents.size(); ++index) {
    const std::span<const ObjectId> nested_ids = get_held_ids(contents[index]);
    contents.insert(contents.end(), nested_ids.begin(), nested_ids.end());
  }
  return contents;
}

const Object& ObjectStore::get(ObjectId id) const {
  const Object* object = find(id);
  NIMBARA_CHECK(object != nullptr, "object {} is not in the store", to_number(id));
  return *object;
}

Object& ObjectStore::get(ObjectId id) {
  Object* object = find(id);
  NIMBARA_CHECK(object != nullptr, "object {} is not in the store", to_number(id));
  return *object;
}

const Object& ObjectStore::get_root(const Object& object) const {
  const Object* root = &object;
  while (!root->is_root()) root = &get(root->holder);
  return *root;
}

std::vector<ObjectId> ObjectStore::collect_group(const Object& root) const {
  std::vector<ObjectId> members{root.id};
  if (root.data->links().empty()) return members;
  HashSet<ObjectId> visited_ids{root.id};
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::uint64_t link : get(members[index]).data->links()) {
      if (visited_ids.insert(ObjectId{link}).second) members.push_back(ObjectId{link});
    }
  }
  std::ranges::sort(members);
  return members;
}

const Object& ObjectStore::get_anchor(const Object& root) const {
  if (root.data->links().empty()) return root;
  const Object* anchor = &root;
  for (const ObjectId id : collect_group(root)) {
    const Object& member = get(id);
    if (is_preferred_anchor(member, *anchor)) anchor = &member;
  }
  return *anchor;
}

}  // namespace nimbara
