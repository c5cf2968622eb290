// Prepares the memory of a snapshot in slices, so that taking it pauses the replica only briefly.
#pragma once

#include "objects/object_store.h"

namespace nimbara {

// Most of a copy's cost is page faults and the reference counts of Object::data. An assignment over
// a recent copy has neither, and its result does not depend on that copy.
class SnapshotBuffer {
 public:
  static constexpr std::size_t slice_element_count = 2'048;

  // Copies the next slice. Returns true once the rest is no longer than that.
  [[nodiscard]] bool copy_slice(const ObjectStore& store) {
    const std::size_t element_count = store.get_element_count();
    const std::size_t end_index = objects_.size() + slice_element_count;
    if (end_index >= element_count) return true;
    if (objects_.empty()) objects_.reserve(element_count + element_count / growth_divisor);
    while (objects_.size() < end_index) {
      objects_.push_back(store.get_element(static_cast<ObjectIndex>(objects_.size())));
    }
    return false;
  }
  // Returns the argument for Authority::take_snapshot.
  [[nodiscard]] std::vector<Object> take_objects() { return std::move(objects_); }

 private:
  static constexpr std::size_t growth_divisor = 8;

  std::vector<Object> objects_;
};

}  // namespace nimbara
