// The objects of one version of the mirror, at the indexes that they have in its ObjectStore.
#pragma once

#include <span>
#include <vector>

#include "core/check.h"
#include "gateway/mirror/world_changes.h"
#include "objects/object_store.h"

namespace nimbara::gateway {

// The const methods are those of ObjectStore, and are thread-safe.
class ObjectTable {
 public:
  // Makes the table equal to `store`, which differs from it by at most `changes`.
  void copy_changes(const ObjectStore& store, const WorldChanges& changes);

  [[nodiscard]] ObjectIndex find_index(ObjectId id) const { return indexes_.find(id); }
  [[nodiscard]] const Object* find(ObjectId id) const {
    const ObjectIndex index = find_index(id);
    return index == absent_object_index ? nullptr : &objects_[index];
  }
  [[nodiscard]] bool contains(ObjectId id) const { return find_index(id) != absent_object_index; }
  [[nodiscard]] const Object& get(ObjectId id) const {
    const Object* object = find(id);
    NIMBARA_CHECK(object != nullptr, "the mirror lacks object {}", to_number(id));
    return *object;
  }
  [[nodiscard]] ObjectIndex get_index(const Object& object) const {
    return static_cast<ObjectIndex>(&object - objects_.data());
  }
  [[nodiscard]] const Object& get_element(ObjectIndex index) const { return objects_[index]; }
  [[nodiscard]] std::span<const Object> get_elements() const { return objects_; }
  // Requires that the table has `holder`.
  [[nodiscard]] std::span<const ObjectId> get_held_ids(ObjectId holder) const {
    return held_ids_[get_index(get(holder))];
  }

 private:
  std::vector<Object> objects_;
  std::vector<std::vector<ObjectId>> held_ids_;  // By ObjectIndex.
  IdIndex indexes_;
};

}  // namespace nimbara::gateway
